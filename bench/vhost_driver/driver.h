#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "bench/vhost_driver/driver_queue.h"
#include "frontend/vhost_user/message.h"
#include "frontend/vhost_user/shared_mapping.h"

namespace sidewinder::vhost_user {

// A vhost-user-blk front end with its own guest memory: what QEMU and a guest do, without the
// emulation.
class Driver {
 public:
  // `slot_size` is the size of each slot's data buffer. Guest memory takes space only once it is accessed.
  Driver(uint16_t queue_count, uint64_t slot_size, uint64_t spare_size = 0);

  // Blocks. A reconnect keeps the queues and the in-flight region, as QEMU does.
  absl::Status Connect(const std::filesystem::path& socket_path);
  // The same without blocking. Call HandleSocketInput whenever socket() is readable.
  absl::Status StartConnecting(const std::filesystem::path& socket_path);
  // Fails once the device has closed the socket.
  absl::Status HandleSocketInput();
  // The next connection asks for a new region, as the destination of a migration does.
  void DiscardInflightRegion() { inflight_region_ = {}; }
  const FileDescriptor& socket() const { return socket_; }
  bool IsConnected() const { return device_size_.has_value(); }
  // Requires IsConnected().
  uint64_t GetDeviceSize() const { return device_size_.value(); }

  DriverQueue& GetQueue(size_t queue_index) { return queues_[queue_index]; }
  // The `spare_size` bytes of guest memory that no queue uses.
  std::span<uint8_t> GetSpareMemory() const { return spare_memory_; }

  // Describes guest memory as two adjacent regions, which meet inside the data buffer of slot 0 of queue 0 if
  // that is larger than a page. `regions` and their `descriptors` are sent in addition.
  absl::Status SendMemoryTable(std::vector<MemoryRegion> regions = {}, std::vector<int> descriptors = {});

  absl::Status Send(MessageType type, const std::string& payload, std::vector<int> descriptors = {});
  absl::StatusOr<Message> ReceiveReply();

 private:
  absl::Status StartDevice();
  void WaitForSocketInput() const;
  absl::Status StartQueue(uint32_t queue_index);

  FileDescriptor memory_file_;
  SharedMapping memory_;
  std::vector<DriverQueue> queues_;
  std::span<uint8_t> spare_memory_;
  FileDescriptor socket_;
  MessageReader reader_;
  std::optional<uint64_t> device_size_;
  Message inflight_region_;
};

}  // namespace sidewinder::vhost_user
