#pragma once

#include "base/event_loop.h"
#include "disk/disk.h"

namespace sidewinder {

// Passes every operation to `disk` until ProtectFromWrites. From then on only reads reach it.
class WriteProtectableDisk final : public Disk {
 public:
  WriteProtectableDisk(EventLoop& loop, Disk& disk) : loop_(loop), disk_(disk) {}

  // Later writes and flushes fail as on a read-only device, with `reason` as their message.
  void ProtectFromWrites(absl::string_view reason) { write_error_ = absl::InternalError(reason); }
  const absl::Status& write_error() const { return write_error_; }

  uint64_t GetSize() const override { return disk_.GetSize(); }
  uint32_t GetSectorSize() const override { return disk_.GetSectorSize(); }
  bool IsInFileSystem() const override { return disk_.IsInFileSystem(); }
  MonotonicTime GetFileSystemProgressTime() const override { return disk_.GetFileSystemProgressTime(); }
  void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) override {
    disk_.Read(range, traffic_class, std::move(callback));
  }
  void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
             StatusCallback callback) override {
    if (!write_error_.ok()) return PostWriteError(std::move(callback));
    disk_.Write(offset, std::move(data), durability, traffic_class, std::move(callback));
  }
  void WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) override {
    if (!write_error_.ok()) return PostWriteError(std::move(callback));
    disk_.WriteZeroes(range, traffic_class, std::move(callback));
  }
  void Flush(StatusCallback callback) override {
    if (!write_error_.ok()) return PostWriteError(std::move(callback));
    disk_.Flush(std::move(callback));
  }

 private:
  void PostWriteError(StatusCallback callback) {
    loop_.Post(scope_.Bind(std::bind_front(std::move(callback), write_error_)));
  }

  EventLoop& loop_;
  Disk& disk_;
  absl::Status write_error_;
  CallbackScope scope_;
};

}  // namespace sidewinder
