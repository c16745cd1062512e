#include "host/attachment_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/status_macros.h"
#include "base/units.h"

namespace sidewinder {
namespace {

absl::Status ValidateAssignment(const pb::Assignment& assignment) {
  const pb::VolumeLayout& layout = assignment.layout();
  SW_RETURN_IF_ERROR(ValidateName("volume", layout.name()));
  const auto make_error = [&](std::string_view field, auto value) {
    return absl::InvalidArgumentError(
        fmt::format("assignment of volume={} has invalid {}={}", layout.name(), field, value));
  };
  if (layout.volume_id() == 0) return make_error("volume_id", 0);
  if (layout.size_bytes() == 0 || layout.size_bytes() > kMaxVolumeSize ||
      layout.size_bytes() % kSectorSize != 0) {
    return make_error("size_bytes", layout.size_bytes());
  }
  if (layout.replicas().empty() || layout.replicas_size() > kMaxReplicaCount) {
    return make_error("replica_count", layout.replicas_size());
  }
  if (!pb::AttachmentMode_IsValid(assignment.mode())) return make_error("mode", int{assignment.mode()});
  if (assignment.ByteSizeLong() > MappedStateFile::kMaxAssignmentSize) {
    return make_error("serialized_size", assignment.ByteSizeLong());
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status AttachmentRegistry::RestoreAttachments() {
  SW_ASSIGN_OR_RETURN(auto state_files, context_.state_directory.LoadFiles());
  // Every socket must listen before QEMU's first retry, and mirrors that open would delay that.
  for (std::unique_ptr<MappedStateFile>& state_file : state_files) {
    SW_ASSIGN_OR_RETURN(HostDataThread* const thread, SelectThread());
    thread->Call([&] { thread->AddVolume(std::move(state_file)).OpenSockets(); });
  }
  VisitAllVolumes([](VolumeId, ExportedVolume& volume) {
    // One volume's socket error must not stop the others; that volume retries.
    const absl::Status status =
        volume.attachment().ApplyAssignment(pb::Assignment(volume.attachment().assignment()));
    if (!status.ok()) spdlog::error(status.ToString());
  });
  spdlog::info("restarted {} volumes from their state files", state_files.size());
  return absl::OkStatus();
}

absl::Status AttachmentRegistry::ApplyAssignment(const pb::Assignment& assignment) {
  SW_RETURN_IF_ERROR(ValidateAssignment(assignment));
  std::optional<absl::Status> status;
  const auto update_attachment = [&] {
    return VisitVolume(assignment.layout().volume_id(),
                       [&](ExportedVolume& volume) {
                         status = volume.attachment().ApplyAssignment(assignment);
                         return absl::OkStatus();
                       })
        .ok();
  };
  // A guest waits for a handover, which must not queue behind those of other volumes.
  if (update_attachment()) return *status;
  const std::lock_guard lock(creation_mutex_);
  if (update_attachment()) return *status;

  SW_ASSIGN_OR_RETURN(HostDataThread* const thread, SelectThread());
  SW_ASSIGN_OR_RETURN(auto state_file, context_.state_directory.CreateFile(assignment));
  return thread->Call([&] { return thread->AddVolume(std::move(state_file)).ApplyAssignment(assignment); });
}

absl::Status AttachmentRegistry::VisitVolume(VolumeId volume_id,
                                             absl::FunctionRef<absl::Status(ExportedVolume&)> function) {
  for (HostDataThread* thread : ListThreads()) {
    if (!thread->HasVolume(volume_id)) continue;
    const std::optional<absl::Status> status = thread->Call([&]() -> std::optional<absl::Status> {
      const auto entry = thread->volumes().find(volume_id);
      if (entry == thread->volumes().end()) return std::nullopt;
      return function(*entry->second);
    });
    if (status) return *status;
  }
  return absl::NotFoundError(
      fmt::format("volume_id={:016x} is not attached to host={}", volume_id, context_.config.node.name));
}

void AttachmentRegistry::VisitAllVolumes(absl::FunctionRef<void(VolumeId, ExportedVolume&)> function) {
  for (HostDataThread* thread : ListThreads()) {
    thread->Call([&] {
      for (const auto& [volume_id, volume] : thread->volumes()) function(volume_id, *volume);
    });
  }
}

void AttachmentRegistry::WaitForFinalRequests() {
  constexpr Duration kTimeout = 10s;
  constexpr Duration kPollInterval = 5ms;
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (true) {
    size_t volume_count = 0;
    VisitAllVolumes([&](VolumeId, ExportedVolume& volume) {
      volume.CloseHalfClosedConnections();
      volume_count += volume.attachment().FlushFinalRequests() ? 1 : 0;
    });
    if (volume_count == 0) return;
    if (std::chrono::steady_clock::now() >= deadline)
      return spdlog::warn("dropping the unacknowledged writes of closed connections on {} volumes",
                          volume_count);
    std::this_thread::sleep_for(kPollInterval);
  }
}

pb::HostStatus AttachmentRegistry::GetStatus(const std::set<VolumeId>& volume_ids) {
  pb::HostStatus status;
  VisitAllVolumes([&](VolumeId volume_id, ExportedVolume& volume) {
    if (volume_ids.empty() || volume_ids.contains(volume_id)) *status.add_attachments() = volume.GetStatus();
  });
  return status;
}

VolumeCounters AttachmentRegistry::GetTotalCounters() {
  VolumeCounters total;
  for (HostDataThread* thread : ListThreads())
    total += thread->Call([&] { return thread->GetTotalCounters(); });
  return total;
}

absl::StatusOr<HostDataThread*> AttachmentRegistry::SelectThread() {
  const std::vector<HostDataThread*> threads = ListThreads();
  const auto least_loaded = std::ranges::min_element(threads, {}, &HostDataThread::GetVolumeCount);
  const bool has_empty_thread = !threads.empty() && (*least_loaded)->GetVolumeCount() == 0;
  if (has_empty_thread || threads.size() == context_.config.max_data_thread_count) return *least_loaded;

  SW_ASSIGN_OR_RETURN(auto loop_thread, LoopThread::Start(fmt::format("data{}", threads.size())));
  if (threads.size() == 1) {
    const size_t shared_thread_count = (context_.config.max_data_thread_count + 2) / 3;
    SW_ASSIGN_OR_RETURN(shared_threads_,
                        SharedThreadPool::Create(shared_thread_count, /*shares_when_idle=*/true));
    threads.front()->JoinPool(*shared_threads_);
  }
  if (shared_threads_) shared_threads_->AddLoop(*loop_thread);
  const std::lock_guard lock(threads_mutex_);
  return threads_.emplace_back(std::make_unique<HostDataThread>(std::move(loop_thread), context_)).get();
}

std::vector<HostDataThread*> AttachmentRegistry::ListThreads() {
  const std::lock_guard lock(threads_mutex_);
  std::vector<HostDataThread*> threads;
  for (const auto& thread : threads_) threads.push_back(thread.get());
  return threads;
}

}  // namespace sidewinder
