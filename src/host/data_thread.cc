#include "host/data_thread.h"

#include "base/check.h"

namespace sidewinder {

HostDataThread::HostDataThread(std::unique_ptr<LoopThread> thread, const HostContext& context)
    : thread_(std::move(thread)),
      context_(context),
      network_(context.connector.CreateNetwork(thread_->loop())) {}

HostDataThread::~HostDataThread() {
  Call([this] {
    volumes_.clear();
    network_.reset();
  });
}

Attachment& HostDataThread::AddVolume(std::unique_ptr<MappedStateFile> state_file) {
  const auto [entry, is_new] = volumes_.try_emplace(state_file->content().assignment().layout().volume_id());
  SW_CHECK(is_new);
  {
    const std::lock_guard lock(volume_ids_mutex_);
    volume_ids_.insert(entry->first);
  }
  entry->second = std::make_unique<ExportedVolume>(
      thread_->loop(), *network_, context_, std::move(state_file), [this, entry = entry] {
        removed_counters_ += entry->second->attachment().GetCounters();
        const VolumeId volume_id = entry->first;
        // The destructor deletes socket files, so no other thread may attach the volume before it returns.
        volumes_.erase(entry);
        const std::lock_guard lock(volume_ids_mutex_);
        volume_ids_.erase(volume_id);
      });
  return entry->second->attachment();
}

size_t HostDataThread::GetVolumeCount() const {
  const std::lock_guard lock(volume_ids_mutex_);
  return volume_ids_.size();
}

bool HostDataThread::HasVolume(VolumeId volume_id) const {
  const std::lock_guard lock(volume_ids_mutex_);
  return volume_ids_.contains(volume_id);
}

VolumeCounters HostDataThread::GetTotalCounters() const {
  VolumeCounters total = removed_counters_;
  for (const auto& [volume_id, volume] : volumes_) total += volume->attachment().GetCounters();
  return total;
}

}  // namespace sidewinder
