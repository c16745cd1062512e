#include "bench/store/benchmark_disk.h"
#include "bench/store/metadata_only_disk.h"
#include "store/checkpoint.h"
#include "store/run_concurrently.h"

namespace sidewinder {
namespace {

Buffer ReadRange(UringEventLoop& loop, Disk& disk, ByteRange range) {
  return GetValueOrThrow(AwaitResult<absl::StatusOr<Buffer>>(
      loop, [&](auto done) { disk.Read(range, TrafficClass::kMetadata, done); }));
}

pb::Checkpoint ReadLatestCheckpoint(UringEventLoop& loop, Disk& disk, const Superblock& superblock) {
  pb::Checkpoint latest;
  for (const uint64_t slot : {0, 1}) {
    const ByteRange range{superblock.layout.GetCheckpointOffset(slot),
                          superblock.layout.GetCheckpointSlotSize()};
    const auto checkpoint = DecodeCheckpoint(superblock, slot, ReadRange(loop, disk, range));
    if (checkpoint && checkpoint->checkpoint_number() > latest.checkpoint_number()) latest = *checkpoint;
  }
  return latest;
}

// A random order is the worst case for a mount.
std::vector<ExtentEntry> MakeShuffledEntries(const StoreState& state,
                                             const std::map<ReplicaId, uint64_t>& replica_sizes) {
  std::vector<ExtentEntry> entries;
  for (const auto& [replica_number, replica] : state.replicas) {
    const auto size = replica_sizes.find(replica.replica_id);
    if (size == replica_sizes.end())
      throw std::runtime_error("--replica must name every replica of the disk");
    for (uint32_t index = 0; index < size->second / state.layout.extent_size; ++index)
      entries.push_back(
          {.layer_number = replica.head->number, .logical_index = index, .valid_units = UINT64_MAX});
  }
  if (entries.size() > state.area.extents().front()) throw std::runtime_error("the replicas exceed the disk");
  std::ranges::shuffle(entries, std::mt19937_64());
  return entries;
}

struct ReplicaExtent {
  ReplicaId replica_id = 0;
  ByteRange range;
};

Superblock ReadSuperblock(UringEventLoop& loop, Disk& disk) {
  return GetValueOrThrow(DecodeSuperblock(ReadRange(loop, disk, {0, kHeaderAreaSize}), disk.GetSize()));
}

std::unique_ptr<Store> MountStoreOrThrow(UringEventLoop& loop, Disk& disk, const Superblock& superblock) {
  return GetValueOrThrow(AwaitResult<absl::StatusOr<std::unique_ptr<Store>>>(
      loop, [&](auto done) { MountStore(loop, disk, {superblock.identity.server}, done); }));
}

// Returns the extents that stay free: with `has_gaps` the first of each sweep group, and otherwise none.
std::vector<ReplicaExtent> WriteExtentTable(const std::filesystem::path& disk_path,
                                            const std::map<ReplicaId, uint64_t>& replica_sizes,
                                            bool has_gaps) {
  const auto loop = GetValueOrThrow(UringEventLoop::Create());
  const auto disk = CreateFileDisk(*loop, GetValueOrThrow(OpenDiskFile(disk_path)));
  const Superblock superblock = ReadSuperblock(*loop, *disk);
  // A mount moves the journal's records into a checkpoint.
  const auto store = MountStoreOrThrow(*loop, *disk, superblock);
  if (store->GetUsage().allocated_bytes != 0) throw std::runtime_error("the replicas must hold no data");

  StoreState state(*loop, *disk, superblock);
  state.last_checkpoint = ReadLatestCheckpoint(*loop, *disk, superblock);
  ThrowIfError(LoadCheckpoint(state));
  std::map<LayerNumber, ReplicaId> replica_ids;
  for (const auto& [replica_number, replica] : state.replicas)
    replica_ids[replica.head->number] = replica.replica_id;
  const uint64_t extent_size = state.layout.extent_size;
  std::vector<ReplicaExtent> gaps;
  for (ExtentIndex extent = 0; const ExtentEntry& entry : MakeShuffledEntries(state, replica_sizes)) {
    if (has_gaps && extent * extent_size % (kBlocksPerSweepGroup * kBlockSize) == 0) {
      gaps.push_back({replica_ids.at(entry.layer_number), {entry.logical_index * extent_size, extent_size}});
    } else {
      state.extents.table().SetEntry(extent, entry);
    }
    ++extent;
  }
  WriteCheckpoint(state, {}, [&] { loop->Stop(); });
  loop->Run();
  return gaps;
}

// Writes zeroes to every second block of `extents`. The data is dropped, and the sparse file reads the same.
void WriteScatteredZeroes(const std::filesystem::path& disk_path, const std::vector<ReplicaExtent>& extents) {
  const auto loop = GetValueOrThrow(UringEventLoop::Create());
  MetadataOnlyDisk disk(*loop, CreateFileDisk(*loop, GetValueOrThrow(OpenDiskFile(disk_path))));
  const auto store = MountStoreOrThrow(*loop, disk, ReadSuperblock(*loop, disk));
  auto write_block = [&, block = Buffer::AllocateZeroed(kBlockSize)](size_t index, Task done) {
    const ReplicaExtent& extent = extents[index % extents.size()];
    store->Write(extent.replica_id, extent.range.offset + index / extents.size() * 2 * kBlockSize, block, {},
                 [done = std::move(done)](absl::Status status) mutable {
                   ThrowIfError(status);
                   done();
                 });
  };
  RunConcurrently(extents.size() * extents.front().range.length / (2 * kBlockSize), 128, write_block,
                  [&] { loop->Stop(); });
  loop->Run();
  for (const ReplicaId replica_id : store->ListReplicas())
    ThrowIfError(AwaitResult(*loop, [&](auto done) { store->ClearIntent(replica_id, UINT64_MAX, done); }));
  RunLoopFor(*loop, 8s);  // Until the last checkpoint.
}

}  // namespace

void AllocateReplicasFully(const std::filesystem::path& disk_path,
                           const std::map<ReplicaId, uint64_t>& replica_sizes, bool fills_checksum_log) {
  const std::vector<ReplicaExtent> gaps = WriteExtentTable(disk_path, replica_sizes, fills_checksum_log);
  if (!gaps.empty()) WriteScatteredZeroes(disk_path, gaps);
}

}  // namespace sidewinder
