#include "host/client_registry.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <charconv>
#include <csignal>
#include <map>
#include <sstream>

#include "absl/strings/numbers.h"
#include "absl/time/clock.h"
#include "host/private_directory.h"
#include "service/files.h"

namespace sidewinder {
namespace {

constexpr std::string_view kRegistryExtension = ".clients";
constexpr ProcessIdentity kUnknownProcess{0, std::numeric_limits<uint64_t>::max()};

void StoreText(const std::filesystem::path& path, const std::string& text) {
  if (const absl::Status status = ReplaceFile(path, text, {.mode = 0600}); !status.ok())
    spdlog::error(status.ToString());
}

// Returns the volumes whose sockets `command_line` names.
std::vector<VolumeId> FindSocketVolumes(const std::string& command_line,
                                        const std::filesystem::path& socket_directory) {
  constexpr size_t kVolumeIdLength = 16;
  const std::string prefix = socket_directory / "";
  std::vector<VolumeId> volume_ids;
  for (size_t offset = command_line.find(prefix); offset != std::string::npos;
       offset = command_line.find(prefix, offset + 1)) {
    VolumeId volume_id = 0;
    const char* const first = command_line.data() + offset + prefix.size();
    if (std::from_chars(first, command_line.data() + command_line.size(), volume_id, 16).ptr ==
        first + kVolumeIdLength)
      volume_ids.push_back(volume_id);
  }
  return volume_ids;
}

uint64_t GetStartUnixMilliseconds(ProcessIdentity process) {
  timespec uptime{};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  return absl::ToUnixMillis(absl::Now() - absl::DurationFromTimespec(uptime)) +
         process.start_time * 1000 / sysconf(_SC_CLK_TCK);
}

ProcessIdentity IdentifyProcess(uint64_t process_id) {
  constexpr int kSkippedFieldCount = 19;  // Between `comm` and `starttime`; see proc(5).
  const std::string text = ReadFile(fmt::format("/proc/{}/stat", process_id)).value_or("");
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string field;
  for (int index = 0; index < kSkippedFieldCount; ++index) fields >> field;
  ProcessIdentity process{process_id};
  fields >> process.start_time;
  return process;
}

bool MayBeRunning(ProcessIdentity process) {
  if (process.process_id == 0) return true;
  return (kill(static_cast<pid_t>(process.process_id), 0) == 0 || errno == EPERM) &&
         IdentifyProcess(process.process_id) == process;
}

// Returns 0 unless pidfds have inodes of their own.
uint64_t GetPeerInode(int descriptor) {
  constexpr int kPeerPidfdOption = 77;     // SO_PEERPIDFD
  constexpr int kPidfsMagic = 0x50494446;  // PID_FS_MAGIC
  int pidfd = -1;
  socklen_t size = sizeof(pidfd);
  if (getsockopt(descriptor, SOL_SOCKET, kPeerPidfdOption, &pidfd, &size) != 0) return 0;
  const FileDescriptor owner(pidfd);
  struct statfs file_system {};
  struct stat attributes {};
  const bool has_inode = fstatfs(pidfd, &file_system) == 0 && file_system.f_type == kPidfsMagic &&
                         fstat(pidfd, &attributes) == 0;
  return has_inode ? attributes.st_ino : 0;
}

}  // namespace

ProcessIdentity GetPeerProcess(int descriptor) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return credentials.pid != 0 ? IdentifyProcess(credentials.pid)
                              : ProcessIdentity{0, GetPeerInode(descriptor)};
}

ClientRegistry::ClientRegistry(const std::filesystem::path& run_directory, VolumeId volume_id)
    : path_(GetVolumeFilePath(run_directory, volume_id, kRegistryExtension)) {
  std::istringstream text(ReadFile(path_).value_or(""));
  for (Entry entry; text >> entry.process.process_id >> entry.process.start_time >> entry.sequence;) {
    if (MayBeRunning(entry.process)) entries_.push_back(entry);
  }
  StoreEntries();
}

std::shared_ptr<void> ClientRegistry::AddConnection(ProcessIdentity process, uint64_t sequence) {
  // A reconnection replaces the lost connection.
  auto entry = std::ranges::find_if(
      entries_, [&](const Entry& other) { return other.is_retained && other.process == process; });
  const bool is_new = entry == entries_.end();
  if (is_new) entry = entries_.insert(entries_.end(), {process});
  entry->is_new = is_new;
  entry->sequence = sequence;
  entry->is_retained = false;
  StoreEntries();
  return {nullptr, scope_.Bind([this, entry](void*) {
            entries_.erase(entry);
            StoreEntries();
          })};
}

void ClientRegistry::RetainConnections() {
  scope_.Reset();
  for (Entry& entry : entries_) entry.is_retained = true;
  if (entries_.empty()) unlink(path_.c_str());
}

void ClientRegistry::AddLostConnection(ProcessIdentity process, uint64_t sequence) {
  if (std::ranges::count(entries_, process, &Entry::process) > 0) return;
  entries_.push_back({process, sequence});
  StoreEntries();
}

void ClientRegistry::AddUnknownConnections(uint64_t sequence) {
  entries_.remove_if([](const Entry& entry) { return entry.process == kUnknownProcess; });
  AddLostConnection(kUnknownProcess, sequence);
}

bool ClientRegistry::RefuseUnknownReconnect(uint64_t guest_id, uint64_t min_sequence) {
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.process.Encode() == guest_id && other.is_new && !other.is_retained;
  });
  if (entry == entries_.end() || entry->process == ProcessIdentity()) return false;
  const auto unknown_entry = std::ranges::find(entries_, kUnknownProcess, &Entry::process);
  uint64_t sequence = entry->process.process_id != 0 ? GetStartUnixMilliseconds(entry->process) : 1;
  if (unknown_entry != entries_.end()) sequence = unknown_entry->sequence;
  if (sequence != 0 && sequence >= min_sequence) return false;
  entries_.push_back({.process = entry->process, .refusal_time = absl::Now()});
  StoreEntries();
  return true;
}

std::vector<uint64_t> ClientRegistry::ListRetainedProcesses(bool is_revoked) const {
  std::vector<uint64_t> guest_ids;
  for (const Entry& entry : entries_) {
    if (entry.is_retained && (entry.sequence == 0) == is_revoked && entry.process != kUnknownProcess)
      guest_ids.push_back(entry.process.Encode());
  }
  return guest_ids;
}

bool ClientRegistry::IsNewProcess(uint64_t guest_id) const {
  return std::ranges::all_of(
      entries_, [&](const Entry& entry) { return entry.process.Encode() != guest_id || entry.is_new; });
}

bool ClientRegistry::HasAbsentProcess(uint64_t min_sequence) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.sequence != 0 && entry.sequence >= min_sequence && entry.process.process_id != 0 &&
           !HasOpenConnection(entry.process) && MayBeRunning(entry.process);
  });
}

bool ClientRegistry::HasOpenConnection(ProcessIdentity process) const {
  return std::ranges::any_of(
      entries_, [&](const Entry& entry) { return entry.process == process && !entry.is_retained; });
}

void ClientRegistry::RevokeConnectionsBefore(uint64_t sequence) {
  for (Entry& entry : entries_) {
    if (entry.sequence < sequence && !HasOpenConnection(entry.process)) entry.sequence = 0;
  }
  StoreEntries();
}

void ClientRegistry::RevokeProcess(uint64_t guest_id) {
  for (Entry& entry : entries_) {
    if (entry.is_retained && entry.process.Encode() == guest_id) entry.sequence = 0;
  }
  StoreEntries();
}

bool ClientRegistry::RefuseIfRevoked(ProcessIdentity process) {
  const auto entry = std::ranges::find_if(
      entries_, [&](const Entry& other) { return other.process == process && other.sequence == 0; });
  if (entry == entries_.end()) return false;
  entry->refusal_time = absl::Now();
  return true;
}

std::vector<uint32_t> ClientRegistry::ListRefusedProcesses() const {
  constexpr absl::Duration kMaxReconnectInterval = absl::Seconds(20);  // QEMU's is 16 s.
  std::vector<uint32_t> process_ids;
  for (const Entry& entry : entries_) {
    if (entry.refusal_time == absl::InfinitePast()) continue;
    if (entry.process.process_id != 0 ? MayBeRunning(entry.process)
                                      : absl::Now() < entry.refusal_time + kMaxReconnectInterval)
      process_ids.push_back(entry.process.process_id);
  }
  return process_ids;
}

bool ClientRegistry::HasLostClient() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) {
    return entry.is_retained && entry.sequence != 0 && entry.process.process_id != 0 &&
           MayBeRunning(entry.process);
  });
}

void ClientRegistry::StoreEntries() const {
  std::string text;
  for (const Entry& entry : entries_)
    text += fmt::format("{} {} {}\n", entry.process.process_id, entry.process.start_time, entry.sequence);
  StoreText(path_, text);
}

void RecordClientsOfEarlierRelease(const std::filesystem::path& run_directory,
                                   const std::filesystem::path& socket_directory,
                                   const std::vector<pb::Assignment>& assignments) {
  const std::filesystem::path marker_path = run_directory / "clients.scanned";
  std::error_code error;
  bool are_clients_recorded = std::filesystem::exists(marker_path, error);
  std::map<VolumeId, uint64_t> sequences;
  for (const pb::Assignment& assignment : assignments) {
    const VolumeId volume_id = assignment.layout().volume_id();
    sequences[volume_id] = assignment.sequence();
    // This release has a file for each volume with sockets, so the host was downgraded since the scan.
    if (assignment.mode() != pb::ATTACHMENT_MODE_REPAIR &&
        !std::filesystem::exists(GetVolumeFilePath(run_directory, volume_id, kRegistryExtension), error))
      are_clients_recorded = false;
  }
  if (are_clients_recorded) return;
  for (const auto& [volume_id, sequence] : sequences)
    ClientRegistry(run_directory, volume_id).AddUnknownConnections(sequence);
  for (const std::filesystem::path& path : std::filesystem::directory_iterator("/proc", error)) {
    uint64_t process_id = 0;
    if (!absl::SimpleAtoi(path.filename().string(), &process_id)) continue;
    for (const VolumeId volume_id :
         FindSocketVolumes(ReadFile(path / "cmdline").value_or(""), socket_directory)) {
      const ProcessIdentity process = IdentifyProcess(process_id);
      // Sequences follow the clock, and a VM starts after its volume is attached.
      const uint64_t sequence =
          sequences.contains(volume_id) ? sequences.at(volume_id) : GetStartUnixMilliseconds(process);
      ClientRegistry(run_directory, volume_id).AddLostConnection(process, sequence);
    }
  }
  StoreText(marker_path, "");
}

}  // namespace sidewinder
