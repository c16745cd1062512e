#pragma once

#include <numeric>
#include <optional>

#include "base/check.h"
#include "base/damage.h"
#include "store/reserved_area.h"
#include "store/store.h"
#include "tests/simulation/simulated/simulated_disk.h"

namespace sidewinder {

// A store on a simulated disk, with blocking versions of its calls.
class StoreHarness {
 public:
  static constexpr char kServer[] = "server0";
  static constexpr DiskId kDiskId = 0xd15c;

  explicit StoreHarness(MediumOptions options = {.garbage_offset = kHeaderAreaSize}, uint64_t seed = 1)
      : scheduler(seed), medium(scheduler, options) {
    StartProcess();
  }

  // Leaves the disk unmounted.
  void Crash(bool loses_power) {
    StopProcess();
    if (loses_power) medium.LosePower();
    StartProcess();
  }

  void RestoreSnapshot(SparseImage snapshot) {
    StopProcess();
    medium.RestoreSnapshot(std::move(snapshot));
    StartProcess();
  }

  // Passes a callback to `start`, and runs the simulation until it is called.
  template <typename Result = absl::Status, typename Start>
  Result AwaitResult(Start start) {
    std::optional<Result> result;
    start([&result](Result value) { result = std::move(value); });
    SW_CHECK(!result && scheduler.RunUntil([&] { return result.has_value(); }, 600s));
    return *std::move(result);
  }

  absl::Status Format() {
    return AwaitResult([&](auto done) { FormatStore(*loop, *disk, {kDiskId, kServer, 1000 * kMiB}, done); });
  }

  absl::Status Mount(const std::string& server = kServer) {
    mount_options.server = server;
    auto result = AwaitResult<absl::StatusOr<std::unique_ptr<Store>>>(
        [&](auto done) { MountStore(*loop, *disk, mount_options, done); });
    if (result.ok()) store = std::move(*result);
    return result.status();
  }

  absl::Status LosePowerAndMount() {
    Crash(true);
    return Mount();
  }

  absl::Status CreateReplica(ReplicaId replica_id, const std::string& metadata = "") {
    return AwaitResult([&](auto done) { store->CreateReplica(replica_id, metadata, done); });
  }
  absl::Status DeleteReplica(ReplicaId replica_id) {
    return AwaitResult([&](auto done) { store->DeleteReplica(replica_id, done); });
  }
  absl::Status SetMetadata(ReplicaId replica_id, const std::string& metadata) {
    return AwaitResult([&](auto done) { store->SetMetadata(replica_id, metadata, done); });
  }
  absl::Status ClearIntent(ReplicaId replica_id, uint64_t sequence) {
    return AwaitResult([&](auto done) { store->ClearIntent(replica_id, sequence, done); });
  }
  absl::Status Write(ReplicaId replica_id, uint64_t offset, Buffer data, StoreWriteOptions options = {}) {
    return AwaitResult([&](auto done) { store->Write(replica_id, offset, data, options, done); });
  }
  absl::Status WriteZeroes(ReplicaId replica_id, ByteRange range, StoreWriteOptions options = {}) {
    return AwaitResult([&](auto done) { store->WriteZeroes(replica_id, range, options, done); });
  }
  absl::StatusOr<Buffer> Read(ReplicaId replica_id, ByteRange range) {
    return AwaitResult<absl::StatusOr<Buffer>>(
        [&](auto done) { store->Read(replica_id, range, TrafficClass::kGuest, done); });
  }

  // Whether `range` is readable and each of its bytes equals `value`.
  bool IsFilledWith(ReplicaId replica_id, ByteRange range, uint8_t value) {
    const absl::StatusOr<Buffer> data = Read(replica_id, range);
    return data.ok() && static_cast<uint64_t>(std::ranges::count(data->span(), value)) == range.length;
  }

  std::vector<ByteRange> FindDamage(ReplicaId replica_id, ByteRange range) {
    return GetDamagedRanges(Read(replica_id, range).status());
  }

  void FlipBits(uint64_t offset, uint8_t mask = 1) {
    const Buffer byte = medium.ReadBytes({offset, 1});
    byte.data()[0] ^= mask;
    medium.WriteBytes(offset, byte.span());
  }

  // Of a store that was formatted as format 2 or later.
  ReservedArea GetReservedArea() const {
    const StoreLayout layout = ChooseLayout(disk->GetSize());
    ReservedArea area(layout);
    std::vector<ExtentIndex> extents(area.GetRequiredExtentCount());
    std::iota(extents.begin(), extents.end(), layout.extent_count - extents.size());
    area.SetExtents(std::move(extents));
    return area;
  }

  MountOptions mount_options;
  Scheduler scheduler;
  SimulatedMedium medium;
  std::unique_ptr<SimulatedLoop> loop;
  std::unique_ptr<SimulatedDisk> disk;
  std::unique_ptr<Store> store;

 private:
  void StartProcess() {
    loop = std::make_unique<SimulatedLoop>(scheduler);
    disk = std::make_unique<SimulatedDisk>(*loop, medium);
  }

  void StopProcess() {
    loop->Crash();
    store.reset();
    disk.reset();
  }
};

inline Buffer CreateFilledBuffer(uint64_t size, uint8_t value) {
  Buffer buffer = Buffer::Allocate(size);
  std::ranges::fill(buffer.span(), value);
  return buffer;
}

}  // namespace sidewinder
