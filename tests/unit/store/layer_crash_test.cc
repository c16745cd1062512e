// Writes, seals, clones, fills and deletes layers at random while the disk reorders, fails, fills up and
// loses power, and compares every head and snapshot with a model. SIDEWINDER_STORE_FIRST_SEED and
// SIDEWINDER_STORE_SEED_COUNT select other seeds.

#include <gtest/gtest.h>

#include "base/coverage.h"
#include "fmt/core.h"
#include "store/ranges.h"
#include "tests/unit/store/layer_harness.h"
#include "tests/unit/store/layer_model.h"
#include "tests/unit/store/seed_range.h"

namespace sidewinder {
namespace {

constexpr ReplicaId kFillerId = 1;
constexpr size_t kMaxModelCount = 7;

std::map<std::string, int>& GetLayerBranchCounts() {
  static std::map<std::string, int> counts;
  return counts;
}

struct LayerFaults {
  bool has_read_errors = false;
  bool has_corruption = false;
};

// The disk's size and its extent size.
std::pair<uint64_t, uint64_t> DrawGeometry(uint64_t seed) {
  return SeededRandom(~seed).DrawElement<std::pair<uint64_t, uint64_t>>(
      {{64 * kMiB, 256 * kKiB}, {128 * kMiB, kMiB}, {128 * kMiB, kMiB}, {4 * kTiB, kMiB}});
}

class LayerScenario {
 public:
  LayerScenario(uint64_t seed, LayerFaults faults)
      : harness_(DrawGeometry(seed).first, DrawGeometry(seed).second, seed), faults_(faults) {}

  void Run() {
    ExpectOk(harness_.CreateReplica(kFillerId));
    for (int round = 0; round < 6 && !testing::Test::HasFailure(); ++round) {
      if (can_fill_ && random_.DrawBool(0.2))
        ExpectOk(harness_.FillDisk(kFillerId, random_.DrawInteger(0, 8)));
      if (random_.DrawBool(0.3)) ExpectOk(harness_.WriteZeroes(kFillerId, {0, kMaxVolumeSize}));
      if (faults_.has_corruption) CorruptData();
      DrawFaults();
      max_pause_ = random_.DrawElement<Duration>({100us, 2ms, 50ms, 50ms, 1s});
      for (uint64_t count = random_.DrawInteger(1, max_request_count_); count > 0; --count)
        SendRequestAndPause();
      if (random_.DrawBool(0.8)) SendRequestsDuringMerge();
      random_.DrawBool(0.9) ? CrashAndMount() : RecoverWithoutMount();
      if (harness_.store) CheckAllLayers();
    }
    if (!testing::Test::HasFailure()) CheckDeletionOfAllButOneHead();
  }

 private:
  enum class Phase : uint8_t { kCreating, kSealed, kFilling, kConfirming, kReady, kDeleting, kGone };
  struct Entry {
    SnapshotKey key;
    LayerModel contents;
    Phase phase = Phase::kCreating;
    bool was_filling = false;
    uint64_t stream_offset = 0;
    uint64_t min_fill_offset = 0;
    LayerModel::WriteId acknowledged_write_id = 0;
  };
  using EntryPointer = std::shared_ptr<Entry>;

  static std::string Describe(SnapshotKey key) {
    return fmt::format("replica_id={} snapshot_id={}", key.replica_id, key.snapshot_id);
  }
  static void ExpectOk(const absl::Status& status, SnapshotKey key = {}) {
    if (!status.ok() && !testing::Test::HasFailure()) ADD_FAILURE() << Describe(key) << ": " << status;
  }

  void DrawFaults() {
    const double delay_probability = random_.DrawElement({0.0, 0.0, 0.02, 0.2});
    const double error_probability = random_.DrawElement({0.0, 0.0, 0.0, 0.0, 0.01, 0.2});
    may_fail_ = error_probability > 0 || faults_.has_read_errors;
    unreadable_ranges_ = {};
    for (int count = faults_.has_read_errors ? random_.DrawElement({2, 20, 60}) : 0; count > 0; --count)
      unreadable_ranges_.Add({DrawUsedOffset(), 1});
    harness_.disk->options() = {
        .get_extra_latency =
            [=, this](const auto&) {
              return random_.DrawBool(delay_probability) ? random_.DrawLogDuration(1ms, 3s) : 0s;
            },
        .should_fail =
            [=, this](const SimulatedDiskOperation& operation) {
              if (operation.kind == SimulatedDiskOperation::Kind::kWrite)
                unreadable_ranges_.Remove(operation.range);
              return (operation.kind == SimulatedDiskOperation::Kind::kRead &&
                      unreadable_ranges_.Overlaps(operation.range)) ||
                     random_.DrawBool(error_probability);
            }};
  }

  // In the data or in the checksum pages of the lowest extents.
  uint64_t DrawUsedOffset() {
    const StoreLayout& layout = harness_.layout;
    if (random_.DrawBool(0.97))
      return layout.GetExtentOffset(random_.DrawIndex(24)) +
             random_.DrawIndex(random_.DrawBool() ? 64 * kKiB : layout.extent_size);
    return layout.GetExtentOffset(layout.extent_count - ReservedArea(layout).GetRequiredExtentCount()) +
           random_.DrawIndex(4) * kBlockSize;
  }

  // Damage to the data of an unconfirmed direct write looks like a torn write, so a checkpoint comes first.
  void CorruptData() {
    harness_.scheduler.RunFor(12s);
    for (int count = 0; count < 40; ++count) {
      const uint64_t offset = AlignDown(DrawUsedOffset(), kSectorSize);
      const auto replica_offset =
          LayerModel::DecodeOffset(harness_.medium.ReadBytes({offset, kSectorSize}).span());
      if (!replica_offset) continue;
      corrupt_ranges_.Add(AlignOutward({*replica_offset, 1}, kBlockSize));
      harness_.FlipBits(offset + kSectorSize / 2);
    }
  }

  ByteRange DrawRange(uint64_t max_length) {
    const uint64_t extent_size = harness_.layout.extent_size;
    const uint64_t alignment =
        random_.DrawBool(misaligned_probability_)
            ? kSectorSize
            : random_.DrawElement({kBlockSize, kBlockSize, 16 * kKiB, 64 * kKiB, extent_size});
    const uint64_t length = std::min(max_length, alignment * random_.DrawElement({1, 1, 1, 2, 3, 8, 17}));
    uint64_t offset = random_.DrawInteger(0, window_.length - length);
    if (random_.DrawBool(0.6))
      offset = std::min(offset, AlignDown(offset, extent_size) + random_.DrawIndex(48 * kKiB));
    return {window_.offset + AlignDown(offset, alignment), length};
  }

  // Returns null if there is none.
  EntryPointer DrawEntry(Phase phase, std::optional<bool> is_head = std::nullopt) {
    std::vector<EntryPointer> matches;
    for (const auto& [key, entry] : entries_) {
      if (entry->phase == phase && is_head.value_or(key.snapshot_id == 0) == (key.snapshot_id == 0))
        matches.push_back(entry);
    }
    return matches.empty() ? nullptr : matches[random_.DrawIndex(matches.size())];
  }

  EntryPointer AddEntry(SnapshotKey key, LayerModel contents) {
    return entries_[key] = std::make_shared<Entry>(Entry{key, std::move(contents)});
  }

  // Counts the request, records the mark of a success, and rejects an error that has no cause.
  StatusCallback TrackRequest(const EntryPointer& entry, StatusCallback on_result,
                              bool may_allocate = false) {
    ++outstanding_count_;
    return [=, this, on_result = std::move(on_result)](const absl::Status& status) mutable {
      --outstanding_count_;
      const bool is_expected = may_fail_ ||
                               (may_allocate && can_fill_ && absl::IsResourceExhausted(status)) ||
                               (entry->phase >= Phase::kDeleting && absl::IsNotFound(status));
      if (!is_expected) ExpectOk(status, entry->key);
      if (status.ok()) marks_.push_back(harness_.store->GetWriteMark());
      on_result(status);
    };
  }

  // After a failure the phase stays, and the next check finds the outcome.
  StatusCallback TrackPhase(const EntryPointer& entry, Phase pending_phase, Phase next_phase) {
    entry->phase = pending_phase;
    return TrackRequest(entry, [=](const absl::Status& status) {
      if (status.ok() && entry->phase == pending_phase) entry->phase = next_phase;
    });
  }

  void SendRequestAndPause() {
    SendRequest();
    if (random_.DrawBool(0.7)) harness_.scheduler.RunFor(random_.DrawLogDuration(10us, max_pause_));
  }

  void SendRequest() {
    std::erase_if(entries_, [](const auto& entry) { return entry.second->phase == Phase::kGone; });
    if (const EntryPointer sealed = DrawEntry(Phase::kSealed); sealed && random_.DrawBool(0.5))
      SendConfirm(sealed);
    if (const EntryPointer filling = DrawEntry(Phase::kFilling); filling && random_.DrawBool(0.3))
      return ContinueFilling(filling);
    const EntryPointer head = DrawEntry(Phase::kReady, /*is_head=*/true);
    if (head == nullptr && DrawEntry(Phase::kCreating, /*is_head=*/true) == nullptr)
      return SendCreateReplica(nullptr);
    if (head == nullptr) return;
    if (random_.DrawBool(layer_probability_)) return SendLayerChange(head);
    const double choice = random_.DrawFraction();
    if (choice < sequential_probability_) return SendSequentialWrites(head);
    if (choice < 0.75) return SendWrite(head);
    const EntryPointer entry = DrawEntry(Phase::kReady);
    SendRead(entry, DrawRange(kMiB));
  }

  void SendLayerChange(const EntryPointer& head) {
    const double choice = random_.DrawFraction();
    const EntryPointer snapshot = DrawEntry(Phase::kReady, /*is_head=*/false);
    if (entries_.size() >= kMaxModelCount || choice < 0.35) {
      if (random_.DrawBool(snapshot == nullptr && entries_.size() >= kMaxModelCount ? 1 : 0.08))
        return SendDelete(head);
      const EntryPointer victim = random_.DrawBool(0.9)
                                      ? snapshot
                                      : DrawEntry(random_.DrawElement({Phase::kSealed, Phase::kFilling}));
      if (victim != nullptr) SendDelete(victim);
    } else if (choice < 0.85) {
      SendSeal(head);
    } else if (choice < 0.94) {
      SendCreateReplica(snapshot);
    } else {
      SendCreateFilling(snapshot == nullptr ? head : snapshot);
    }
  }

  static SnapshotLabel CreateLabel(SnapshotId snapshot_id) {
    return {snapshot_id, snapshot_id * kMiB, std::to_string(snapshot_id)};
  }

  EntryPointer SendSeal(const EntryPointer& head) {
    EntryPointer entry = AddEntry({head->key.replica_id, ++last_id_}, head->contents);
    harness_.snapshots().SealHead(head->key.replica_id, CreateLabel(last_id_),
                                  TrackPhase(entry, Phase::kCreating, Phase::kSealed));
    return entry;
  }

  void SendCreateReplica(const EntryPointer& parent) {
    const EntryPointer entry = AddEntry({++last_id_, 0}, parent ? parent->contents : LayerModel(window_));
    StatusCallback callback = TrackPhase(entry, Phase::kCreating, Phase::kReady);
    if (parent == nullptr) return harness_.store->CreateReplica(last_id_, "", std::move(callback));
    harness_.snapshots().CreateClone(last_id_, "", parent->key, std::move(callback));
  }

  // The snapshot starts empty if `base` is a head.
  void SendCreateFilling(const EntryPointer& base) {
    const auto [replica_id, base_id] = base->key;
    const EntryPointer entry =
        AddEntry({replica_id, ++last_id_}, base_id == 0 ? LayerModel(window_) : base->contents);
    entry->was_filling = true;
    harness_.snapshots().CreateFillingSnapshot(replica_id, CreateLabel(last_id_), base_id,
                                               TrackPhase(entry, Phase::kCreating, Phase::kFilling));
  }

  void ContinueFilling(const EntryPointer& entry) {
    if (entry->contents.HasOutstandingWrite() || random_.DrawBool(0.75)) return SendWrite(entry);
    if (random_.DrawBool()) return SendConfirm(entry);
    const uint64_t offset = ++last_id_;
    harness_.snapshots().StoreFillOffset(entry->key, offset,
                                         TrackRequest(entry, [=](const absl::Status& status) {
                                           if (status.ok()) entry->min_fill_offset = offset;
                                         }));
  }

  void SendConfirm(const EntryPointer& entry) {
    harness_.snapshots().ConfirmSnapshot(entry->key, TrackPhase(entry, Phase::kConfirming, Phase::kReady));
  }

  void SendDelete(const EntryPointer& entry) {
    const SnapshotKey key = entry->key;
    if (key.snapshot_id != 0)
      return harness_.snapshots().DeleteSnapshot(key, TrackPhase(entry, Phase::kDeleting, Phase::kGone));
    for (const auto& [other_key, other] : entries_) {
      if (other_key.replica_id == key.replica_id) other->phase = std::max(other->phase, Phase::kDeleting);
    }
    harness_.store->DeleteReplica(key.replica_id,
                                  TrackRequest(entry, [this, key](const absl::Status& status) {
                                    for (const auto& [other_key, other] : entries_) {
                                      if (status.ok() && other_key.replica_id == key.replica_id)
                                        other->phase = Phase::kGone;
                                    }
                                  }));
  }

  void SendWrite(const EntryPointer& entry) {
    const bool is_discard = random_.DrawBool(discard_probability_);
    ByteRange range = DrawRange(is_discard ? window_.length : kMiB);
    if (is_discard && random_.DrawBool(0.02)) range = {0, kMaxVolumeSize};
    WriteRange(entry, range, is_discard,
               random_.DrawBool(0.25) ? TrafficClass::kBackground : TrafficClass::kGuest);
  }

  void SendSequentialWrites(const EntryPointer& head) {
    for (uint64_t count = random_.DrawInteger(1, 4); count > 0; --count) {
      const uint64_t length = random_.DrawElement({68 * kKiB, 128 * kKiB, 256 * kKiB, 512 * kKiB, kMiB});
      const ByteRange range = window_.Intersect({window_.offset + head->stream_offset, length});
      head->stream_offset = (head->stream_offset + range.length) % window_.length;
      WriteRange(head, range, /*is_discard=*/false, TrafficClass::kGuest);
    }
  }

  // The result also reaches the snapshots that are sealed meanwhile.
  void WriteRange(const EntryPointer& entry, ByteRange range, bool is_discard, TrafficClass traffic_class) {
    const LayerModel::WriteId write_id = 2 * ++write_count_ + is_discard;
    entry->contents.StartWrite(write_id, range);
    auto finish_write = [this, entry, write_id](const absl::Status& status) {
      if (status.ok()) entry->acknowledged_write_id = std::max(entry->acknowledged_write_id, write_id);
      for (const auto& [key, other] : entries_) other->contents.FinishWrite(write_id, status);
    };
    StatusCallback callback = TrackRequest(entry, finish_write, /*may_allocate=*/true);
    const SnapshotKey key = entry->key;
    if (is_discard) {
      if (key.snapshot_id != 0)
        return harness_.snapshots().FillSnapshotWithZeroes(key, range, std::move(callback));
      return harness_.store->WriteZeroes(key.replica_id, range, {write_id, traffic_class},
                                         std::move(callback));
    }
    Buffer data = LayerModel::CreateData(write_id, range);
    if (key.snapshot_id != 0)
      return harness_.snapshots().FillSnapshot(key, range.offset, data, std::move(callback));
    harness_.store->Write(key.replica_id, range.offset, data, {write_id, traffic_class}, std::move(callback));
  }

  // After a damage error it reads the other sectors, and may repair a snapshot.
  void SendRead(const EntryPointer& entry, ByteRange range) {
    auto check_data =
        [=, this, read = entry->contents.StartRead(range),
         done = TrackRequest(entry, [](const absl::Status&) {})](absl::StatusOr<Buffer> data) mutable {
          if (data.ok()) ExpectOk(entry->contents.FinishRead(read, *data), entry->key);
          RangeSet damaged_ranges(GetDamagedRanges(data.status()));
          if (damaged_ranges.IsEmpty() || entry->phase != Phase::kReady)
            return done(damaged_ranges.IsEmpty() ? data.status() : absl::OkStatus());
          RangeSet other_ranges(std::array{range});
          other_ranges.Remove(damaged_ranges);
          for (const ByteRange part : other_ranges.GetRuns()) SendRead(entry, part);
          if (entry->key.snapshot_id != 0 && entry->contents.IsSettled(range) && random_.DrawBool(0.3))
            SendRepair(entry, range);
          damaged_ranges.Remove(corrupt_ranges_);
          done(damaged_ranges.IsEmpty() ? absl::OkStatus() : data.status());
        };
    const SnapshotKey key = entry->key;
    if (random_.DrawBool(0.8)) return harness_.StartRead(key, range, std::move(check_data));
    if (key.snapshot_id != 0) return harness_.snapshots().ScrubSnapshot(key, range, std::move(check_data));
    harness_.store->ReadAndScrub(key.replica_id, range, TrafficClass::kGuest, std::move(check_data));
  }

  void SendRepair(const EntryPointer& snapshot, ByteRange range) {
    harness_.snapshots().RepairSnapshot(snapshot->key, range.offset, snapshot->contents.CreateContents(range),
                                        TrackRequest(
                                            snapshot, [](const absl::Status&) {}, /*may_allocate=*/true));
  }

  // Requests or a crash close to a step of a merge, or inside a checkpoint, are otherwise rare.
  void SendRequestsDuringMerge() {
    if (random_.DrawBool(0.7)) SealAndDeleteSnapshot();
    if (const EntryPointer snapshot = DrawEntry(Phase::kReady, /*is_head=*/false)) SendDelete(snapshot);
    SendRequestsUntilEvent("store.merge_pass_started");
    SendRequestBurst();
    if (random_.DrawBool(0.8)) {
      SendRequestsUntilEvent(
          random_.DrawElement<std::string>({"store.merge_adopted_extent", "store.merge_filled_range",
                                            "store.merge_moved_zero_bits", "store.layer_removed"}));
    }
    if (random_.DrawBool(0.3)) RunUntilTableWrite();
    SendRequestBurst();
    for (uint64_t count = random_.DrawElement({0, 2, 6, 20, 60}); count > 0; --count)
      harness_.scheduler.RunNextEvent();
  }

  // That gives a merge into a head with few extents.
  void SealAndDeleteSnapshot() {
    const EntryPointer head = DrawEntry(Phase::kReady, /*is_head=*/true);
    if (head == nullptr) return;
    const EntryPointer snapshot = SendSeal(head);
    if (harness_.scheduler.RunUntil([&] { return snapshot->phase == Phase::kSealed; }, 5s))
      SendDelete(snapshot);
  }

  void SendRequestsUntilEvent(const std::string& event_name) {
    const int& event_count = GetLayerBranchCounts()[event_name];
    const auto has_event = [&, initial_count = event_count] { return event_count > initial_count; };
    const Duration max_pause = random_.DrawElement<Duration>({50ms, 500ms});
    for (int count = 0; count < 60; ++count) {
      if (harness_.scheduler.RunUntil(has_event, random_.DrawLogDuration(max_pause / 500, max_pause))) return;
      SendRequest();
    }
  }

  void SendRequestBurst() {
    for (uint64_t count = random_.DrawElement({0, 1, 3, 12}); count > 0; --count) {
      SendRequest();
      if (random_.DrawBool(0.2)) harness_.scheduler.RunNextEvent();
    }
  }

  void RunUntilTableWrite() {
    bool has_started = false;
    harness_.disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
      has_started |= operation.range.offset == harness_.layout.GetTablePageOffset(0);
    };
    std::ignore = harness_.scheduler.RunUntil([&] { return has_started; }, 6s);
    harness_.disk->options().observe_operation = nullptr;
  }

  void WaitForRequests() {
    EXPECT_TRUE(harness_.scheduler.RunUntil([&] { return outstanding_count_ == 0; }, 120s));
  }

  void RecoverWithoutMount() {
    harness_.disk->options() = {};
    harness_.scheduler.RunFor(
        15s);  // Operations in flight may still fail, and retained blocks wait for a retry.
    WaitForRequests();
    may_fail_ = false;
  }

  void CrashAndMount() {
    harness_.Crash(random_.DrawBool(0.7));
    while (random_.DrawBool(0.3)) {
      DrawFaults();
      MountStore(*harness_.loop, *harness_.disk,
                 {.server = StoreHarness::kServer, .accepts_unreadable_journal = false}, [this](auto store) {
                   if (store.ok()) harness_.store = std::move(*store);
                   if (!may_fail_) ExpectOk(store.status());
                 });
      for (uint64_t count = random_.DrawInteger(5, 600); count > 0; --count)
        harness_.scheduler.RunNextEvent();
      harness_.Crash(random_.DrawBool());
    }
    outstanding_count_ = 0;
    may_fail_ = false;
    for (const auto& [key, entry] : entries_) {
      entry->contents.FailOutstandingWrites();
      const bool is_unconfirmed =
          key.snapshot_id != 0 && !entry->was_filling && entry->phase <= Phase::kSealed;
      if (is_unconfirmed) entry->phase = Phase::kGone;
    }
    ExpectOk(harness_.Mount());
  }

  // Takes the phase of each entry from the store, which must agree with the acknowledged requests.
  void CheckPhases() {
    std::map<SnapshotKey, Phase> phases;
    for (const ReplicaId replica_id : harness_.store->ListReplicas()) {
      EXPECT_FALSE(harness_.store->HasLostWrites(replica_id));
      if (replica_id != kFillerId) phases[{replica_id, 0}] = Phase::kReady;
      for (const SnapshotInfo& info : harness_.snapshots().ListSnapshots(replica_id)) {
        const SnapshotKey key{replica_id, info.label.snapshot_id};
        ASSERT_TRUE(entries_.contains(key)) << Describe(key);
        EXPECT_EQ(info.label, CreateLabel(key.snapshot_id));
        const bool is_filling = info.state == SnapshotState::kFilling;
        EXPECT_GE(info.fill_offset, is_filling ? entries_.at(key)->min_fill_offset : 0);
        phases[key] = is_filling                             ? Phase::kFilling
                      : info.state == SnapshotState::kSealed ? Phase::kSealed
                                                             : Phase::kReady;
      }
    }
    for (const auto& [key, phase] : phases) ASSERT_TRUE(entries_.contains(key)) << Describe(key);
    for (const auto& [key, entry] : entries_) {
      const Phase phase = phases.contains(key) ? phases.at(key) : Phase::kGone;
      const bool is_open =
          entry->phase == Phase::kCreating || entry->phase == Phase::kDeleting ||
          (entry->phase == Phase::kConfirming && (!entry->was_filling || phase != Phase::kGone));
      EXPECT_TRUE(is_open || phase == entry->phase) << Describe(key);
      entry->phase = phase;
    }
  }

  void CheckAllLayers() {
    const std::vector<WriteMark> history = harness_.store->GetMountHistory();
    EXPECT_TRUE(std::ranges::all_of(marks_, [&](WriteMark mark) { return IsMarkCovered(mark, history); }));
    CheckPhases();
    for (const auto& [key, entry] : entries_) {
      if (entry->phase == Phase::kReady)
        ForEachPart(window_, kMiB, [&, &entry = entry](ByteRange range) { SendRead(entry, range); });
    }
    WaitForRequests();
    for (const auto& [key, entry] : entries_) {
      if (entry->phase == Phase::kReady) CheckRanges(*entry, *DrawEntry(Phase::kReady));
    }
  }

  void CheckRanges(const Entry& entry, const Entry& other) {
    const auto expect_coverage = [&](RangeSet ranges, const std::vector<ByteRange>& reported,
                                     const char* name) {
      ranges.Remove(RangeSet(reported));
      EXPECT_TRUE(ranges.IsEmpty()) << Describe(entry.key) << " has incomplete " << name;
    };
    const SnapshotStore& snapshots = harness_.snapshots();
    const auto [replica_id, snapshot_id] = entry.key;
    expect_coverage(entry.contents.FindDifferences(LayerModel(window_)),
                    snapshot_id == 0 ? harness_.store->GetAllocatedRanges(replica_id, window_)
                                     : snapshots.GetSnapshotAllocation(entry.key, window_).value(),
                    "allocated ranges");
    expect_coverage(entry.contents.FindDifferences(other.contents),
                    snapshots.GetChanges(entry.key, other.key, window_).value(), "changes");
    EXPECT_GE(harness_.store->GetLastWriteSequence(replica_id),
              snapshot_id == 0 ? entry.acknowledged_write_id : 0);
  }

  // The filler takes each extent as soon as it is free.
  void CheckDeletionOfAllButOneHead() {
    const EntryPointer head = DrawEntry(Phase::kReady, /*is_head=*/true);
    if (head == nullptr) return;
    const auto keep_disk_full = [&] {
      if (can_fill_) ExpectOk(harness_.FillDisk(kFillerId));
    };
    for (const auto& [key, entry] : entries_) {
      keep_disk_full();
      if (entry != head && entry->phase < Phase::kDeleting) SendDelete(entry);
      WaitForRequests();
    }
    for (int count = 0; count < 2000 && harness_.snapshots().GetLayerUsage().deleted_layer_count > 0;
         ++count) {
      keep_disk_full();
      harness_.scheduler.RunFor(50ms);
    }
    ASSERT_EQ(harness_.snapshots().GetLayerUsage().deleted_layer_count, 0);
    CheckAllLayers();
    const Store& store = *harness_.store;
    const ReplicaId replica_id = head->key.replica_id;
    std::vector<ByteRange> extents;
    for (const ByteRange range : store.GetAllocatedRanges(replica_id, {0, kMaxVolumeSize}))
      AppendRange(extents, AlignOutward(range, harness_.layout.extent_size));
    uint64_t head_size = 0;
    for (const ByteRange range : extents) head_size += range.length;
    EXPECT_EQ(store.GetUsage().allocated_bytes, head_size + store.GetAllocatedBytes(kFillerId));
    EXPECT_EQ(harness_.snapshots().GetInheritedBytes(replica_id), 0);
  }

  LayerHarness harness_;
  const LayerFaults faults_;
  SeededRandom& random_ = harness_.scheduler.random();
  const bool can_fill_ = harness_.disk->GetSize() < kGiB;
  // It spans two entries of zero bits.
  const ByteRange window_{62 * harness_.layout.extent_size,
                          harness_.layout.extent_size == kMiB ? 4 * kMiB : 2 * kMiB};
  const double misaligned_probability_ = random_.DrawElement({0.1, 0.5, 0.9});
  const double sequential_probability_ = random_.DrawElement({0.0, 0.02, 0.2});
  const double discard_probability_ = random_.DrawElement({0.05, 0.25, 0.5});
  const double layer_probability_ = random_.DrawElement({0.04, 0.1, 0.25});
  const uint64_t max_request_count_ = random_.DrawElement({30, 60, 200});  // Per round.
  Duration max_pause_{};
  std::map<SnapshotKey, EntryPointer> entries_;
  uint64_t last_id_ = kFillerId;  // Of replicas and snapshots.
  LayerModel::WriteId write_count_ = 0;
  std::vector<WriteMark> marks_;
  RangeSet unreadable_ranges_;  // On the disk.
  RangeSet corrupt_ranges_;     // In the window. Any layer may have damage there.
  bool may_fail_ = false;
  int outstanding_count_ = 0;
};

void RunLayerScenarios(LayerFaults faults, uint64_t default_seed_count) {
  rare_branch_hook = [](const char* name) { ++GetLayerBranchCounts()[name]; };
  ForEachSeed(default_seed_count, [&](uint64_t seed) { LayerScenario(seed, faults).Run(); });
  rare_branch_hook = nullptr;
  for (const auto& [name, count] : std::exchange(GetLayerBranchCounts(), {}))
    std::cout << name << ": " << count << "\n";
}

TEST(StoreLayerCrashTest, LayersKeepTheirContents) { RunLayerScenarios({}, 150); }

TEST(StoreLayerCrashTest, TransientReadErrorsDestroyNothing) {
  RunLayerScenarios({.has_read_errors = true}, 40);
}

TEST(StoreLayerCrashTest, CorruptionNeverSpreadsOrPassesForData) {
  RunLayerScenarios({.has_corruption = true}, 40);
}

}  // namespace
}  // namespace sidewinder
