#include "bench/store/benchmark_disk.h"
#include "store/checkpoint.h"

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

}  // namespace

void AllocateReplicasFully(const std::filesystem::path& disk_path,
                           const std::map<ReplicaId, uint64_t>& replica_sizes) {
  const auto loop = GetValueOrThrow(UringEventLoop::Create());
  const auto disk = CreateFileDisk(*loop, GetValueOrThrow(OpenDiskFile(disk_path)));
  const Superblock superblock =
      GetValueOrThrow(DecodeSuperblock(ReadRange(*loop, *disk, {0, kHeaderAreaSize}), disk->GetSize()));
  // A mount moves the journal's records into a checkpoint.
  const auto store = GetValueOrThrow(AwaitResult<absl::StatusOr<std::unique_ptr<Store>>>(
      *loop, [&](auto done) { MountStore(*loop, *disk, {superblock.identity.server}, done); }));
  if (store->GetUsage().allocated_bytes != 0) throw std::runtime_error("the replicas must hold no data");

  StoreState state(*loop, *disk, superblock);
  state.last_checkpoint = ReadLatestCheckpoint(*loop, *disk, superblock);
  ThrowIfError(LoadCheckpoint(state));
  for (ExtentIndex extent = 0; const ExtentEntry& entry : MakeShuffledEntries(state, replica_sizes))
    state.extents.table().SetEntry(extent++, entry);
  WriteCheckpoint(state, {}, [&] { loop->Stop(); });
  loop->Run();
}

}  // namespace sidewinder
