#pragma once

#include <array>
#include <bit>
#include <optional>
#include <vector>

#include "bench/load/volume_client.h"
#include "bench/vhost_driver/driver.h"

namespace sidewinder {

// Acts as the guest of one volume's vhost-user-blk socket.
class VhostUserClient final : public VolumeClient {
 public:
  static constexpr uint64_t kMaxRequestSize = 2 * kMiB;

  // Starts connecting, with enough queues for `queue_depth` requests.
  VhostUserClient(const std::string& socket_path, size_t queue_depth, int epoll_descriptor,
                  uint32_t volume_index);
  VhostUserClient(const VhostUserClient&) = delete;
  ~VhostUserClient() override;

  bool IsReady() const override { return driver_.IsConnected() && failure_.empty(); }
  const std::string& GetFailure() const override { return failure_; }
  uint64_t GetVolumeSize() const override { return driver_.GetDeviceSize(); }

  bool CanAddRequest() const override;
  void AddRequest(LoadRequest request) override;
  void Flush() override;
  void HandleEvents(uint32_t descriptor_index, uint32_t epoll_events, CompletionHandler handler) override;

  size_t CountRequests() const override { return request_count_; }
  void VisitRequests(absl::FunctionRef<void(const LoadRequest&)> visit) const override;

 private:
  struct Command {
    LoadRequest request;
    std::span<Sector> sectors;  // In guest memory. Empty for a zeroing request.
  };

  struct Queue {
    std::vector<std::optional<Command>> commands;  // By slot, up to the highest used so far.
    std::vector<uint16_t> free_slots;              // Among those.
    bool has_unsubmitted_requests = false;

    bool HasFreeSlot() const {
      return !free_slots.empty() || commands.size() < vhost_user::DriverQueue::kSlotCount;
    }
  };

  absl::Status Connect(const std::string& socket_path, uint32_t volume_index);
  absl::Status TakeCompletions(size_t queue_index, CompletionHandler handler);
  void RecordStatus(const absl::Status& status);

  // A buffer's capacity is a power of two. The last one released is reused first, so few pages are touched.
  std::span<Sector> AllocateBuffer(size_t sector_count);
  std::vector<Sector*>& GetFreeBuffers(size_t sector_count);

  const int epoll_descriptor_;
  std::vector<Queue> queues_;
  vhost_user::Driver driver_;
  std::span<uint8_t> unused_memory_;
  std::array<std::vector<Sector*>, std::bit_width(kMaxRequestSize / kBlockSize)> free_buffers_;
  size_t request_count_ = 0;
  std::string failure_;
};

}  // namespace sidewinder
