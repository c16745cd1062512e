#include "tests/simulation/world/workload.h"

#include "protocol/frame.h"
#include "tests/simulation/world/simulated_attachment.h"

namespace sidewinder {
namespace {

using Kind = GuestRequest::Kind;

// Each write on a standby starts a handover.
constexpr double kStandbyWriteFraction = 0.03;
constexpr double kAllocationQueryFraction = 0.03;

}  // namespace

Workload::Workload(Scheduler& scheduler, Guest& guest, const WorkloadConfig& config)
    : loop_(scheduler), random_(scheduler.random()), guest_(guest), config_(config) {
  SubmitBatch();
}

void Workload::SubmitBatch() {
  const auto& attachments = guest_.attachments();
  for (uint64_t count = random_.DrawInteger(1, config_.max_batch_size); count > 0; --count) {
    if (attachments.empty() || guest_.GetOutstandingCount() >= config_.max_outstanding_count) break;
    SubmitRequest(*attachments[random_.DrawIndex(attachments.size())]);
  }
  const auto interval = config_.mean_interval * -std::log(1 - random_.DrawFraction());
  timer_.Start(std::chrono::duration_cast<Duration>(interval), [this] { SubmitBatch(); });
}

void Workload::SubmitRequest(SimulatedAttachment& attachment) {
  Kind kind = random_.DrawBool(kAllocationQueryFraction) ? Kind::kGetAllocation : Kind::kRead;
  if (random_.DrawBool(attachment.IsStandby() ? kStandbyWriteFraction : config_.write_fraction))
    kind = random_.DrawBool(config_.zeroes_fraction) ? Kind::kWriteZeroes : Kind::kWrite;
  guest_.SubmitRequest(attachment, kind,
                       DrawRange(attachment.device().GetSize(), kind == Kind::kWriteZeroes));
}

ByteRange Workload::DrawRange(uint64_t volume_size, bool is_zeroing) {
  // Each hot range straddles a boundary of extents or intent regions.
  while (std::ssize(hot_offsets_) < config_.hot_range_count) {
    const uint64_t alignment = random_.DrawElement({256 * kKiB, 64 * kMiB});
    const uint64_t boundary = AlignUp(random_.DrawIndex(volume_size), alignment);
    hot_offsets_.push_back(boundary - std::min(boundary, config_.hot_range_size / 2));
  }
  uint64_t max_length = random_.DrawElement({4 * kKiB, 8 * kKiB, 32 * kKiB});
  if (random_.DrawBool(config_.large_fraction)) max_length = 2 * kMaxDataLength;
  if (is_zeroing && random_.DrawBool(0.1)) max_length = random_.DrawElement({kMiB, 3 * kMaxZeroLength});
  const uint64_t alignment = random_.DrawBool(config_.unaligned_fraction) ? kSectorSize : kBlockSize;
  const uint64_t length = std::min(AlignUp(random_.DrawInteger(1, max_length), alignment), volume_size);
  uint64_t offset = hot_offsets_[random_.DrawIndex(hot_offsets_.size())];
  offset += random_.DrawIndex(config_.hot_range_size);
  if (config_.cold_fraction > 0 && random_.DrawBool(config_.cold_fraction))
    offset = random_.DrawIndex(volume_size);
  offset -= std::min(offset, length / 2);
  return {std::min(AlignDown(offset, alignment), volume_size - length), length};
}

}  // namespace sidewinder
