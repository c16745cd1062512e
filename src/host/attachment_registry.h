#pragma once

#include <mutex>
#include <set>
#include <vector>

#include "absl/functional/function_ref.h"
#include "host/data_thread.h"
#include "runtime/shared_thread_pool.h"

namespace sidewinder {

// Assigns volumes to data threads, which it starts on demand, and gives other threads access to them.
// Thread-safe. Every method waits briefly for the data threads, so never call it on one.
class AttachmentRegistry {
 public:
  explicit AttachmentRegistry(const HostContext& context) : context_(context) {}

  // Restarts the volumes of the state directory. Call it once, before any other method.
  absl::Status RestoreAttachments();

  // Creates or updates the attachment. `assignment` is untrusted.
  absl::Status ApplyAssignment(const pb::Assignment& assignment);

  // Returns the result of `function`, which runs on the attachment's thread, or NotFound.
  absl::Status VisitVolume(VolumeId volume_id, absl::FunctionRef<absl::Status(ExportedVolume&)> function);

  // Runs `function` for each volume, on the volume's thread.
  void VisitAllVolumes(absl::FunctionRef<void(VolumeId, ExportedVolume&)> function);

  // An empty `volume_ids` selects all volumes.
  pb::HostStatus GetStatus(const std::set<VolumeId>& volume_ids = {});
  // Waits up to 10 s for the requests that preceded an NBD_CMD_DISC, which no client repeats after a restart.
  void WaitForFinalRequests();
  // Returns the totals since the daemon started.
  VolumeCounters GetTotalCounters();

  const HostContext& context() const { return context_; }

 private:
  // Returns the thread with the fewest volumes, or a new thread if each has a volume and the limit allows.
  absl::StatusOr<HostDataThread*> SelectThread();
  std::vector<HostDataThread*> ListThreads();

  const HostContext& context_;
  std::mutex creation_mutex_;  // Held from the search for a volume until its attachment exists.
  std::unique_ptr<SharedThreadPool> shared_threads_;  // Guarded by `creation_mutex_`.
  std::mutex threads_mutex_;
  std::vector<std::unique_ptr<HostDataThread>> threads_;  // Only grows.
};

}  // namespace sidewinder
