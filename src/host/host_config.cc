#include "host/host_config.h"

#include <fmt/core.h>
#include <grp.h>

#include <algorithm>
#include <thread>

#include "base/status_macros.h"

namespace sidewinder {
namespace {

GuestSocketConfig ReadSocketConfig(ConfigReader& reader) {
  GuestSocketConfig config{.directory = reader.GetPath("socket_directory", "/run/sidewinder/sockets")};
  if (config.directory.native().size() > kMaxSocketDirectoryLength) {
    reader.RejectValue(
        "socket_directory",
        fmt::format("must be at most {} bytes as an absolute path, so that its sockets fit the "
                    "Unix socket path limit",
                    kMaxSocketDirectoryLength));
  }
  if (const std::string group_name = reader.GetString("socket_group", ""); !group_name.empty()) {
    if (const group* entry = getgrnam(group_name.c_str())) {
      config.group_id = entry->gr_gid;
    } else {
      reader.RejectValue("socket_group", "is not a group on this machine");
    }
  }
  return config;
}

MirrorConfig ReadMirrorConfig(ConfigReader& reader) {
  MirrorConfig config;
  config.stall_timeout = reader.GetDuration("mirror.stall_timeout", config.stall_timeout);
  config.request_deadline = reader.GetDuration("mirror.request_deadline", config.request_deadline);
  config.poll_interval = reader.GetDuration("mirror.poll_interval", config.poll_interval);
  config.unavailable_timeout = reader.GetDuration("mirror.unavailable_timeout", config.unavailable_timeout);
  std::string invalid_field;
  if (const absl::Status status = ValidateMirrorConfig(config, &invalid_field); !status.ok())
    reader.RejectValue("mirror." + invalid_field, std::string(status.message()));
  return config;
}

}  // namespace

absl::StatusOr<HostConfig> ReadHostConfig(const std::filesystem::path& path) {
  ConfigReader reader(path);
  HostConfig config;
  config.node = ReadNodeConfig(reader, Role::kHost);
  config.failure_domain = ReadFailureDomain(reader, /*default_domain=*/"");
  config.run_directory = reader.GetPath("run_directory", "/run/sidewinder/host");
  config.sockets = ReadSocketConfig(reader);
  config.max_data_thread_count =
      reader.GetInteger("data_threads", 1, 256, std::clamp(std::thread::hardware_concurrency(), 1U, 8U));
  config.mirror = ReadMirrorConfig(reader);
  SW_RETURN_IF_ERROR(reader.Finish());
  return config;
}

}  // namespace sidewinder
