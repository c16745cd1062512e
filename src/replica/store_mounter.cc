#include "replica/store_mounter.h"

#include <algorithm>

#include "replica/replica_config.h"

namespace sidewinder {
namespace {

// The measurement takes the fastest of a few rounds of parallel durable writes. They hold zeroes, so the disk
// is still blank after a crash.
constexpr int kRoundCount = 3;
constexpr uint64_t kWriteSize = kMiB;

}  // namespace

StoreMounter::StoreMounter(EventLoop& loop, Disk& disk, std::string server, uint64_t bandwidth,
                           ResultCallback<std::unique_ptr<Store>> callback)
    : loop_(loop),
      disk_(disk),
      server_(std::move(server)),
      bandwidth_(bandwidth),
      callback_(std::move(callback)) {
  MountStore(loop_, disk_, server_, [this](absl::StatusOr<std::unique_ptr<Store>> store) {
    absl::IsNotFound(store.status()) ? HandleBlankDisk() : callback_(std::move(store));
  });
}

void StoreMounter::HandleBlankDisk() {
  // FormatStore gives the error for a disk that is too small.
  bandwidth_ != 0 || disk_.GetSize() < kRoundSize ? FormatAndMount() : WriteMeasurementRound();
}

void StoreMounter::WriteMeasurementRound() {
  const Buffer zeroes = Buffer::AllocateZeroed(kWriteSize);
  round_start_time_ = loop_.GetTime();
  for (uint64_t offset = 0; offset < kRoundSize; offset += kWriteSize) {
    ++outstanding_write_count_;
    disk_.Write(offset, {zeroes}, Durability::kDurable, TrafficClass::kMetadata,
                [this](const absl::Status& status) {
                  measurement_status_.Update(status);
                  if (--outstanding_write_count_ == 0) FinishMeasurementRound();
                });
  }
}

void StoreMounter::FinishMeasurementRound() {
  if (!measurement_status_.ok()) return callback_(measurement_status_);
  const Duration elapsed = std::max<Duration>(loop_.GetTime() - round_start_time_, 1ms);
  bandwidth_ = std::max<uint64_t>(bandwidth_, kRoundSize / ToSeconds(elapsed));
  if (++finished_round_count_ < kRoundCount) return WriteMeasurementRound();
  bandwidth_ = std::max(bandwidth_, kMinBandwidth);
  disk_.WriteZeroes({0, kRoundSize}, TrafficClass::kMetadata, [this](const absl::Status& status) {
    status.ok() ? FormatAndMount() : callback_(status);
  });
}

void StoreMounter::FormatAndMount() {
  const DiskId disk_id = std::max<DiskId>(loop_.GenerateRandom(), 1);
  FormatStore(loop_, disk_, {disk_id, server_, bandwidth_}, [this](const absl::Status& status) {
    status.ok() ? MountStore(loop_, disk_, server_, std::move(callback_)) : callback_(status);
  });
}

}  // namespace sidewinder
