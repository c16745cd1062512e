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
  ++volume_count_;
  entry->second = std::make_unique<ExportedVolume>(
      thread_->loop(), *network_, context_, std::move(state_file), [this, entry = entry] {
        removed_counters_ += entry->second->attachment().GetCounters();
        volumes_.erase(entry);
        --volume_count_;
      });
  return entry->second->attachment();
}

VolumeCounters HostDataThread::GetTotalCounters() const {
  VolumeCounters total = removed_counters_;
  for (const auto& [volume_id, volume] : volumes_) total += volume->attachment().GetCounters();
  return total;
}

}  // namespace sidewinder
