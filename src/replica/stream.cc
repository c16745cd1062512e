#include "replica/stream.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Selects vector instructions at run time.
#endif

#include <cstring>

#include "base/damage.h"
#include "protocol/messages.h"
#include "replica/store_operation.h"

namespace sidewinder {
namespace {

// Between two polls. A resync below this that has no request waiting is limited by something else.
constexpr uint64_t kMinActiveResyncBytes = 256 * kKiB;

static_assert(sizeof(XXH128_hash_t) == kBlockHashSize);

Buffer HashBlocks(const Buffer& data, uint64_t seed) {
  const size_t block_count = data.size() / kBlockSize;
  Buffer hashes = Buffer::Allocate(block_count * kBlockHashSize);
  for (size_t index = 0; index < block_count; ++index) {
    const XXH128_hash_t hash = XXH3_128bits_withSeed(data.data() + index * kBlockSize, kBlockSize, seed);
    std::memcpy(hashes.data() + index * kBlockHashSize, &hash, kBlockHashSize);
  }
  return hashes;
}

void CountRequest(MountedDisk& disk, const FrameHeader& request, bool is_write_back) {
  const uint64_t byte_count = request.type == FrameType::kWriteZeroes ? 0 : request.length;
  disk.reporter.RecordRequest(byte_count, request.IsWrite());
  if (request.IsBackground() || is_write_back) {
    disk.background_byte_count += byte_count;
  } else {
    disk.guest_byte_count += byte_count;
    ++disk.guest_request_count;
  }
}

}  // namespace

Stream::Stream(MountedDisk& disk, LocalReplica& replica, ReadOnlyRange read_only_range,
               ReplyHandler reply_handler)
    : disk_(disk),
      replica_(replica),
      read_only_range_(std::move(read_only_range)),
      reply_handler_(std::move(reply_handler)),
      key_(disk.scheduler.AddStream(std::bind_front(&Stream::StartDiskRequest, this))) {
  disk.stream_keys[replica.id()] = key_;
}

Stream::~Stream() {
  *self_ = nullptr;
  disk_.admission.RemoveCandidate(replica_.id());
  disk_.stream_keys.erase(replica_.id());
  disk_.scheduler.RemoveStream(key_);
  replica_.traffic().SetOutstandingCount(0, disk_.loop.GetTime());
  replica_.CloseStream();
}

void Stream::SubmitDiskRequest(Frame request) {
  if (const uint64_t length = read_only_range_.GetIgnoredLength(request.header);
      length > 0 && length == request.header.length)
    return reply_handler_(request.header, Buffer());
  replica_.traffic().StartRequest(request.header, disk_.loop.GetTime());
  if (request.header.IsBackground()) ++unanswered_background_count_;
  disk_.scheduler.SubmitRequest(key_, std::move(request));
}

bool Stream::TrackWriteBack(const FrameHeader& request) {
  constexpr size_t kMaxAnnouncedRangeCount = 32;
  if (const ByteRange range = request.GetWriteBackRange(); range.length > 0) {
    if (write_back_ranges_.size() == kMaxAnnouncedRangeCount)
      write_back_ranges_.erase(write_back_ranges_.begin());
    write_back_ranges_.push_back(range);
    return false;
  }
  const auto match = std::ranges::find_if(write_back_ranges_, [&](ByteRange range) {
    return range.offset <= request.offset && request.range().end() <= range.end();
  });
  if (match == write_back_ranges_.end()) return false;
  if (request.IsWrite() && request.range().end() == match->end()) write_back_ranges_.erase(match);
  return true;
}

void Stream::StartDiskRequest(Frame request, const FairQueue::StartedRequest& started) {
  const bool is_write_back = !request.header.IsSnapshotAccess() && TrackWriteBack(request.header);
  auto finish = [&disk = disk_, self = self_, header = request.header, started, is_write_back,
                 replica_id = replica_.id()](absl::StatusOr<Buffer> data) {
    disk.damage.RecordResult(replica_id, header, data.status());
    if (data.ok()) CountRequest(disk, header, is_write_back);
    FrameHeader reply = header;
    SetTimeAccount(reply, disk.scheduler.GetTimeAccount(started));
    if (Stream* stream = *self) stream->AnswerDiskRequest(reply, std::move(data));
    disk.scheduler.FinishRequest(started);
  };
  if (const uint64_t length = read_only_range_.GetIgnoredLength(request.header); length > 0) {
    request.header.offset += length;
    request.header.length -= length;
    if (!request.payload.empty()) request.payload = request.payload.Slice(length, request.header.length);
  }
  disk_.damage.RecordRequest(replica_.id(), request.header);
  StartStoreOperation(*disk_.store, replica_, std::move(request), std::move(finish));
}

void Stream::AnswerDiskRequest(const FrameHeader& request, absl::StatusOr<Buffer> data) {
  replica_.traffic().FinishRequest(request, disk_.loop.GetTime());
  if (request.IsBackground()) {
    --unanswered_background_count_;
    recent_background_bytes_ += request.length;
  }
  if (!data.ok() && !GetDamagedRanges(data.status()).empty())
    read_only_range_.RecordDamagedRead(request.range());
  if (data.ok() && request.type == FrameType::kHash && !request.IsProtection())
    data = HashBlocks(*data, request.sequence);
  reply_handler_(request, std::move(data));
}

void Stream::AcquireResync(const FrameHeader& request, const pb::AcquireResyncRequest& message) {
  const uint32_t copy_count = std::max(message.copy_count(), 1U);
  if (is_resync_admitted_) is_resync_admitted_ = disk_.admission.RenewAdmission(replica_.id(), copy_count);
  acquire_requests_.push_back(request);
  if (is_resync_admitted_) return AnswerAcquireRequests();
  if (acquire_requests_.size() > 1) return;
  const auto admit = [this] {
    is_resync_admitted_ = true;
    recent_background_bytes_ = 0;
    AnswerAcquireRequests();
  };
  disk_.admission.AddCandidate({replica_.id(), message.remaining_bytes(), copy_count,
                                message.was_ejected_as_slow(), admit,
                                [this] { return PollResyncActivity(); }});
}

void Stream::ReleaseResync() {
  AnswerAcquireRequests();
  is_resync_admitted_ = false;
  disk_.admission.RemoveCandidate(replica_.id());
}

void Stream::AnswerAcquireRequests() {
  pb::AcquireResyncReply reply;
  reply.set_background_fraction(disk_.group.GetBackgroundFraction());
  for (const FrameHeader& request : std::exchange(acquire_requests_, {}))
    reply_handler_(request, SerializeMessage(reply));
}

bool Stream::PollResyncActivity() {
  return std::exchange(recent_background_bytes_, 0) >= kMinActiveResyncBytes ||
         unanswered_background_count_ > 0;
}

}  // namespace sidewinder
