#pragma once

#include <filesystem>
#include <vector>

#include "bench/vhost_driver/driver_queue.h"
#include "frontend/vhost_user/message.h"
#include "frontend/vhost_user/shared_mapping.h"

namespace sidewinder::vhost_user {

// A blocking vhost-user-blk front end with its own guest memory: what QEMU and a guest do, without the
// emulation.
class Driver {
 public:
  // `slot_size` is the largest data size of a request.
  Driver(uint16_t queue_count, uint64_t slot_size);

  // A reconnect keeps the queues and the in-flight region, as QEMU does.
  absl::Status Connect(const std::filesystem::path& socket_path);

  DriverQueue& GetQueue(size_t queue_index) { return queues_[queue_index]; }

  // Describes guest memory as two adjacent regions, which meet inside the data buffer of slot 0 of queue 0 if
  // that is larger than a page. `regions` and their `descriptors` are sent in addition.
  absl::Status SendMemoryTable(std::vector<MemoryRegion> regions = {}, std::vector<int> descriptors = {});

  absl::Status Send(MessageType type, const std::string& payload, std::vector<int> descriptors = {});
  absl::StatusOr<Message> ReceiveReply();

 private:
  absl::Status SendInflightRegion();
  absl::Status StartQueue(uint32_t queue_index);

  FileDescriptor memory_file_;
  SharedMapping memory_;
  std::vector<DriverQueue> queues_;
  FileDescriptor socket_;
  Message inflight_region_;
};

}  // namespace sidewinder::vhost_user
