#include "replica/store_mounter.h"

#include <algorithm>

#include "proto/replica.pb.h"
#include "protocol/replica_label.h"
#include "replica/replica_config.h"
#include "spdlog/spdlog.h"
#include "store/metadata_format.h"
#include "store/spare_exhaustion.h"

namespace sidewinder {
namespace {

// The measurement takes the fastest of a few rounds of parallel durable writes. They hold zeroes, so the disk
// is still blank after a crash.
constexpr int kRoundCount = 3;
constexpr uint64_t kWriteSize = kMiB;

// How long a read error in the journal may last before the mount gives up what it hides.
constexpr Duration kUnreadableJournalTimeout = 30s;
constexpr Duration kUnreadableJournalRetryInterval = 1s;

// A clock that is far ahead must leave counts for later mounts.
constexpr int64_t kMaxClockMountCount = 0xf0000000;

uint64_t DecodeReplicaSize(const std::string& encoded_metadata) {
  pb::ReplicaMetadata metadata;
  pb::ReplicaLabel label;
  if (!metadata.ParseFromString(encoded_metadata) || !label.ParseFromString(metadata.label())) return 0;
  return std::max(label.size_bytes(), metadata.granted_size_bytes());
}

}  // namespace

StoreMounter::StoreMounter(EventLoop& loop, Disk& disk, WriteProtectableDisk& device, std::string server,
                           uint64_t bandwidth, BlankDiskCheck check_blank_disk,
                           DiskClusterCheck check_cluster, bool allows_read_only, Duration unix_time,
                           ResultCallback<std::unique_ptr<Store>> callback)
    : loop_(loop),
      disk_(disk),
      device_(device),
      options_{.server = std::move(server),
               .check_cluster = std::move(check_cluster),
               .accepts_unreadable_journal = false,
               .min_mount_count =
                   static_cast<uint32_t>(std::clamp<int64_t>(unix_time / 1s, 1, kMaxClockMountCount)),
               .decode_replica_size = DecodeReplicaSize},
      bandwidth_(bandwidth),
      check_blank_disk_(std::move(check_blank_disk)),
      allows_read_only_(allows_read_only),
      callback_(std::move(callback)) {
  StartMount();
}

void StoreMounter::StartMount() {
  MountStore(loop_, disk_, options_, [this](absl::StatusOr<std::unique_ptr<Store>> store) {
    if (store.ok()) return callback_(std::move(store));
    if (!absl::IsAborted(store.status())) return HandleMountError(store.status());
    if (!read_error_time_) {
      spdlog::warn("a mount is repeated for up to {} s: {}", ToSeconds(kUnreadableJournalTimeout),
                   store.status().ToString());
      read_error_time_ = loop_.GetTime();
    }
    options_.accepts_unreadable_journal = loop_.GetTime() - *read_error_time_ >= kUnreadableJournalTimeout;
    retry_timer_.Start(kUnreadableJournalRetryInterval, [this] { StartMount(); });
  });
}

void StoreMounter::HandleMountError(const absl::Status& error) {
  if (options_.is_read_only) return callback_(first_error_);
  if (absl::IsNotFound(error)) return HandleBlankDisk();
  const bool has_foreign_header = IsForeignHeaderError(error);
  const bool lacks_space = absl::IsResourceExhausted(error) || IsSpareExhaustion(error);
  if (!allows_read_only_ || !(absl::IsInternal(error) || lacks_space || has_foreign_header))
    return callback_(error);
  first_error_ = error;
  options_.is_read_only = true;
  if (lacks_space) options_.space_error = error;
  options_.accepts_foreign_header = has_foreign_header;
  if (has_foreign_header) device_.ProtectFromWrites(error.message());
  StartMount();
}

void StoreMounter::HandleBlankDisk() {
  check_blank_disk_([this](const absl::Status& status) {
    if (!status.ok()) return callback_(status);
    // FormatStore gives the error for a disk that is too small.
    bandwidth_ != 0 || disk_.GetSize() < kRoundSize ? FormatAndMount() : WriteMeasurementRound();
  });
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
  FormatStore(loop_, disk_, {disk_id, options_.server, bandwidth_}, [this](const absl::Status& status) {
    status.ok() ? MountStore(loop_, disk_, options_, std::move(callback_)) : callback_(status);
  });
}

}  // namespace sidewinder
