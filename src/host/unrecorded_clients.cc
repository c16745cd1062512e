#include "host/unrecorded_clients.h"

#include <fmt/format.h>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/status_macros.h"
#include "host/client_registry.h"
#include "service/files.h"
#include "service/process_stat.h"

namespace sidewinder {
namespace {

constexpr std::string_view kScanMarkerName = "clients.scanned";  // Release 2.0.1 writes it too.

std::vector<VolumeId> FindSocketVolumes(const std::string& command_line,
                                        const std::filesystem::path& socket_directory) {
  constexpr size_t kVolumeIdLength = 16;
  const std::vector<std::string> parts = absl::StrSplit(command_line, (socket_directory / "").string());
  std::vector<VolumeId> volume_ids;
  for (size_t index = 1; index < parts.size(); ++index) {
    VolumeId volume_id = 0;
    if (absl::SimpleHexAtoi(parts[index].substr(0, kVolumeIdLength), &volume_id))
      volume_ids.push_back(volume_id);
  }
  return volume_ids;
}

}  // namespace

bool MayHaveUnrecordedClients(const std::filesystem::path& run_directory) {
  const auto has_file = [&](std::string_view name) {
    std::error_code error;
    return std::filesystem::exists(run_directory / name, error);
  };
  // Every release leaves the first file, and 3.0.0 the last.
  return has_file("state.lock") && !has_file(kScanMarkerName) && !has_file("resolved_addresses");
}

absl::Status RecordRunningVms(const std::filesystem::path& run_directory,
                              const std::filesystem::path& socket_directory,
                              const std::map<VolumeId, uint64_t>& sequences) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    pid_t process_id = 0;
    if (!absl::SimpleAtoi(entry->path().filename().string(), &process_id)) continue;
    const std::string command_line = ReadFile(entry->path() / "cmdline").value_or("");
    for (const VolumeId volume_id : FindSocketVolumes(command_line, socket_directory)) {
      const ProcessIdentity process{static_cast<uint64_t>(process_id),
                                    ReadProcessStat(process_id).value_or(ProcessStat()).start_time};
      SW_ASSIGN_OR_RETURN(const ClientKind kind, ReadClientKind(process, fmt::format("{:016x}", volume_id)));
      if (!IsVm(kind)) continue;
      // Without a state file, its connection precedes every later attach.
      const auto sequence = sequences.find(volume_id);
      SW_RETURN_IF_ERROR(
          ClientRegistry(run_directory, volume_id)
              .AddLostConnection(process, kind, sequence != sequences.end() ? sequence->second : 1));
    }
  }
  return absl::OkStatus();
}

absl::Status MarkClientsRecorded(const std::filesystem::path& run_directory) {
  return ReplaceFile(run_directory / kScanMarkerName, "");
}

}  // namespace sidewinder
