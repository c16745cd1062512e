#pragma once

#include "disk/disk.h"

namespace sidewinder {

// On a device without FUA, a durable write includes a flush. So its failure may drop the device's cache, as
// that of a flush does, and the next flush still succeeds. This layer detects that.
class CacheLossDetectingDisk final : public Disk {
 public:
  explicit CacheLossDetectingDisk(Disk& device) : device_(device) {}

  // Call after each successful flush. Returns true if volatile writes may have been dropped since the last
  // call. From such a loss until this returns false, all writes are durable, so that further errors cannot
  // drop the repeated writes too.
  bool TakeCacheLoss();

  uint64_t GetSize() const override { return device_.GetSize(); }
  uint32_t GetSectorSize() const override { return device_.GetSectorSize(); }
  bool IsInFileSystem() const override { return device_.IsInFileSystem(); }
  void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) override {
    device_.Read(range, traffic_class, std::move(callback));
  }
  void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
             StatusCallback callback) override;
  // The store uses it only to free space.
  void WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) override {
    device_.WriteZeroes(range, traffic_class, std::move(callback));
  }
  void Flush(StatusCallback callback) override;

 private:
  Disk& device_;
  // All three count volatile writes.
  uint64_t started_count_ = 0;
  uint64_t completed_count_ = 0;
  uint64_t flushed_count_ = 0;
  bool is_cache_lost_ = false;
  bool are_writes_durable_ = false;
};

}  // namespace sidewinder
