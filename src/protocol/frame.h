#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/buffer.h"
#include "base/time.h"
#include "base/types.h"
#include "base/write_mark.h"

namespace sidewinder {

inline constexpr uint32_t kFrameMagic = 0x52445753;  // "SWDR"
inline constexpr uint32_t kProtocolVersion = 1;

inline constexpr uint64_t kMaxDataLength = 256 * kKiB;  // kRead, kWrite and kHash.
// A store allocates whole units, so a repair may cover the padding up to this alignment after a volume's end.
inline constexpr uint64_t kVolumeEndAlignment = kMiB;
inline constexpr uint64_t kMaxZeroLength = kGiB;
inline constexpr uint64_t kMaxWriteBackLength = 64 * kKiB;
inline constexpr uint64_t kMaxReplyPayloadSize = 64 * kMiB;  // Fits the range list of the largest volume.
inline constexpr size_t kBlockHashSize = 16;
inline constexpr uint64_t kChangeListLength = kGiB;  // See FrameType::kGetChanges.

// A host has two connections per replica. The stream connection starts with kOpen and carries data. The
// control connection carries only kStoreRecord to kWatchReadLatency, which thus never queue behind data.
// Each request gets one reply with the same type and request_id, in any order unless stated here.
enum class FrameType : uint8_t {
  // OpenRequest -> OpenReply. Durably raises the fence and ends older streams: their queued requests are
  // dropped and their connections closed. Answers once their disk operations have finished.
  kOpen = 1,
  // offset, length -> data. In a background read, a non-zero `sequence` announces a write-back of that many
  // bytes at `offset`: a read and a write that must not wait for the background limit, and so pay in advance.
  kRead = 2,
  // offset, length, sequence, data -> mark. Durable when acknowledged. Overlapping writes of a stream,
  // background or not, are applied and answered in the order sent.
  kWrite = 3,
  // As kWrite, without a payload.
  kWriteZeroes = 4,
  // offset, length (multiples of kBlockSize), sequence (the hash seed) -> XXH3-128 of each block.
  kHash = 5,
  // offset, length -> RangeList of the parts that may hold non-zero data.
  kGetAllocation = 6,
  // ClearIntentRequest -> mark. The marks are durable before any region is cleared.
  kClearIntent = 7,
  // AcquireResyncRequest -> nothing. Answered when the disk admits this replica as a resync target. The
  // admission lasts until kReleaseResync or the end of the stream. A repeated request ends it too, and waits
  // for another one, if the disk is resyncing a volume with a lower copy_count.
  kAcquireResync = 8,
  // Also withdraws a waiting kAcquireResync, which is then answered first.
  kReleaseResync = 9,
  // StoreRecordRequest -> mark. Refused with kFenced unless the request names the replica's current stream.
  kStoreRecord = 10,
  // ProgressRequest -> ProgressReply. Answered at once, without an open. Makes the server probe an idle disk.
  kGetProgress = 11,
  // ReadLatency -> ReadLatency. Answered once the disk's value differs from the request's, without an open.
  // At most one per connection is outstanding.
  kWatchReadLatency = 12,
  // length, data -> nothing. Costs the link, the server and the device what a kWrite does, and stores
  // nothing.
  // Fails with kIoError if it would wait for the device.
  kProbeWrite = 13,
  // sequence, SnapshotDescription -> mark. Makes the replica's contents a sealed snapshot. It is ordered like
  // a
  // kWrite of the whole replica. This and the next two types require OpenReply.snapshots, and fail with
  // kIoError or kNoSpace, so that the stream continues.
  kSeal = 14,
  // SetSnapshotRequest -> SnapshotList and mark. Durable when acknowledged. No other request waits for it.
  kSetSnapshot = 15,
  // GetChangesRequest -> GetChangesReply.
  kGetChanges = 16,
};

enum class FrameStatus : uint8_t {
  kOk = 0,
  kIoError = 1,
  kNoSpace = 2,
  // The replica has a higher fence, an equal fence of another session, or a later stream of this session.
  kFenced = 3,
  kNotFound = 4,     // The server has no such disk or replica.
  kUnavailable = 5,  // The disk may exist but is not mounted yet.
  kInvalidRequest = 6,
  kUnsupportedVersion = 7,
  kAccessDenied = 8,  // The connection has presented no grant that covers the request.
  kDamaged = 9,       // To kRead or kHash. The payload is the RangeList of the damaged sectors.
};

// Resync, rebuild, reconciliation or scrub traffic: the server meters it. Valid on kRead to kHash.
inline constexpr uint8_t kBackgroundFlag = 1;
inline constexpr uint8_t kReplyFlag = 2;
// On a kNoSpace or kIoError reply: the write has had no effect and will have none, or the read overlaps a
// write that failed and may still take effect.
inline constexpr uint8_t kRefusalFlag = 4;
// A background kRead or kHash then reads the confirmed snapshot whose id is `sequence`, and a background
// kWrite or kWriteZeroes writes a filling one, in no order with other writes. With kChecksumFlag too, a
// kWrite replaces only the damaged sectors of a confirmed snapshot.
inline constexpr uint8_t kSnapshotFlag = 8;
// A kWriteZeroes of at most kMaxDataLength then makes its range read
// as damaged. A kHash then adds checksums to the unprotected data in its range, and has an empty reply. A
// kRead that was refused without this flag then includes the failed writes.
inline constexpr uint8_t kChecksumFlag = 128;

// A server whose thread keeps running late says so in each reply, since its reports are late too.
inline constexpr Duration kServerLagUnit = 20ms;

// The wire layout, little-endian. `payload_size` bytes follow. An error reply other than kFenced to a kOpen
// may carry a text message as its payload.
struct FrameHeader {
  uint32_t magic = kFrameMagic;
  FrameType type{};
  FrameStatus status = FrameStatus::kOk;
  uint8_t flags = 0;
  uint8_t server_lag = 0;  // In a reply, in units of kServerLagUnit.
  uint32_t payload_size = 0;
  uint32_t request_id = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t sequence = 0;  // A reply may have a TimeAccount here.
  WriteMark mark;

  ByteRange range() const { return {offset, length}; }
  bool IsBackground() const { return (flags & kBackgroundFlag) != 0; }
  bool IsReply() const { return (flags & kReplyFlag) != 0; }
  bool IsUnreadableWrite() const { return type == FrameType::kWriteZeroes && (flags & kChecksumFlag) != 0; }
  bool IncludesFailedWrites() const { return type == FrameType::kRead && (flags & kChecksumFlag) != 0; }
  bool IsProtection() const { return type == FrameType::kHash && (flags & kChecksumFlag) != 0; }
  bool IsWrite() const { return type == FrameType::kWrite || type == FrameType::kWriteZeroes; }
  bool IsSnapshotAccess() const { return (flags & kSnapshotFlag) != 0; }
  bool IsSnapshotRepair() const { return type == FrameType::kWrite && (flags & kChecksumFlag) != 0; }
  bool ChangesHead() const { return type == FrameType::kSeal || (IsWrite() && !IsSnapshotAccess()); }
  // True if the two requests must take effect in the order in which they were sent.
  bool IsOrderedWith(const FrameHeader& other) const {
    return ChangesHead() && other.ChangesHead() &&
           (type == FrameType::kSeal || other.type == FrameType::kSeal || range().Overlaps(other.range()));
  }
  // See FrameType::kRead. Empty for other requests.
  ByteRange GetWriteBackRange() const {
    const bool may_announce = type == FrameType::kRead && IsBackground() && !IsSnapshotAccess();
    return {offset, may_announce ? std::min(sequence, kMaxWriteBackLength) : 0};
  }
};
static_assert(sizeof(FrameHeader) == 88 && std::endian::native == std::endian::little);

struct Frame {
  FrameHeader header;
  Buffer payload;
  // Of a background read's reply that a host has waited for: from its header to its last byte.
  Duration receive_duration{};
  bool has_waited_for_bytes = false;  // The receiver emptied its socket while the payload was incomplete.
};

// Checks everything that does not depend on state: magic, enumerators, alignment and size limits.
absl::Status ValidateFrameHeader(const FrameHeader& header);

// Maps a reply to the status that a BlockDevice reports.
absl::Status GetReplyStatus(const Frame& reply);

}  // namespace sidewinder
