#include "frontend/vhost_user/virtio_block_device.h"

#include <fmt/format.h>

#include "base/status_macros.h"

namespace sidewinder::vhost_user {
namespace {

// With its header and status, a request fits in QEMU's default queue of 128 descriptors.
constexpr uint32_t kMaxSegmentCount = 126;
constexpr uint32_t kMaxSegmentSize = 256 * kKiB;
static_assert(uint64_t{kMaxSegmentCount} * kMaxSegmentSize <= BlockDevice::kMaxTransferSize);
constexpr uint64_t kMaxAcceptedTransferSize = 2 * kGiB;
constexpr uint64_t kMaxZeroingLength = kGiB;
// libblkio ignores the advertised length.
constexpr uint64_t kMaxAcceptedZeroingLength = 4 * kGiB;

template <typename Value>
absl::StatusOr<Value> TakeValue(GuestBuffer& input) {
  if (input.size() < sizeof(Value)) return absl::InvalidArgumentError("the request is too short");
  Value value;
  input.CopyTo({reinterpret_cast<uint8_t*>(&value), sizeof(value)});
  return value;
}

}  // namespace

VirtioBlockDevice::VirtioBlockDevice(EventLoop& loop, BlockDevice& device, std::string serial,
                                     Task resume_callback)
    : loop_(loop),
      device_(device),
      serial_(Buffer::AllocateZeroed(VIRTIO_BLK_ID_BYTES)),
      resume_callback_(std::move(resume_callback)) {
  serial.copy(reinterpret_cast<char*>(serial_.data()), serial_.size());
}

absl::Status VirtioBlockDevice::CheckQueueIndex(uint32_t queue_index) {
  if (queue_index < kMaxQueueCount) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("queue_index={} is not less than {}", queue_index, kMaxQueueCount));
}

virtio_blk_config VirtioBlockDevice::GetConfig() const {
  constexpr uint32_t kSectorsPerBlock = kBlockSize / kSectorSize;
  return {.capacity = device_.GetSize() / kSectorSize,
          .size_max = kMaxSegmentSize,
          .seg_max = kMaxSegmentCount,
          .blk_size = kSectorSize,
          .physical_block_exp = std::countr_zero(kSectorsPerBlock),
          .min_io_size = kSectorsPerBlock,
          .num_queues = kMaxQueueCount,
          .max_discard_sectors = kMaxZeroingLength / kSectorSize,
          .max_discard_seg = 1,
          .discard_sector_alignment = kSectorsPerBlock,
          .max_write_zeroes_sectors = kMaxZeroingLength / kSectorSize,
          .max_write_zeroes_seg = 1,
          .write_zeroes_may_unmap = 1};
}

bool VirtioBlockDevice::CanStartRequest() {
  // One request may exceed the byte limit.
  const bool can_start = request_count_ < BlockDevice::kMaxClientRequestCount &&
                         byte_count_ < BlockDevice::kMaxClientByteCount &&
                         (request_count_ == 0 || !device_.IsBacklogged());
  has_refused_request_ |= !can_start;
  return can_start;
}

absl::StatusOr<VirtioBlockDevice::Command> VirtioBlockDevice::ValidateRange(uint32_t type, uint64_t sector,
                                                                            uint64_t length,
                                                                            uint64_t max_length) const {
  const bool is_inside = ByteRange{sector, length / kSectorSize}.FitsIn(device_.GetSize() / kSectorSize);
  if (!is_inside || length % kSectorSize != 0 || length > max_length)
    return absl::InvalidArgumentError(fmt::format("invalid range: sector={} length={}", sector, length));
  // An empty request has as little to do as a flush.
  return Command{length == 0 ? VIRTIO_BLK_T_FLUSH : type, {sector * kSectorSize, length}};
}

absl::StatusOr<VirtioBlockDevice::Command> VirtioBlockDevice::SelectPart(uint32_t type, uint64_t sector,
                                                                         uint64_t length,
                                                                         uint64_t part_index) const {
  SW_ASSIGN_OR_RETURN(Command command, ValidateRange(type, sector, length, kMaxAcceptedTransferSize));
  const uint64_t offset = part_index * BlockDevice::kMaxTransferSize;
  if (offset > 0 && offset >= length) return absl::InvalidArgumentError("the guest has changed the request");
  command.range = {command.range.offset + offset, std::min(length - offset, BlockDevice::kMaxTransferSize)};
  command.has_next_part = offset + command.range.length < length;
  return command;
}

absl::StatusOr<VirtioBlockDevice::Command> VirtioBlockDevice::ParseCommand(GuestBuffer& input,
                                                                           uint64_t output_size,
                                                                           uint64_t part_index) const {
  SW_ASSIGN_OR_RETURN(const auto header, TakeValue<virtio_blk_outhdr>(input));
  if (part_index > 0 && header.type != VIRTIO_BLK_T_IN && header.type != VIRTIO_BLK_T_OUT)
    return absl::InvalidArgumentError("the guest has changed the request");
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      return SelectPart(header.type, header.sector, output_size, part_index);
    case VIRTIO_BLK_T_OUT:
      return SelectPart(header.type, header.sector, input.size(), part_index);
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES: {
      SW_ASSIGN_OR_RETURN(const auto segment, TakeValue<virtio_blk_discard_write_zeroes>(input));
      const uint32_t valid_flags =
          header.type == VIRTIO_BLK_T_DISCARD ? 0 : VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP;
      if (input.size() > 0 || (segment.flags & ~valid_flags) != 0) break;
      return ValidateRange(VIRTIO_BLK_T_WRITE_ZEROES, segment.sector, segment.num_sectors * kSectorSize,
                           kMaxAcceptedZeroingLength);
    }
    case VIRTIO_BLK_T_FLUSH:
      return Command{header.type};
    case VIRTIO_BLK_T_GET_ID:
      return Command{header.type, {0, std::min(output_size, serial_.size())}};
  }
  return absl::UnimplementedError(fmt::format("unsupported request of type={}", header.type));
}

void VirtioBlockDevice::StartRequest(const GuestMemory& memory, GuestBuffer& input, uint64_t output_size,
                                     uint64_t part_index, PartCallback callback) {
  const uint64_t byte_count = std::min(input.size() + output_size, BlockDevice::kMaxTransferSize);
  const absl::StatusOr<Command> command = ParseCommand(input, output_size, part_index);
  ++request_count_;
  byte_count_ += byte_count;
  auto finish =
      scope_.Bind([this, byte_count, has_next_part = command.ok() && command->has_next_part,
                   callback = std::move(callback)](const absl::StatusOr<BufferList>& result) mutable {
        ReleaseRequest(byte_count);
        callback(result, has_next_part && result.ok());
      });
  const auto post_result = [&](const absl::StatusOr<BufferList>& result) {
    loop_.Post(std::bind_front(std::move(finish), result));
  };
  const auto create_status_callback = [&] {
    return [finish = std::move(finish)](const absl::Status& status) mutable {
      status.ok() ? finish(BufferList()) : finish(status);
    };
  };

  if (!command.ok()) return post_result(command.status());
  const ByteRange range = command->range;
  // The only copy: every replica gets these bytes even if the guest changes its pages.
  Buffer data = Buffer::Allocate(command->type == VIRTIO_BLK_T_OUT ? range.length : 0);
  for (uint64_t size = data.empty() ? 0 : part_index * BlockDevice::kMaxTransferSize; size > 0;)
    size -= input.TakeFront(size).bytes.size();
  input.CopyTo(data.span());
  if (memory.HasFaulted()) return post_result(absl::DataLossError("guest memory is inaccessible"));
  device_.SelectClient(this);
  switch (command->type) {
    case VIRTIO_BLK_T_IN:
      return device_.Read(range, std::move(finish));
    case VIRTIO_BLK_T_OUT:
      return device_.Write(range.offset, std::move(data), create_status_callback());
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return device_.WriteZeroes(range, create_status_callback());
    case VIRTIO_BLK_T_GET_ID:
      return post_result(BufferList{serial_.Slice(0, range.length)});
    default:
      return post_result(BufferList());
  }
}

void VirtioBlockDevice::ReleaseRequest(uint64_t byte_count) {
  --request_count_;
  byte_count_ -= byte_count;
  if (std::exchange(has_refused_request_, false)) loop_.Post(scope_.Bind([this] { resume_callback_(); }));
}

}  // namespace sidewinder::vhost_user
