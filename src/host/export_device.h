#pragma once

#include <map>

#include "base/block_device.h"
#include "base/event_loop.h"
#include "proto/volume.pb.h"

namespace sidewinder {

// Presents an export volume as its snapshot: read-only, and without the change bitmap that follows the data.
class ExportDevice final : public BlockDevice {
 public:
  ExportDevice(EventLoop& loop, BlockDevice& volume, pb::ExportSource source)
      : loop_(loop), volume_(volume), source_(std::move(source)) {}

  uint64_t GetSize() const override { return source_.size_bytes(); }
  bool IsBacklogged() const override { return volume_.IsBacklogged(); }
  void Read(ByteRange range, ResultCallback<BufferList> callback) override {
    volume_.Read(range, std::move(callback));
  }
  void Write(uint64_t /*offset*/, Buffer /*data*/, StatusCallback callback) override {
    RefuseWrite(std::move(callback));
  }
  void WriteZeroes(ByteRange /*range*/, StatusCallback callback) override {
    RefuseWrite(std::move(callback));
  }
  void GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) override;

  bool IsReadOnly() const override { return true; }
  std::string_view GetChangeBase() const override { return source_.base(); }
  void GetChangedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) override;

  void SelectClient(ClientId client) override { volume_.SelectClient(client); }
  // An earlier client may have read the bitmap before it was complete.
  void AddClient(ClientId /*client*/, uint64_t /*process_id*/) override { ClearCaches(); }
  void RemoveClient(ClientId /*client*/) override { ClearCaches(); }
  void CancelClientRequests(ClientId client) override { volume_.CancelClientRequests(client); }

 private:
  void ClearCaches();
  std::vector<ByteRange> ListCachedAllocation(ByteRange range) const;
  void LoadPage(uint64_t offset, StatusCallback callback);
  void RefuseWrite(StatusCallback callback);

  EventLoop& loop_;
  BlockDevice& volume_;
  const pb::ExportSource source_;
  // QEMU sends a query for each extent, and walks the map twice. The data never changes, so both are cached.
  std::map<uint64_t, std::vector<uint8_t>> cached_pages_;  // The bitmap, by the offset of each page.
  ByteRange allocation_window_;
  std::vector<ByteRange> cached_allocation_;  // The allocated ranges in `allocation_window_`.
  CallbackScope scope_;
};

}  // namespace sidewinder
