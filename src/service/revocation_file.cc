#include "service/revocation_file.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/thread_start.h"
#include "service/files.h"
#include "service/heartbeat_loop.h"
#include "service/revocation_merge.h"

namespace sidewinder {
namespace {

void StoreList(const std::filesystem::path& path, const pb::Revocations& revocations, bool should_sync) {
  const absl::Status status =
      ReplaceFile(path, revocations.SerializeAsString(), {.mode = 0600, .sync = should_sync});
  if (!status.ok()) spdlog::error("a restart may forget the revocations: {}", status.ToString());
}

}  // namespace

RevocationFile::RevocationFile(const std::filesystem::path& run_directory, const NodeConfig& node) {
  // The servers of several clusters can share a directory, but not an address.
  const std::string file_name = node.rpc.advertise_address + ".revocations";
  paths_.push_back(run_directory / file_name);
  // systemd sets it for the packaged server. Unlike `run_directory`, it outlives a reboot.
  if (const char* state_directory = secure_getenv("STATE_DIRECTORY"))
    paths_.push_back(std::filesystem::path(state_directory) / file_name);
  for (const std::filesystem::path& path : paths_) {
    const absl::StatusOr<std::string> bytes = ReadFile(path);
    pb::Revocations stored;
    if (bytes.ok() && stored.ParseFromString(*bytes) && stored.version() >= revocations_.version())
      revocations_ = std::move(stored);
  }
  ApplyRevocations(revocations_);
}

void RevocationFile::ApplyReply(const pb::HeartbeatReply& reply) {
  const bool was_sent = std::exchange(sends_list_, reply.lacks_revocations());
  // Release 3.0.0 did not write that file, or an earlier store was still running.
  if (!reply.has_revocations()) return StartPersistentStore();
  pb::Revocations merged = reply.revocations();
  const bool lacks_changes = MergeRevocations(revocations_, merged);
  ApplyRevocations(merged);
  if (lacks_changes && !was_sent) {
    sends_list_ = true;  // A controller accepts only the stored list, which has a signature.
    return;
  }
  if (lacks_changes) {
    spdlog::error(
        "the controller has not adopted the revocations of version={}; repeat those that `sidewinder "
        "certificate list-revoked` lacks",
        revocations_.version());
  }
  revocations_ = reply.revocations();
  StoreList(paths_.front(), revocations_, /*should_sync=*/false);
  is_store_started_ = false;
  StartPersistentStore();
}

void RevocationFile::StartPersistentStore() {
  if (is_store_started_ || paths_.size() == 1 || revocations_.version() == 0) return;
  if (persistent_store_.valid() &&
      persistent_store_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return;
  std::packaged_task<void()> task(
      [path = paths_.back(), list = revocations_] { StoreList(path, list, /*should_sync=*/true); });
  persistent_store_ = task.get_future();
  is_store_started_ = TryStartDetachedThread(std::move(task)).ok();
}

}  // namespace sidewinder
