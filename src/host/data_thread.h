#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "host/exported_volume.h"
#include "runtime/loop_thread.h"
#include "runtime/shared_thread_pool.h"

namespace sidewinder {

// One event loop and the attachments that belong to it. Construct and destroy it on another thread, and use
// its other methods only inside Call.
class HostDataThread {
 public:
  HostDataThread(std::unique_ptr<LoopThread> thread, const HostContext& context);
  ~HostDataThread();

  // Runs `function` on the loop and waits for its result. Thread-safe.
  template <typename Function>
  auto Call(Function function) {
    return thread_->Call(std::move(function));
  }

  // These are thread-safe, and do not wait for the loop.
  void JoinPool(SharedThreadPool& pool) { pool.AddLoop(*thread_); }
  size_t GetVolumeCount() const;
  bool HasVolume(VolumeId volume_id) const;

  // The attachment has not started yet.
  Attachment& AddVolume(std::unique_ptr<MappedStateFile> state_file);

  const std::map<VolumeId, std::unique_ptr<ExportedVolume>>& volumes() const { return volumes_; }
  // Includes the attachments that have been removed.
  VolumeCounters GetTotalCounters() const;

 private:
  const std::unique_ptr<LoopThread> thread_;
  const HostContext& context_;
  std::unique_ptr<Network> network_;
  std::map<VolumeId, std::unique_ptr<ExportedVolume>> volumes_;
  mutable std::mutex volume_ids_mutex_;
  std::set<VolumeId> volume_ids_;  // The keys of `volumes_`, for other threads.
  VolumeCounters removed_counters_;
};

}  // namespace sidewinder
