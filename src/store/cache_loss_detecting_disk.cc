#include "store/cache_loss_detecting_disk.h"

namespace sidewinder {

bool CacheLossDetectingDisk::TakeCacheLoss() {
  are_writes_durable_ = std::exchange(is_cache_lost_, false);
  return are_writes_durable_;
}

void CacheLossDetectingDisk::Write(uint64_t offset, BufferList data, Durability durability,
                                   TrafficClass traffic_class, StatusCallback callback) {
  if (are_writes_durable_) durability = Durability::kDurable;
  if (durability == Durability::kVolatile) ++started_count_;
  device_.Write(offset, std::move(data), durability, traffic_class,
                [this, durability, callback = std::move(callback)](absl::Status status) mutable {
                  if (durability == Durability::kVolatile) {
                    ++completed_count_;
                  } else if (!status.ok() && started_count_ > flushed_count_) {
                    is_cache_lost_ = are_writes_durable_ = true;
                  }
                  callback(std::move(status));
                });
}

void CacheLossDetectingDisk::Flush(StatusCallback callback) {
  device_.Flush(
      [this, write_count = completed_count_, callback = std::move(callback)](absl::Status status) mutable {
        if (status.ok()) flushed_count_ = std::max(flushed_count_, write_count);
        callback(std::move(status));
      });
}

}  // namespace sidewinder
