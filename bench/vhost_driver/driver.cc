#include "bench/vhost_driver/driver.h"

#include <fmt/format.h>
#include <poll.h>

#include "base/status_macros.h"
#include "runtime/unix_socket.h"

namespace sidewinder::vhost_user {
namespace {

constexpr uint64_t kGuestBaseAddress = kMiB;
constexpr uint64_t kFeatures = 1ULL << VIRTIO_F_VERSION_1 | 1ULL << VIRTIO_RING_F_INDIRECT_DESC |
                               1ULL << VIRTIO_RING_F_EVENT_IDX | 1ULL << VIRTIO_BLK_F_MQ |
                               1ULL << VIRTIO_BLK_F_DISCARD | 1ULL << VIRTIO_BLK_F_WRITE_ZEROES |
                               kProtocolFeaturesFeature;

uint64_t GetFrontendAddress(const void* pointer) { return reinterpret_cast<uintptr_t>(pointer); }

}  // namespace

Driver::Driver(uint16_t queue_count, uint64_t slot_size, uint64_t spare_size) {
  const uint64_t queue_size =
      sizeof(DriverQueue::Layout) + DriverQueue::kSlotCount * AlignUp(slot_size, kBlockSize);
  const uint64_t memory_size = queue_count * queue_size + spare_size;
  memory_file_ = CreateSealedMemoryFile(memory_size).value();
  memory_ = MapFileRegion(memory_file_, {.size = memory_size}).value();
  for (uint64_t offset = 0; queues_.size() < queue_count; offset += queue_size)
    queues_.emplace_back(memory_.bytes.subspan(offset, queue_size), kGuestBaseAddress + offset);
  spare_memory_ = memory_.bytes.last(spare_size);
}

absl::Status Driver::Connect(const std::filesystem::path& socket_path) {
  SW_RETURN_IF_ERROR(StartConnecting(socket_path));
  while (!IsConnected()) {
    WaitForSocketInput();
    SW_RETURN_IF_ERROR(HandleSocketInput());
  }
  return absl::OkStatus();
}

absl::Status Driver::StartConnecting(const std::filesystem::path& socket_path) {
  socket_ = {};
  reader_ = {};
  device_size_.reset();
  SW_ASSIGN_OR_RETURN(socket_, ConnectUnixSocket(socket_path));
  return Send(MessageType::kGetProtocolFeatures, "");
}

absl::Status Driver::HandleSocketInput() {
  SW_ASSIGN_OR_RETURN(std::optional<Message> reply, reader_.ReadMessage(socket_));
  if (!reply) return absl::OkStatus();
  switch (reply->type) {
    case MessageType::kGetProtocolFeatures: {
      SW_RETURN_IF_ERROR(Send(MessageType::kSetProtocolFeatures, reply->payload));
      SW_RETURN_IF_ERROR(Send(MessageType::kSetFeatures, EncodeValue(kFeatures)));
      if (!inflight_region_.descriptors.empty()) return StartDevice();
      const InflightRegion request{.queue_count = static_cast<uint16_t>(queues_.size()),
                                   .queue_size = DriverQueue::kSlotCount};
      return Send(MessageType::kGetInflightRegion, EncodeValue(request));
    }
    case MessageType::kGetInflightRegion:
      if (reply->descriptors.empty()) return absl::DataLossError("the in-flight region has no descriptor");
      inflight_region_ = *std::move(reply);
      return StartDevice();
    case MessageType::kGetConfig: {
      SW_RETURN_IF_ERROR(reply->TakeValue<ConfigHeader>().status());
      SW_ASSIGN_OR_RETURN(const uint64_t sector_count, reply->TakeValue<uint64_t>());
      device_size_ = sector_count * kSectorSize;
      return absl::OkStatus();
    }
    default:
      return absl::DataLossError(
          fmt::format("a reply has unexpected type={}", static_cast<uint32_t>(reply->type)));
  }
}

absl::Status Driver::StartDevice() {
  SW_RETURN_IF_ERROR(Send(MessageType::kSetInflightRegion, inflight_region_.payload,
                          {inflight_region_.descriptors.front().get()}));
  SW_RETURN_IF_ERROR(SendMemoryTable());
  for (uint32_t index = 0; index < queues_.size(); ++index) SW_RETURN_IF_ERROR(StartQueue(index));
  // Asks for the capacity. The reply also shows that every earlier message was accepted.
  return Send(MessageType::kGetConfig,
              EncodeValue(ConfigHeader{.size = sizeof(uint64_t)}) + EncodeValue<uint64_t>(0));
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
  while (true) {
    WaitForSocketInput();
    SW_ASSIGN_OR_RETURN(std::optional<Message> reply, reader_.ReadMessage(socket_));
    if (reply) return *std::move(reply);
  }
}

void Driver::WaitForSocketInput() const {
  pollfd input{.fd = socket_.get(), .events = POLLIN};
  poll(&input, 1, -1);
}

}  // namespace sidewinder::vhost_user
