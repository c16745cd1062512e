#include "service/revocation_file.h"

#include <spdlog/spdlog.h>

#include "service/files.h"
#include "service/heartbeat_loop.h"

namespace sidewinder {

// The servers of several clusters can share a directory, but not an address.
RevocationFile::RevocationFile(const std::filesystem::path& run_directory, const NodeConfig& node)
    : path_(run_directory / (node.rpc.advertise_address + ".revocations")) {
  const absl::StatusOr<std::string> bytes = ReadFile(path_);
  if (!bytes.ok() || !revocations_.ParseFromString(*bytes)) revocations_.Clear();
  ApplyRevocations(revocations_);
}

void RevocationFile::ApplyReply(const pb::HeartbeatReply& reply) {
  is_requested_ = reply.lacks_revocations();
  if (!reply.has_revocations()) return;
  revocations_ = reply.revocations();
  const absl::Status status = ReplaceFile(path_, revocations_.SerializeAsString(), {.mode = 0600});
  if (!status.ok()) spdlog::error("a restart will forget the revocations: {}", status.ToString());
  ApplyRevocations(revocations_);
}

}  // namespace sidewinder
