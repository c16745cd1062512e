#include "disk/volatile_cache_disk.h"

#include <algorithm>
#include <map>

namespace sidewinder {
namespace {

// Above this many cached bytes, volatile writes are written through.
constexpr uint64_t kCacheCapacity = 64 * kMiB;
// One write in this many sends a part of its range to the medium ahead of the rest.
constexpr uint64_t kTearInterval = 4;

// Cached content. Empty `data` stands for zeroes.
struct Extent {
  ByteRange range;
  Buffer data;
  uint64_t sequence = 0;

  // Requires that `other` overlaps the extent.
  Extent Intersect(ByteRange other) const {
    const auto [offset, length] = range.Intersect(other);
    return {{offset, length}, data.empty() ? Buffer() : data.Slice(offset - range.offset, length), sequence};
  }

  uint64_t GetMemorySize() const { return sizeof(Extent) + data.size(); }
};

// Disjoint extents.
class ExtentMap {
 public:
  uint64_t GetMemorySize() const { return memory_size_; }

  std::vector<Extent> GetExtents(ByteRange range) const {
    std::vector<Extent> extents;
    for (auto entry = extents_.upper_bound(range.offset);
         entry != extents_.end() && entry->second.range.Overlaps(range); ++entry)
      extents.push_back(entry->second.Intersect(range));
    return extents;
  }

  // Requires a higher sequence than every other extent has.
  void Overwrite(const Extent& extent) {
    Erase(extent.range, extent.sequence);
    Insert(extent);
  }

  // Keeps the content whose sequence is above `max_sequence`.
  void Erase(ByteRange range, uint64_t max_sequence) {
    for (const Extent& part : GetExtents(range)) {
      if (part.sequence > max_sequence) continue;
      const Extent extent = extents_.extract(extents_.upper_bound(part.range.offset)).mapped();
      memory_size_ -= extent.GetMemorySize();
      if (extent.range.offset < range.offset) Insert(extent.Intersect({0, range.offset}));
      if (extent.range.end() > range.end()) Insert(extent.Intersect({range.end(), extent.range.length}));
    }
  }

 private:
  void Insert(const Extent& extent) {
    memory_size_ += extent.GetMemorySize();
    extents_.emplace(extent.range.end(), extent);
  }

  std::map<uint64_t, Extent> extents_;  // By end offset.
  uint64_t memory_size_ = 0;
};

// Every write enters the cache, and leaves it when a write-back of its range has finished.
class VolatileCacheDisk final : public Disk {
 public:
  VolatileCacheDisk(EventLoop& loop, std::unique_ptr<Disk> disk) : loop_(loop), disk_(std::move(disk)) {}

  uint64_t GetSize() const override { return disk_->GetSize(); }
  uint32_t GetSectorSize() const override { return disk_->GetSectorSize(); }
  bool IsInFileSystem() const override { return disk_->IsInFileSystem(); }
  bool IsRemoved() const override { return disk_->IsRemoved(); }
  MonotonicTime GetFileSystemProgressTime() const override { return disk_->GetFileSystemProgressTime(); }

  void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) override {
    disk_->Read(range, traffic_class,
                [range, extents = cache_.GetExtents(range),
                 callback = std::move(callback)](absl::StatusOr<Buffer> data) mutable {
                  if (data.ok() && !extents.empty()) data = ApplyExtents(*data, range.offset, extents);
                  callback(std::move(data));
                });
  }

  void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
             StatusCallback callback) override {
    CacheWrite({offset, GetTotalSize(data)}, JoinBuffers(data), durability, traffic_class,
               std::move(callback));
  }

  void WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) override {
    CacheWrite(range, {}, Durability::kVolatile, traffic_class, std::move(callback));
  }

  void Flush(StatusCallback callback) override {
    QueueWriteBack({0, GetSize()}, TrafficClass::kMetadata,
                   [this, callback = std::move(callback)](const absl::Status& status) mutable {
                     status.ok() ? disk_->Flush(std::move(callback)) : callback(status);
                   });
  }

 private:
  // The write-backs that one callback waits for.
  struct WriteBackGroup {
    size_t pending_count;
    StatusCallback callback;
    absl::Status status;
  };

  struct WriteBack {
    Extent extent;
    TrafficClass traffic_class;
    std::shared_ptr<WriteBackGroup> group;
    // Earlier write-backs of overlapping ranges, which must reach the medium first.
    size_t predecessor_count = 0;
    std::vector<uint64_t> successor_ids;
  };

  static Buffer ApplyExtents(const Buffer& data, uint64_t offset, const std::vector<Extent>& extents) {
    Buffer result = Buffer::CopyFrom(data.span());
    for (const Extent& extent : extents) {
      uint8_t* output = result.data() + (extent.range.offset - offset);
      extent.data.empty() ? std::fill_n(output, extent.range.length, 0)
                          : std::copy_n(extent.data.data(), extent.range.length, output);
    }
    return result;
  }

  void CacheWrite(ByteRange range, Buffer data, Durability durability, TrafficClass traffic_class,
                  StatusCallback callback) {
    cache_.Overwrite({range, std::move(data), ++last_sequence_});
    if (loop_.GenerateRandom() % kTearInterval == 0)
      QueueWriteBack(DrawSubrange(range), traffic_class, [](const absl::Status&) {});
    if (durability == Durability::kDurable || cache_.GetMemorySize() > kCacheCapacity)
      return QueueWriteBack(range, traffic_class, std::move(callback));
    PostSuccess(std::move(callback));
  }

  ByteRange DrawSubrange(ByteRange range) {
    const uint64_t offset = range.offset + AlignDown(loop_.GenerateRandom() % range.length, GetSectorSize());
    return {offset, AlignUp(1 + loop_.GenerateRandom() % (range.end() - offset), GetSectorSize())};
  }

  void PostSuccess(StatusCallback callback) {
    loop_.Post(scope_.Bind([callback = std::move(callback)]() mutable { callback(absl::OkStatus()); }));
  }

  void QueueWriteBack(ByteRange range, TrafficClass traffic_class, StatusCallback callback) {
    const std::vector<Extent> extents = cache_.GetExtents(range);
    if (extents.empty()) return PostSuccess(std::move(callback));
    const auto group = std::make_shared<WriteBackGroup>(WriteBackGroup{extents.size(), std::move(callback)});
    for (const Extent& extent : extents) {
      const uint64_t id = ++last_sequence_;
      const std::vector<Extent> predecessors = last_write_backs_.GetExtents(extent.range);
      for (const Extent& predecessor : predecessors)
        write_backs_.at(predecessor.sequence).successor_ids.push_back(id);
      last_write_backs_.Overwrite({.range = extent.range, .sequence = id});
      write_backs_.emplace(id, WriteBack{extent, traffic_class, group, predecessors.size()});
      if (predecessors.empty()) StartWriteBack(id);
    }
  }

  void StartWriteBack(uint64_t id) {
    const WriteBack& write_back = write_backs_.at(id);
    const Extent& extent = write_back.extent;
    auto callback = std::bind_front(&VolatileCacheDisk::FinishWriteBack, this, id);
    if (extent.data.empty()) return disk_->WriteZeroes(extent.range, write_back.traffic_class, callback);
    disk_->Write(extent.range.offset, {extent.data}, Durability::kDurable, write_back.traffic_class,
                 callback);
  }

  void FinishWriteBack(uint64_t id, const absl::Status& status) {
    const WriteBack write_back = std::move(write_backs_.extract(id).mapped());
    last_write_backs_.Erase(write_back.extent.range, id);
    if (status.ok()) cache_.Erase(write_back.extent.range, write_back.extent.sequence);
    for (const uint64_t successor_id : write_back.successor_ids) {
      if (--write_backs_.at(successor_id).predecessor_count == 0) StartWriteBack(successor_id);
    }
    WriteBackGroup& group = *write_back.group;
    group.status.Update(status);
    if (--group.pending_count == 0) group.callback(group.status);
  }

  EventLoop& loop_;
  const std::unique_ptr<Disk> disk_;
  ExtentMap cache_;
  std::map<uint64_t, WriteBack> write_backs_;  // By id.
  ExtentMap last_write_backs_;  // `sequence` is the id of the last unfinished write-back of the range.
  uint64_t last_sequence_ = 0;
  CallbackScope scope_;
};

}  // namespace

std::unique_ptr<Disk> CreateVolatileCacheDisk(EventLoop& loop, std::unique_ptr<Disk> disk) {
  return std::make_unique<VolatileCacheDisk>(loop, std::move(disk));
}

}  // namespace sidewinder
