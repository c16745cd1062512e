#include "store/metadata_format.h"

#include <algorithm>

#include "base/status_macros.h"
#include "fmt/core.h"
#include "store/poison.h"

namespace sidewinder {
namespace {

constexpr char kForeignHeaderMessage[] =
    "the superblock is overwritten with foreign data, so the disk is not written; if nothing else uses it, "
    "copy the 512 bytes at offset=32768 to offset=0 and restart the server";
static_assert(kSuperblockCopyOffset == 32768);

bool IsAllZero(const Buffer& bytes) {
  return bytes.data()[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

bool HasIntactSuperblock(const Buffer& bytes) {
  pb::Superblock message;
  return DecodeMessage(bytes, 0, message);
}

// Another format may have replaced the superblock and spared the copy. `prefix` is all that precedes `copy`.
bool MayBeForeignHeader(const Buffer& prefix, const Buffer& copy) {
  const Buffer sector = prefix.Slice(0, kSectorSize);
  if (IsAllZero(prefix) || Poison(/*checksum_seed=*/0).IsUnreadable(sector.span())) return false;
  const auto header = LoadValue<MessageHeader>(sector.span(), 0);
  if (header.magic == kStoreMagic && header.format_version <= kStoreFormatVersion) return false;
  const size_t size = sizeof(MessageHeader) + LoadValue<MessageHeader>(copy.span(), 0).message_size;
  size_t equal_count = 0;
  for (size_t index = 0; index < size; ++index) equal_count += sector.data()[index] == copy.data()[index];
  return equal_count <= size / 2;
}

absl::Status CheckFormatVersion(const Buffer& header_area) {
  const auto header = LoadValue<MessageHeader>(header_area.span(), 0);
  if (header.magic != kStoreMagic) {
    if (IsAllZero(header_area)) return absl::NotFoundError("the disk is blank");
    return absl::FailedPreconditionError(
        "the disk holds foreign data; to discard that data, write zeroes to the whole disk");
  }
  if (header.format_version == 0 || header.format_version > kStoreFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the disk has format_version={}, but this release supports only versions 1 to {}",
                    header.format_version, kStoreFormatVersion));
  }
  return absl::OkStatus();
}

}  // namespace

Buffer EncodeMessage(const google::protobuf::MessageLite& message, uint64_t seed) {
  const MessageHeader header{.message_size = static_cast<uint32_t>(message.ByteSizeLong())};
  const size_t size = sizeof(header) + header.message_size;
  Buffer bytes = Buffer::AllocateZeroed(AlignUp(size, kBlockSize));
  StoreValue(bytes.span(), 0, header);
  message.SerializeWithCachedSizesToArray(bytes.data() + sizeof(header));
  StoreChecksum(bytes.span().first(size), seed);
  return bytes;
}

bool DecodeMessage(const Buffer& bytes, uint64_t seed, google::protobuf::MessageLite& message) {
  const auto header = LoadValue<MessageHeader>(bytes.span(), 0);
  const size_t size = sizeof(header) + header.message_size;
  return size <= bytes.size() && HasValidChecksum(bytes.span().first(size), seed) &&
         message.ParseFromArray(bytes.data() + sizeof(header), static_cast<int>(header.message_size));
}

absl::StatusOr<Buffer> EncodeSuperblock(const Superblock& superblock) {
  pb::Superblock message;
  message.set_incompatible_features(kStoreFeatures);
  message.set_disk_id(superblock.identity.disk_id);
  message.set_server(superblock.identity.server);
  message.set_bandwidth_bytes_per_second(superblock.identity.bandwidth_bytes_per_second);
  message.set_cluster_id(superblock.identity.cluster_id);
  message.set_checksum_seed(superblock.checksum_seed);
  pb::StoreGeometry& geometry = *message.mutable_geometry();
  geometry.set_extent_size(superblock.layout.extent_size);
  geometry.set_extent_count(superblock.layout.extent_count);
  geometry.set_segment_size(superblock.layout.segment_size);
  geometry.set_segment_count(superblock.layout.segment_count);
  geometry.set_max_replica_count(superblock.layout.max_replica_count);
  if (sizeof(MessageHeader) + message.ByteSizeLong() > kSectorSize) {
    return absl::InvalidArgumentError(
        fmt::format("a server name of {} bytes does not fit in the superblock", message.server().size()));
  }
  return EncodeMessage(message, 0);
}

absl::StatusOr<Superblock> DecodeSuperblock(const Buffer& header_area, uint64_t disk_size,
                                            bool accepts_foreign_header) {
  const Buffer sector = header_area.Slice(0, kSectorSize);
  const Buffer copy = header_area.Slice(kSuperblockCopyOffset, kSectorSize);
  const bool needs_copy = !HasIntactSuperblock(sector) && HasIntactSuperblock(copy);
  if (needs_copy && !accepts_foreign_header &&
      MayBeForeignHeader(header_area.Slice(0, kSuperblockCopyOffset), copy))
    return absl::FailedPreconditionError(kForeignHeaderMessage);
  const Buffer& bytes = needs_copy ? copy : header_area;
  SW_RETURN_IF_ERROR(CheckFormatVersion(bytes));
  pb::Superblock message;
  if (!DecodeMessage(bytes, 0, message)) return absl::DataLossError("the superblock is corrupt");
  if ((message.incompatible_features() & ~kStoreFeatures) != 0) {
    return absl::FailedPreconditionError(
        fmt::format("the disk has incompatible_features={:#x}, which this release does not support",
                    message.incompatible_features()));
  }
  const pb::StoreGeometry& geometry = message.geometry();
  const StoreLayout layout{geometry.extent_size(), geometry.extent_count(), geometry.segment_size(),
                           geometry.segment_count(), geometry.max_replica_count()};
  SW_RETURN_IF_ERROR(ValidateLayout(layout, disk_size));
  return Superblock{
      {message.disk_id(), message.server(), message.bandwidth_bytes_per_second(), message.cluster_id()},
      message.checksum_seed(),
      layout,
      LoadValue<MessageHeader>(bytes.span(), 0).format_version == kStoreFormatVersion &&
          message.incompatible_features() == kStoreFeatures,
      std::ranges::equal(sector.span(), copy.span())};
}

bool IsForeignHeaderError(const absl::Status& error) {
  return error == absl::FailedPreconditionError(kForeignHeaderMessage);
}

pb::Checkpoint::Mount EncodeMount(WriteMark mark) {
  pb::Checkpoint::Mount mount;
  mount.set_mount_id(mark.mount_id);
  mount.set_mark_sequence(mark.sequence);
  mount.set_mark_holes(EncodeHoleBitmap(mark.holes));
  return mount;
}

WriteMark DecodeMount(const pb::Checkpoint::Mount& mount) {
  return {mount.mount_id(), mount.mark_sequence(), DecodeHoleBitmap(mount.mark_holes())};
}

Buffer EncodeCheckpoint(const Superblock& superblock, const pb::Checkpoint& checkpoint) {
  Buffer bytes = EncodeMessage(checkpoint,
                               superblock.checksum_seed + GetCheckpointOffset(superblock.layout, checkpoint));
  SW_CHECK(bytes.size() <= superblock.layout.GetCheckpointSlotSize());
  return bytes;
}

uint64_t GetCheckpointOffset(const StoreLayout& layout, const pb::Checkpoint& checkpoint) {
  return layout.GetCheckpointOffset(checkpoint.checkpoint_number() % 2);
}

uint64_t GetMessageReadSize(const Buffer& first_block, uint64_t slot_size) {
  const auto header = LoadValue<MessageHeader>(first_block.span(), 0);
  if (header.magic != kStoreMagic) return kBlockSize;
  return std::min(AlignUp(sizeof(header) + header.message_size, kBlockSize), slot_size);
}

std::optional<pb::Checkpoint> DecodeCheckpoint(const Superblock& superblock, uint64_t slot,
                                               const Buffer& bytes) {
  const uint64_t seed = superblock.checksum_seed + superblock.layout.GetCheckpointOffset(slot);
  pb::Checkpoint checkpoint;
  if (!DecodeMessage(bytes, seed, checkpoint) || checkpoint.checkpoint_number() % 2 != slot)
    return std::nullopt;
  return checkpoint;
}

}  // namespace sidewinder
