#include "server/server_config.h"

#include "absl/algorithm/container.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "fmt/format.h"
#include "store/layout.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxDiskCount = 256;

std::vector<std::filesystem::path> ReadDiskPaths(ConfigReader& reader) {
  const size_t disk_count = reader.GetArraySize("disks");
  if (disk_count == 0 || disk_count > kMaxDiskCount) {
    reader.RejectValue("disks", fmt::format("must list 1 to {} paths", kMaxDiskCount));
  }
  std::vector<std::filesystem::path> paths;
  for (size_t index = 0; index < disk_count; ++index) {
    const std::string key = fmt::format("disks[{}]", index);
    std::filesystem::path path = reader.GetPath(key);
    if (absl::c_linear_search(paths, path)) reader.RejectValue(key, "is listed twice");
    paths.push_back(std::move(path));
  }
  return paths;
}

uint64_t ReadCreateDiskSize(ConfigReader& reader) {
  const std::string key = "create_disk_size";
  const uint64_t size = reader.GetSize(key, 0);
  if (reader.HasKey(key) && (size < kMinDiskSize || size % kBlockSize != 0)) {
    reader.RejectValue(
        key, fmt::format("must be a multiple of {} and at least {}", kBlockSize, FormatSize(kMinDiskSize)));
  }
  return size;
}

uint64_t ReadBandwidth(ConfigReader& reader, const std::string& key) {
  const uint64_t bandwidth = reader.GetRate(key, 0);
  if (reader.HasKey(key) && bandwidth < kMinBandwidth) {
    reader.RejectValue(key, "must be at least " + FormatRate(kMinBandwidth));
  }
  return bandwidth;
}

ReplicaConfig ReadReplicaConfig(ConfigReader& reader) {
  ReplicaConfig config;
  config.probe_interval = reader.GetDuration("probe_interval", config.probe_interval);
  if (config.probe_interval < 5ms || config.probe_interval > 1s) {
    reader.RejectValue("probe_interval", "must be between 5ms and 1s");
  }
  config.server_bandwidth_bytes_per_second = ReadBandwidth(reader, "bandwidth");
  config.background_fraction =
      reader.GetNumber("background_fraction", kMinBackgroundFraction, 1, config.background_fraction);
  config.max_resyncs_per_disk =
      reader.GetInteger("max_resyncs_per_disk", 1, 1024, config.max_resyncs_per_disk);
  if (reader.GetChoice("admission_order", {"smallest_first", "arrival"}, "smallest_first") == "arrival") {
    config.admission_order = AdmissionOrder::kArrival;
  }
  return config;
}

ThreadSharing ReadThreadSharing(ConfigReader& reader) {
  const auto choice = reader.GetChoice("thread_sharing", {"auto", "always", "never"}, "auto");
  if (choice == "auto") return ThreadSharing::kAuto;
  return choice == "always" ? ThreadSharing::kAlways : ThreadSharing::kNever;
}

}  // namespace

absl::StatusOr<ServerConfig> ReadServerConfig(const std::filesystem::path& path) {
  ConfigReader reader(path);
  ServerConfig config;
  config.node = ReadNodeConfig(reader, Role::kServer);
  config.data = ReadListenConfig(reader, "data_");
  config.failure_domain = ReadFailureDomain(reader, config.node.name);
  config.run_directory = reader.GetPath("run_directory", "/run/sidewinder/server");
  config.disk_paths = ReadDiskPaths(reader);
  config.create_disk_size = ReadCreateDiskSize(reader);
  config.disk_bandwidth_bytes_per_second = ReadBandwidth(reader, "disk_bandwidth");
  config.replica = ReadReplicaConfig(reader);
  config.thread_sharing = ReadThreadSharing(reader);
  config.fault_injection = reader.GetBool("fault_injection", false);
  config.simulate_power_loss = reader.GetBool("simulate_power_loss", false);
  SW_RETURN_IF_ERROR(reader.Finish());
  return config;
}

}  // namespace sidewinder
