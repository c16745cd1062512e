#pragma once

#include <optional>

#include "base/buffer.h"
#include "proto/store.pb.h"
#include "store/layout.h"
#include "store/store.h"

// The encoding of the superblock and of checkpoints.
namespace sidewinder {

inline constexpr uint64_t kStoreMagic = 0x52444e5745444953;  // "SIDEWNDR"
inline constexpr uint32_t kStoreFormatVersion = 5;
inline constexpr uint64_t kStoreFeatures = 0b1011;  // See pb::Superblock::incompatible_features.

// Precedes a serialized message. The checksum covers the rest of the header and the message.
struct MessageHeader {
  uint64_t checksum = 0;
  uint64_t magic = kStoreMagic;
  uint32_t format_version = kStoreFormatVersion;
  uint32_t message_size = 0;
};
static_assert(sizeof(MessageHeader) == 24);

struct Superblock {
  StoreIdentity identity;
  uint64_t checksum_seed = 0;
  StoreLayout layout;
  bool is_current = true;      // As decoded. Encoding always gives the current version and features.
  bool has_equal_copy = true;  // As decoded.
};

// The result is padded to whole blocks.
Buffer EncodeMessage(const google::protobuf::MessageLite& message, uint64_t seed);
bool DecodeMessage(const Buffer& bytes, uint64_t seed, google::protobuf::MessageLite& message);

// Fails if the superblock exceeds one sector, which is what makes its write atomic.
absl::StatusOr<Buffer> EncodeSuperblock(const Superblock& superblock);
// `header_area` is the start of the disk. Takes the copy if the superblock is damaged. Fails as MountStore
// does.
absl::StatusOr<Superblock> DecodeSuperblock(const Buffer& header_area, uint64_t disk_size,
                                            bool accepts_foreign_header = false);
// True if only `accepts_foreign_header` was missing: the copy is intact, but another format may own the disk.
bool IsForeignHeaderError(const absl::Status& error);

pb::Checkpoint::Mount EncodeMount(WriteMark mark);
WriteMark DecodeMount(const pb::Checkpoint::Mount& mount);

Buffer EncodeCheckpoint(const Superblock& superblock, const pb::Checkpoint& checkpoint);
uint64_t GetCheckpointOffset(const StoreLayout& layout, const pb::Checkpoint& checkpoint);
// How much of a slot to read, given its first block.
uint64_t GetMessageReadSize(const Buffer& first_block, uint64_t slot_size);
inline uint64_t GetCheckpointReadSize(const StoreLayout& layout, const Buffer& first_block) {
  return GetMessageReadSize(first_block, layout.GetCheckpointSlotSize());
}
// Returns nothing for a torn or unused slot.
std::optional<pb::Checkpoint> DecodeCheckpoint(const Superblock& superblock, uint64_t slot,
                                               const Buffer& bytes);

}  // namespace sidewinder
