// Changes bytes in the metadata of a crashed store and repairs the checksums, so that the parsers see the
// changes. The mount must then either fail with an error, or give a store that works and mounts again.

#include <fuzzer/FuzzedDataProvider.h>

#include "store/checksum.h"
#include "store/journal_format.h"
#include "store/metadata_format.h"
#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

constexpr MediumOptions kMedium{.size = kMinDiskSize};

enum class StructureKind : uint8_t { kMessage, kBatch, kTableSector };

struct Structure {
  StructureKind kind{};
  uint64_t offset = 0;
  uint64_t seed = 0;
};

struct CrashedStore {
  SparseImage image;
  std::vector<Structure> structures;
};

// Adds a snapshot with a clone, a deleted one and a filling one.
void AddLayers(StoreHarness& harness, ReplicaId replica_id) {
  SnapshotStore& snapshots = harness.store->GetSnapshotStore();
  const auto run = [&](auto start) { SW_CHECK(harness.AwaitResult(start).ok()); };
  for (const SnapshotId snapshot_id : {1, 2}) {
    const SnapshotKey key{replica_id, snapshot_id};
    run([&](auto done) { snapshots.SealHead(replica_id, {snapshot_id, kGiB, "label"}, done); });
    run([&](auto done) { snapshots.ConfirmSnapshot(key, done); });
    if (snapshot_id == 1) run([&](auto done) { snapshots.CreateClone(100 + replica_id, "", key, done); });
    SW_CHECK(harness.WriteZeroes(replica_id, {0, snapshot_id == 1 ? kSectorSize : kMiB}).ok());
  }
  run([&](auto done) { snapshots.CreateFillingSnapshot(replica_id, {3}, 1, done); });
  run([&](auto done) { snapshots.DeleteSnapshot({replica_id, 2}, done); });
}

// Leaves a checkpoint, and every type of record in the journal.
void FillStore(StoreHarness& harness) {
  SW_CHECK(harness.Format().ok() && harness.Mount().ok());
  for (const ReplicaId replica_id : {1, 2, 3}) {
    if (replica_id == 3) harness.scheduler.RunFor(20s);
    SW_CHECK(harness.CreateReplica(replica_id, "created").ok());
    SW_CHECK(harness.Write(replica_id, kSectorSize, CreateFilledBuffer(2 * kBlockSize, 1)).ok());
    if (replica_id != 1) AddLayers(harness, replica_id);
  }
  SW_CHECK(harness.SetMetadata(1, "changed").ok() && harness.DeleteReplica(2).ok());
  SW_CHECK(harness.WriteZeroes(1, {0, kBlockSize + kSectorSize}).ok());
  for (const uint64_t offset : {kMiB, kGiB}) {
    SW_CHECK(
        harness.Write(1, offset, CreateFilledBuffer(kBlockSize, 2), {1, TrafficClass::kBackground}).ok());
  }
}

CrashedStore CreateCrashedStore() {
  StoreHarness harness(kMedium);
  FillStore(harness);
  auto read_block = [&](uint64_t offset) { return harness.medium.ReadBytes({offset, kBlockSize}); };
  const Superblock superblock = *DecodeSuperblock(harness.medium.ReadBytes({0, kProbeOffset}), kMedium.size);
  const StoreLayout& layout = superblock.layout;
  const uint64_t journal_seed =
      DecodeCheckpoint(superblock, 0, read_block(layout.GetCheckpointOffset(0)))->journal_seed();
  std::vector<Structure> structures{
      {StructureKind::kMessage, 0, 0},
      {StructureKind::kMessage, layout.GetCheckpointOffset(0), superblock.checksum_seed},
      {StructureKind::kMessage, layout.GetCheckpointOffset(1), superblock.checksum_seed},
      {StructureKind::kTableSector, layout.GetTablePageOffset(0), superblock.checksum_seed}};
  for (uint64_t offset = layout.GetSegmentOffset(0); offset < layout.GetSegmentOffset(1);
       offset += kBlockSize) {
    const auto header = LoadValue<BatchHeader>(read_block(offset).span(), 0);
    if (header.magic == BatchHeader::kMagic)
      structures.push_back({StructureKind::kBatch, offset, journal_seed});
  }
  return {harness.medium.TakeSnapshot(), structures};
}

size_t GetStructureSize(StructureKind kind, std::span<const uint8_t> block) {
  if (kind == StructureKind::kTableSector) return kSectorSize;
  if (kind == StructureKind::kMessage) {
    return std::min(sizeof(MessageHeader) + LoadValue<MessageHeader>(block, 0).message_size, block.size());
  }
  return sizeof(BatchHeader) +
         sizeof(JournalRecord) * std::min(LoadValue<BatchHeader>(block, 0).record_count, kMaxRecordsPerBatch);
}

void ChangeStructure(const Structure& structure, FuzzedDataProvider& input, SimulatedMedium& medium) {
  const Buffer block = medium.ReadBytes({structure.offset, kBlockSize});
  const size_t index =
      input.ConsumeIntegralInRange<size_t>(0, GetStructureSize(structure.kind, block.span()) - 1);
  block.data()[index] = input.ConsumeIntegral<uint8_t>();
  StoreChecksum(block.span().first(GetStructureSize(structure.kind, block.span())),
                structure.seed + structure.offset);
  medium.WriteBytes(structure.offset, block.span());
}

void CheckMount(StoreHarness& harness) {
  if (const absl::Status status = harness.Mount(); !status.ok()) {
    return SW_CHECK(absl::IsDataLoss(status) || absl::IsFailedPrecondition(status));
  }
  harness.CreateReplica(4).IgnoreError();
  std::vector<ReplicaId> written_ids;
  for (const ReplicaId replica_id : harness.store->ListReplicas()) {
    for (const ByteRange range : harness.store->GetIntentRanges(replica_id))
      SW_CHECK(range.FitsIn(kMaxVolumeSize));
    for (const ByteRange range : harness.store->GetAllocatedRanges(replica_id, {0, kMaxVolumeSize})) {
      const absl::Status status = harness.Read(replica_id, {range.offset, kBlockSize}).status();
      SW_CHECK(status.ok() || !GetDamagedRanges(status).empty());
    }
    if (harness.Write(replica_id, 0, CreateFilledBuffer(kSectorSize, replica_id)).ok())
      written_ids.push_back(replica_id);
  }
  harness.scheduler.RunFor(1s);  // Merges run.
  SW_CHECK(harness.LosePowerAndMount().ok());
  for (const ReplicaId replica_id : written_ids)
    SW_CHECK(harness.IsFilledWith(replica_id, {0, kSectorSize}, replica_id));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const CrashedStore crashed_store = CreateCrashedStore();
  StoreHarness harness(kMedium, 2);
  harness.RestoreSnapshot(crashed_store.image);
  for (FuzzedDataProvider input(data, size); input.remaining_bytes() > 0;) {
    const size_t index = input.ConsumeIntegralInRange<size_t>(0, crashed_store.structures.size() - 1);
    ChangeStructure(crashed_store.structures[index], input, harness.medium);
  }
  CheckMount(harness);
  return 0;
}

}  // namespace sidewinder
