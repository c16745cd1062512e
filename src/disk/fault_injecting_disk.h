#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <optional>

#include "absl/container/btree_map.h"
#include "base/event_loop.h"
#include "disk/device_defects.h"
#include "disk/disk.h"
#include "disk/disk_fault.h"

namespace sidewinder {

struct DiskAccess {
  bool is_write = false;
  ByteRange range;          // Empty for a flush.
  uint64_t byte_count = 0;  // Transferred.
};

// Freezes, slows, fails or damages another disk on command, and counts its traffic. Deterministic for a
// deterministic loop. With no fault set, an operation costs one counter update and one virtual call.
class FaultInjectingDisk final : public Disk {
 public:
  FaultInjectingDisk(EventLoop& loop, std::unique_ptr<Disk> disk,
                     std::shared_ptr<DeviceDefects> defects = std::make_shared<DeviceDefects>());

  // Requires ValidateFault(fault) to succeed. Replaces a fault of the same kind; other kinds stack. Without
  // `duration`, lasts until ClearFaults.
  void SetFault(const DiskFault& fault, std::optional<Duration> duration = std::nullopt);
  // Also releases every held or delayed operation. Keeps the defects.
  void ClearFaults();
  DeviceDefects& defects() { return *defects_; }
  // Durably inverts one bit of the byte at `offset`, bypassing every fault. A concurrent write of that sector
  // may be lost. Requires `offset` < GetSize().
  void FlipBit(uint64_t offset, StatusCallback callback);

  // Returns the bytes of the reads and writes that were passed to the underlying disk. Thread-safe.
  uint64_t GetByteCount(TrafficClass traffic_class) const;

  uint64_t GetSize() const override { return disk_->GetSize(); }
  uint32_t GetSectorSize() const override { return disk_->GetSectorSize(); }
  bool IsInFileSystem() const override { return disk_->IsInFileSystem(); }
  bool IsRemoved() const override { return !defects_->IsHandleValid(device_handle_) || disk_->IsRemoved(); }
  MonotonicTime GetFileSystemProgressTime() const override { return disk_->GetFileSystemProgressTime(); }
  void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) override;
  void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
             StatusCallback callback) override;
  void WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) override;
  void Flush(StatusCallback callback) override;

 private:
  struct Operation {
    virtual ~Operation() = default;
    // Passes the operation to the device.
    virtual void Dispatch() = 0;
    // Bypasses the device. A read requires an error.
    virtual void Complete(const absl::Status& status) = 0;

    DiskAccess access;
  };
  using OperationList = std::vector<std::unique_ptr<Operation>>;

  // An active fault and the operations that wait in it.
  struct Stage {
    Stage(EventLoop& loop, DiskFault fault)
        : fault(std::move(fault)), release_timer(loop), expiry_timer(loop) {}

    DiskFault fault;
    absl::btree_multimap<MonotonicTime, std::unique_ptr<Operation>> operations;  // By release time.
    MonotonicTime earliest_release_time;
    Timer release_timer;
    Timer expiry_timer;
  };

  // Calls `forward` with the offset and `callback` once the operation has passed every fault and defect.
  template <typename Callback, typename Forward>
  void StartOperation(const DiskAccess& access, Callback callback, Forward forward);
  template <typename Callback, typename Forward>
  void AccessDevice(const DiskAccess& access, Callback callback, Forward& forward);
  absl::Status ApplyDefects(const DiskAccess& access);
  // Runs `operation` through the stages whose index is at least `first_stage_index`.
  void AdvanceOperation(std::unique_ptr<Operation> operation, size_t first_stage_index);
  void ScheduleRelease(Stage& stage);
  // Returns the operations that waited in the stage.
  OperationList RemoveStage(size_t stage_index);
  void EndFault(size_t stage_index);
  void CountBytes(TrafficClass traffic_class, uint64_t byte_count);

  EventLoop& loop_;
  const std::unique_ptr<Disk> disk_;
  const std::shared_ptr<DeviceDefects> defects_;
  const uint64_t device_handle_;
  std::map<size_t, Stage> stages_;                      // By DiskFault::index().
  std::array<std::atomic<uint64_t>, 3> byte_counts_{};  // By TrafficClass.
  CallbackScope scope_;
};

}  // namespace sidewinder
