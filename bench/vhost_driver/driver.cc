#include "bench/vhost_driver/driver.h"

#include <poll.h>

#include "base/status_macros.h"
#include "runtime/unix_socket.h"

namespace sidewinder::vhost_user {
namespace {

constexpr uint64_t kGuestBaseAddress = kMiB;
constexpr uint64_t kFeatures = 1ULL << VIRTIO_F_VERSION_1 | 1ULL << VIRTIO_RING_F_INDIRECT_DESC |
                               1ULL << VIRTIO_RING_F_EVENT_IDX | kProtocolFeaturesFeature;

uint64_t GetFrontendAddress(const void* pointer) { return reinterpret_cast<uintptr_t>(pointer); }

}  // namespace

Driver::Driver(uint16_t queue_count, uint64_t slot_size) {
  const uint64_t queue_size =
      sizeof(DriverQueue::Layout) + DriverQueue::kSlotCount * AlignUp(slot_size, kBlockSize);
  memory_file_ = CreateSealedMemoryFile(queue_count * queue_size).value();
  memory_ = MapFileRegion(memory_file_, {.size = queue_count * queue_size}).value();
  for (uint64_t offset = 0; offset < memory_.bytes.size(); offset += queue_size)
    queues_.emplace_back(memory_.bytes.subspan(offset, queue_size), kGuestBaseAddress + offset);
}

absl::Status Driver::Connect(const std::filesystem::path& socket_path) {
  socket_ = {};
  SW_ASSIGN_OR_RETURN(socket_, ConnectUnixSocket(socket_path));
  SW_RETURN_IF_ERROR(Send(MessageType::kGetProtocolFeatures, ""));
  SW_ASSIGN_OR_RETURN(const Message protocol_features, ReceiveReply());
  SW_RETURN_IF_ERROR(Send(MessageType::kSetProtocolFeatures, protocol_features.payload));
  SW_RETURN_IF_ERROR(Send(MessageType::kSetFeatures, EncodeValue(kFeatures)));
  SW_RETURN_IF_ERROR(SendInflightRegion());
  SW_RETURN_IF_ERROR(SendMemoryTable());
  for (uint32_t index = 0; index < queues_.size(); ++index) SW_RETURN_IF_ERROR(StartQueue(index));
  // The reply shows that every earlier message was accepted.
  SW_RETURN_IF_ERROR(Send(MessageType::kGetFeatures, ""));
  return ReceiveReply().status();
}

absl::Status Driver::SendInflightRegion() {
  if (inflight_region_.descriptors.empty()) {
    const InflightRegion request{.queue_count = static_cast<uint16_t>(queues_.size()),
                                 .queue_size = DriverQueue::kSlotCount};
    SW_RETURN_IF_ERROR(Send(MessageType::kGetInflightRegion, EncodeValue(request)));
    SW_ASSIGN_OR_RETURN(inflight_region_, ReceiveReply());
  }
  return Send(MessageType::kSetInflightRegion, inflight_region_.payload,
              {inflight_region_.descriptors.at(0).get()});
}

absl::Status Driver::SendMemoryTable(std::vector<MemoryRegion> regions, std::vector<int> descriptors) {
  constexpr uint64_t kBoundary = sizeof(DriverQueue::Layout) + kBlockSize;
  for (const auto [offset, size] : {ByteRange{0, kBoundary}, {kBoundary, memory_.bytes.size() - kBoundary}}) {
    regions.push_back({kGuestBaseAddress + offset, size, GetFrontendAddress(&memory_.bytes[offset]), offset});
    descriptors.push_back(memory_file_.get());
  }
  std::string payload = EncodeValue(MemoryTableHeader{.region_count = static_cast<uint32_t>(regions.size())});
  for (const MemoryRegion& region : regions) payload += EncodeValue(region);
  return Send(MessageType::kSetMemoryTable, payload, std::move(descriptors));
}

absl::Status Driver::StartQueue(uint32_t queue_index) {
  const DriverQueue& queue = queues_[queue_index];
  const DriverQueue::Layout& layout = queue.layout();
  const QueueAddresses addresses{.queue_index = queue_index,
                                 .flags = QueueAddresses::kLogUsedRingFlag,
                                 .descriptor_table = GetFrontendAddress(layout.descriptors),
                                 .used_ring = GetFrontendAddress(&layout.used_ring),
                                 .available_ring = GetFrontendAddress(&layout.available_ring),
                                 .used_ring_guest_address = queue.GetGuestAddress(&layout.used_ring)};
  const auto send_value = [&](MessageType type, uint32_t value) {
    return Send(type, EncodeValue(QueueValue{queue_index, value}));
  };
  const std::string event_payload = EncodeValue<uint64_t>(queue_index);
  SW_RETURN_IF_ERROR(send_value(MessageType::kSetQueueSize, DriverQueue::kSlotCount));
  SW_RETURN_IF_ERROR(send_value(MessageType::kSetQueueBase, layout.used_ring.index));
  SW_RETURN_IF_ERROR(Send(MessageType::kSetQueueAddresses, EncodeValue(addresses)));
  SW_RETURN_IF_ERROR(Send(MessageType::kSetQueueKick, event_payload, {queue.kick_event().get()}));
  SW_RETURN_IF_ERROR(Send(MessageType::kSetQueueCall, event_payload, {queue.call_event().get()}));
  return send_value(MessageType::kSetQueueEnabled, 1);
}

absl::Status Driver::Send(MessageType type, const std::string& payload, std::vector<int> descriptors) {
  return SendMessage(socket_, type, 0, payload, descriptors);
}

absl::StatusOr<Message> Driver::ReceiveReply() {
  MessageReader reader;
  pollfd input{.fd = socket_.get(), .events = POLLIN};
  while (true) {
    poll(&input, 1, -1);
    SW_ASSIGN_OR_RETURN(std::optional<Message> reply, reader.ReadMessage(socket_));
    if (reply) return *std::move(reply);
  }
}

}  // namespace sidewinder::vhost_user
