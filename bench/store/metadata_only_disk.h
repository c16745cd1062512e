#pragma once

#include "base/event_loop.h"
#include "disk/disk.h"
#include "store/reserved_area.h"

namespace sidewinder {

// Drops the writes to the journal and to the extents, so that terabytes can be allocated in seconds. The
// extent table, the checkpoints and the reserved area are real.
class MetadataOnlyDisk final : public Disk {
 public:
  MetadataOnlyDisk(EventLoop& loop, std::unique_ptr<Disk> disk)
      : loop_(loop), disk_(std::move(disk)), layout_(ChooseLayout(disk_->GetSize())) {}

  uint64_t GetSize() const override { return disk_->GetSize(); }
  uint32_t GetSectorSize() const override { return disk_->GetSectorSize(); }
  void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) override {
    disk_->Read(range, traffic_class, std::move(callback));
  }
  void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
             StatusCallback callback) override {
    const bool is_journal = offset >= layout_.GetMarkerOffset(0) && offset < layout_.GetTablePageOffset(0);
    if (is_journal || (offset >= layout_.GetExtentOffset(0) && offset < reserved_area_offset_)) {
      return loop_.Post([callback = std::move(callback)]() mutable { callback(absl::OkStatus()); });
    }
    disk_->Write(offset, std::move(data), durability, traffic_class, std::move(callback));
  }
  void WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) override {
    disk_->WriteZeroes(range, traffic_class, std::move(callback));
  }
  void Flush(StatusCallback callback) override { disk_->Flush(std::move(callback)); }

 private:
  EventLoop& loop_;
  const std::unique_ptr<Disk> disk_;
  const StoreLayout layout_;
  const uint64_t reserved_area_offset_ =
      layout_.GetExtentOffset(layout_.extent_count - ReservedArea(layout_).GetRequiredExtentCount());
};

}  // namespace sidewinder
