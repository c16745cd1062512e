#pragma once

#include <functional>

#include "disk/disk.h"
#include "tests/simulation/simulated/scheduler.h"
#include "tests/simulation/simulated/sparse_image.h"

namespace sidewinder {

struct MediumOptions {
  uint64_t size = kGiB;
  uint32_t sector_size = 512;
  // Unwritten bytes at or after this offset read as garbage instead of zeroes.
  uint64_t garbage_offset = UINT64_MAX;
};

// The part of a disk that outlives a process: the durable contents and the volatile cache. Its memory use is
// proportional to the non-zero data written.
class SimulatedMedium {
 public:
  explicit SimulatedMedium(Scheduler& scheduler, MediumOptions options = {})
      : random_(scheduler.random()), options_(options) {}

  // Drops, tears or keeps each cached write. Destroy the SimulatedDisk first.
  void LosePower();

  // The durable contents. Restoring SparseImage{} gives a new disk. Restore only while no SimulatedDisk
  // exists.
  SparseImage TakeSnapshot() const { return durable_; }
  void RestoreSnapshot(SparseImage snapshot);

  // Immediate access at any alignment, to inspect or corrupt the contents.
  Buffer ReadBytes(ByteRange range) const;
  void WriteBytes(uint64_t offset, std::span<const uint8_t> bytes);

 private:
  friend class SimulatedDisk;
  using Extent = SparseImage::Extent;

  void ApplyWrite(Extent extent, Durability durability);
  void FlushCache(MonotonicTime call_time);
  void DropCache();
  // Returns none, all or a random subset of the sectors of `extent`.
  std::vector<Extent> TearExtent(const Extent& extent);

  SeededRandom& random_;
  const MediumOptions options_;
  SparseImage durable_;
  SparseImage cache_;
  SparseImage overwritten_cache_;  // A flush owes this data even if it does not cover the newer write.
  bool is_open_ = false;
};

struct SimulatedDiskOperation {
  enum class Kind { kRead, kWrite, kWriteZeroes, kFlush };

  Kind kind{};
  ByteRange range;
  TrafficClass traffic_class = TrafficClass::kMetadata;
  Durability durability = Durability::kVolatile;
};

struct SimulatedDiskOptions {
  // Each operation draws its own latency, which reorders them.
  Duration min_latency = 50us;
  Duration max_latency = 500us;
  // The following are optional, and are called once at the start of each operation.
  std::function<void(const SimulatedDiskOperation&)> observe_operation;
  std::function<Duration(const SimulatedDiskOperation&)> get_extra_latency;
  // A write that fails is applied to a random subset of its sectors. A flush that fails affects the cache as
  // a power loss does.
  std::function<bool(const SimulatedDiskOperation&)> should_fail;
  // Whether a write reaches the medium at its start instead of at its completion. The default is random.
  std::function<bool(const SimulatedDiskOperation&)> should_apply_early;
  bool is_in_file_system = false;  // Changes only the result of IsInFileSystem.
};

// One process's handle on a medium. Destroying it is a crash of that process: callbacks are dropped, and a
// random subset of the sectors of each write in flight reaches the volatile cache.
class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(SimulatedLoop& loop, SimulatedMedium& medium, SimulatedDiskOptions options = {});
  ~SimulatedDisk() override;

  // May be changed at any time.
  SimulatedDiskOptions& options() { return options_; }

  uint64_t GetSize() const override { return medium_.options_.size; }
  uint32_t GetSectorSize() const override { return medium_.options_.sector_size; }
  bool IsInFileSystem() const override { return options_.is_in_file_system; }
  void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) override;
  void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
             StatusCallback callback) override;
  void WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) override;
  void Flush(StatusCallback callback) override;

 private:
  struct Outcome {
    Duration latency;
    absl::Status status;
  };

  Outcome DrawOutcome(const SimulatedDiskOperation& operation);
  void StartWrite(const SimulatedDiskOperation& operation, Buffer data, StatusCallback callback);

  SimulatedLoop& loop_;
  SimulatedMedium& medium_;
  SimulatedDiskOptions options_;
  absl::btree_map<uint64_t, SparseImage::Extent> unapplied_writes_;
  uint64_t next_write_id_ = 0;
  CallbackScope scope_;
};

}  // namespace sidewinder
