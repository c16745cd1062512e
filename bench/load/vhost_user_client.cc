#include "bench/load/vhost_user_client.h"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <cstring>

#include "base/check.h"
#include "base/status_macros.h"

namespace sidewinder {
namespace {

using vhost_user::DriverQueue;

uint64_t GetBufferCapacity(size_t sector_count) {
  return std::bit_ceil(std::max(sector_count * kSectorSize, kBlockSize));
}

}  // namespace

// Each slot can hold a buffer of each capacity, and the capacities sum to less than twice the largest.
VhostUserClient::VhostUserClient(const std::string& socket_path, size_t queue_depth, int epoll_descriptor,
                                 uint32_t volume_index)
    : epoll_descriptor_(epoll_descriptor),
      queues_(AlignUp(queue_depth, DriverQueue::kSlotCount) / DriverQueue::kSlotCount),
      driver_(queues_.size(), sizeof(virtio_blk_discard_write_zeroes),
              queues_.size() * DriverQueue::kSlotCount * 2 * kMaxRequestSize),
      unused_memory_(driver_.GetSpareMemory()) {
  RecordStatus(Connect(socket_path, volume_index));
}

VhostUserClient::~VhostUserClient() {
  // Closing an eventfd does not unregister it while the device has a copy.
  for (size_t index = 0; index < queues_.size(); ++index)
    epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, driver_.GetQueue(index).call_event().get(), nullptr);
}

// The descriptor index of a queue's interrupt is the queue index. The socket has the next one.
absl::Status VhostUserClient::Connect(const std::string& socket_path, uint32_t volume_index) {
  SW_RETURN_IF_ERROR(driver_.StartConnecting(socket_path));
  for (uint32_t index = 0; index <= queues_.size(); ++index) {
    const bool is_socket = index == queues_.size();
    const FileDescriptor& descriptor = is_socket ? driver_.socket() : driver_.GetQueue(index).call_event();
    // An edge-triggered eventfd reports each interrupt without being read.
    epoll_event event{.events = is_socket ? EPOLLIN : EPOLLIN | EPOLLET,
                      .data = {.u64 = std::bit_cast<uint64_t>(EventKey{volume_index, index})}};
    if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor.get(), &event) != 0)
      return absl::ErrnoToStatus(errno, "epoll_ctl");
  }
  return absl::OkStatus();
}

bool VhostUserClient::CanAddRequest() const {
  return request_count_ < queues_.size() * DriverQueue::kSlotCount;
}

void VhostUserClient::AddRequest(LoadRequest request) {
  // Filling one queue before the next lets requests share kicks and interrupts.
  const auto queue = std::ranges::find_if(queues_, &Queue::HasFreeSlot);
  if (queue->free_slots.empty()) {
    queue->free_slots.push_back(queue->commands.size());
    queue->commands.emplace_back();
  }
  const uint16_t slot = queue->free_slots.back();
  queue->free_slots.pop_back();
  DriverQueue& driver_queue = driver_.GetQueue(queue - queues_.begin());
  std::span<Sector> sectors;
  if (request.IsZeroing()) {
    const virtio_blk_discard_write_zeroes segment{
        .sector = request.first_sector_index(), .num_sectors = static_cast<uint32_t>(request.sector_count())};
    std::memcpy(driver_queue.GetData(slot).data(), &segment, sizeof(segment));
    const bool is_trim = request.operation == LoadOperation::kTrim;
    driver_queue.AddRequest(slot, is_trim ? VIRTIO_BLK_T_DISCARD : VIRTIO_BLK_T_WRITE_ZEROES, 0,
                            sizeof(segment));
  } else {
    sectors = AllocateBuffer(request.sector_count());
    if (request.IsRead()) {
      // The buffer's earlier contents must not pass for data that the device omits.
      std::memset(sectors.data(), UINT8_MAX, sectors.size_bytes());
    } else {
      request.FillPayload(0, sectors);
    }
    driver_queue.AddRequest(slot, request.IsRead() ? VIRTIO_BLK_T_IN : VIRTIO_BLK_T_OUT,
                            request.first_sector_index(), std::as_bytes(sectors));
  }
  queue->commands[slot] = {std::move(request), sectors};
  queue->has_unsubmitted_requests = true;
  ++request_count_;
}

void VhostUserClient::Flush() {
  for (size_t index = 0; index < queues_.size(); ++index) {
    if (std::exchange(queues_[index].has_unsubmitted_requests, false))
      driver_.GetQueue(index).SubmitRequests();
  }
}

void VhostUserClient::HandleEvents(uint32_t descriptor_index, uint32_t, CompletionHandler handler) {
  RecordStatus(descriptor_index == queues_.size() ? driver_.HandleSocketInput()
                                                  : TakeCompletions(descriptor_index, handler));
}

absl::Status VhostUserClient::TakeCompletions(size_t queue_index, CompletionHandler handler) {
  Queue& queue = queues_[queue_index];
  while (const auto completion = driver_.GetQueue(queue_index).TakeCompletion()) {
    const auto [slot, status] = *completion;
    if (slot >= queue.commands.size() || !queue.commands[slot])
      return absl::DataLossError(fmt::format("the device completed slot={}, which has no request", slot));
    auto& [request, sectors] = *queue.commands[slot];
    handler(request, status == VIRTIO_BLK_S_OK ? 0 : EIO, sectors);
    if (!sectors.empty()) GetFreeBuffers(sectors.size()).push_back(sectors.data());
    queue.commands[slot].reset();
    queue.free_slots.push_back(slot);
    --request_count_;
  }
  return absl::OkStatus();
}

void VhostUserClient::VisitRequests(absl::FunctionRef<void(const LoadRequest&)> visit) const {
  for (const Queue& queue : queues_) {
    for (const std::optional<Command>& command : queue.commands) {
      if (command) visit(command->request);
    }
  }
}

void VhostUserClient::RecordStatus(const absl::Status& status) {
  if (!status.ok() && failure_.empty()) failure_ = std::string(status.message());
}

std::span<Sector> VhostUserClient::AllocateBuffer(size_t sector_count) {
  SW_CHECK(sector_count * kSectorSize <= kMaxRequestSize);
  std::vector<Sector*>& free_buffers = GetFreeBuffers(sector_count);
  if (free_buffers.empty()) {
    free_buffers.push_back(reinterpret_cast<Sector*>(unused_memory_.data()));
    unused_memory_ = unused_memory_.subspan(GetBufferCapacity(sector_count));
  }
  const std::span buffer(free_buffers.back(), sector_count);
  free_buffers.pop_back();
  return buffer;
}

std::vector<Sector*>& VhostUserClient::GetFreeBuffers(size_t sector_count) {
  return free_buffers_[std::countr_zero(GetBufferCapacity(sector_count) / kBlockSize)];
}

}  // namespace sidewinder
