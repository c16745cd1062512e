// Runs random requests against a model while the disk reorders, hangs, fails and loses power.
// SIDEWINDER_STORE_FIRST_SEED and SIDEWINDER_STORE_SEED_COUNT select other seeds.

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/coverage.h"
#include "store/ranges.h"
#include "tests/unit/store/replica_model.h"
#include "tests/unit/store/seed_range.h"
#include "tests/unit/store/stored_metadata.h"

namespace sidewinder {
namespace {

constexpr uint64_t kReplicaSize = 3 * kMiB;
constexpr size_t kReplicaCount = 3;

MediumOptions DrawMedium(uint64_t seed) {
  SeededRandom random(~seed);
  // The smallest disk fills up, and the largest has units of several blocks.
  return {.size = random.DrawElement({kMinDiskSize, kMinDiskSize, 128 * kMiB, 4 * kTiB}),
          .sector_size = random.DrawElement<uint32_t>({512, 4096}),
          .garbage_offset = kHeaderAreaSize};
}

struct ScenarioOptions {
  bool has_read_errors = false;
  bool is_misaligned = false;   // Most ranges start or end inside a block.
  bool converts_table = false;  // Rounds start with the checksum table of format 4.
  bool is_in_file_system = false;
};

class CrashScenario {
 public:
  CrashScenario(uint64_t seed, ScenarioOptions options)
      : harness_(DrawMedium(seed), seed),
        random_(harness_.scheduler.random()),
        has_read_errors_(options.has_read_errors),
        is_misaligned_(options.is_misaligned),
        converts_table_(options.converts_table),
        is_in_file_system_(options.is_in_file_system) {}

  void Run() {
    ExpectOk(harness_.Format());
    ExpectOk(harness_.Mount());
    for (int round = 0; round < 6 && !testing::Test::HasFailure(); ++round) {
      if (converts_table_ && random_.DrawBool(0.7)) RevertTable();
      if (random_.DrawBool(0.1)) AddUnwritableBlocks();
      DrawFaults();
      const Duration max_pause = random_.DrawElement<Duration>({100us, 2ms, 100ms, 3s});
      for (uint64_t count = random_.DrawInteger(1, 250); count > 0; --count) {
        SendRequest();
        if (random_.DrawBool(0.7)) harness_.scheduler.RunFor(random_.DrawLogDuration(10us, max_pause));
      }
      if (random_.DrawBool(0.2)) CheckRecoveryWithoutMount();
      if (random_.DrawBool(0.4)) RunUntilTableWrite();
      if (is_misaligned_ && random_.DrawBool()) SendRequestsDuringCheckpoint();
      CrashAndMount();
      if (harness_.store) CheckMountedStore();
    }
  }

 private:
  struct Replica {
    ReplicaModel data;
    bool must_exist = false;
    bool must_not_exist = false;
    bool is_deleting = false;
    int acknowledged_version = 0;  // Of the metadata.
    int last_version = 0;
    uint64_t stream_offset = 0;
  };

  static void ExpectOk(const absl::Status& status) {
    if (!status.ok() && !testing::Test::HasFailure()) ADD_FAILURE() << status;
  }

  void RevertTable() {
    if (harness_.disk->GetSize() > kGiB || !unwritable_offsets_.empty() ||
        harness_.store->GetUsage().remapped_block_count > 0)
      return;
    RevertToSectorPages(harness_, harness_.disk->GetSize());
    ExpectOk(harness_.Mount());
  }

  void DrawFaults() {
    const double delay_probability = random_.DrawElement({0.0, 0.02, 0.3});
    error_probability_ = random_.DrawElement({0.0, 0.0, 0.0, 0.01, 0.3});
    if (has_read_errors_) DrawUnreadableBlocks();
    harness_.disk->options() = {
        .get_extra_latency =
            [=, this](const auto&) {
              return random_.DrawBool(delay_probability) ? random_.DrawLogDuration(1ms, 10s) : 0s;
            },
        .should_fail =
            [this](const auto& operation) {
              return IsUnwritable(operation) || IsUnreadable(operation) ||
                     random_.DrawBool(error_probability_);
            },
        .is_in_file_system = is_in_file_system_};
  }

  // The blocks are in the parts of each area that the scenario uses.
  void AddUnwritableBlocks() {
    const StoreLayout layout = ChooseLayout(harness_.disk->GetSize());
    const ReservedArea area = harness_.GetReservedArea();
    for (int count = 0; count < 8; ++count) {
      const ByteRange range = random_.DrawElement<ByteRange>({{layout.GetCheckpointOffset(0), kBlockSize},
                                                              {layout.GetMarkerOffset(0), 16 * kKiB},
                                                              {layout.GetSegmentOffset(0), kMiB},
                                                              {layout.GetTablePageOffset(0), kBlockSize},
                                                              {layout.GetExtentOffset(0), 64 * kKiB},
                                                              {layout.GetExtentOffset(0), kReplicaSize},
                                                              {area.GetSlotOffset(0), 16 * kKiB},
                                                              {area.GetLogBlockOffset(0, 0), 16 * kKiB},
                                                              {kHeaderSpareOffset, 64 * kKiB}});
      unwritable_offsets_.insert(range.offset + random_.DrawIndex(range.length / kBlockSize) * kBlockSize);
    }
  }

  // Requests may fail meanwhile, but all data must be back when the errors end.
  void DrawUnreadableBlocks() {
    error_probability_ = std::max(error_probability_, 1e-9);
    unreadable_ranges_ = {};
    const StoreLayout layout = ChooseLayout(harness_.disk->GetSize());
    const ReservedArea area = harness_.GetReservedArea();
    for (uint64_t count = random_.DrawElement({1, 8, 40}); count > 0; --count) {
      const ByteRange range =
          random_.DrawElement<ByteRange>({{layout.GetExtentOffset(random_.DrawIndex(8)), 32 * kKiB},
                                          {layout.GetExtentOffset(random_.DrawIndex(24)), 32 * kKiB},
                                          {layout.GetSegmentOffset(0), kMiB},
                                          {area.GetSlotOffset(0), 32 * kKiB}});
      unreadable_ranges_.Add({range.offset + random_.DrawIndex(range.length), 1});
    }
  }

  bool IsUnreadable(const SimulatedDiskOperation& operation) {
    if (operation.kind == SimulatedDiskOperation::Kind::kWrite) unreadable_ranges_.Remove(operation.range);
    return operation.kind == SimulatedDiskOperation::Kind::kRead &&
           unreadable_ranges_.Overlaps(operation.range);
  }

  bool IsUnwritable(const SimulatedDiskOperation& operation) const {
    return operation.kind == SimulatedDiskOperation::Kind::kWrite &&
           unwritable_offsets_.lower_bound(operation.range.offset) !=
               unwritable_offsets_.lower_bound(operation.range.end());
  }

  void KeepOnlyUnwritableBlocks() {
    harness_.disk->options() = {
        .should_fail = [this](const auto& operation) { return IsUnwritable(operation); }};
  }

  ByteRange DrawMisalignedRange() {
    const uint64_t length = kSectorSize * random_.DrawElement({1, 1, 3, 7, 8, 8, 17, 40});
    const uint64_t max_offset = random_.DrawElement({32 * kKiB, 256 * kKiB, kReplicaSize - length});
    return {AlignDown(random_.DrawInteger(0, max_offset), kSectorSize), length};
  }

  ByteRange DrawRange(uint64_t max_length) {
    if (is_misaligned_ && random_.DrawBool(0.9)) return DrawMisalignedRange();
    const uint64_t alignment =
        random_.DrawElement({kSectorSize, kBlockSize, 16 * kKiB, 64 * kKiB, 256 * kKiB});
    const uint64_t length = std::min(max_length, alignment * random_.DrawElement({1, 1, 1, 2, 3, 11}));
    const uint64_t max_offset = random_.DrawBool(0.3) ? 32 * kKiB : kReplicaSize - length;
    return {AlignDown(random_.DrawInteger(0, max_offset), alignment), length};
  }

  // Counts the request, records the mark of a success, and rejects an error that has no cause.
  template <typename Function>
  StatusCallback TrackRequest(const Replica& replica, Function on_result) {
    ++outstanding_count_;
    return [this, &replica, on_result](const absl::Status& status) {
      --outstanding_count_;
      const bool is_full = absl::IsResourceExhausted(status) && harness_.disk->GetSize() == kMinDiskSize;
      if (error_probability_ == 0 && !is_full && replica.must_exist) ExpectOk(status);
      if (status.ok()) marks_.push_back(harness_.store->GetWriteMark());
      on_result(status.ok());
    };
  }

  void SendRequest() {
    ReplicaId& replica_id = active_ids_[random_.DrawIndex(kReplicaCount)];
    if (replica_id == 0 || replicas_.at(replica_id).must_not_exist) {
      replica_id = replicas_.size() + 1;
      replicas_.emplace(replica_id, Replica{ReplicaModel(replica_id, kReplicaSize)});
    }
    Replica& replica = replicas_.at(replica_id);
    const double choice = random_.DrawFraction();
    if (choice < 0.005 || (replica.is_deleting && choice < 0.5)) return SendDelete(replica_id, replica);
    if (!replica.must_exist && !replica.is_deleting) return SendCreate(replica_id, replica);
    if (choice < sequential_probability_) return SendSequentialWrites(replica_id, replica);
    if (choice < 0.55) return SendWrite(replica_id, replica, false);
    if (choice < 0.70) return SendWrite(replica_id, replica, true);
    if (choice < 0.92) return SendRead(replica_id, replica, DrawRange(kMiB));
    if (choice < 0.96) return SendMetadata(replica_id, replica);
    const auto sequence = replica.data.GetLastWriteId() * random_.DrawInteger(8, 10) / 10;
    replica.data.ClearIntent(sequence);
    harness_.store->ClearIntent(replica_id, sequence, TrackRequest(replica, [](bool) {}));
  }

  void SendCreate(ReplicaId replica_id, Replica& replica) {
    replica.must_exist = IsListed(replica_id);
    if (replica.must_exist) return;
    auto on_result = [&replica](bool succeeded) { replica.must_exist |= succeeded && !replica.is_deleting; };
    harness_.store->CreateReplica(replica_id, "0", TrackRequest(replica, on_result));
  }

  void SendDelete(ReplicaId replica_id, Replica& replica) {
    replica.must_exist = false;
    replica.is_deleting = true;
    harness_.store->DeleteReplica(replica_id, [&replica](const absl::Status& status) {
      replica.must_not_exist |= status.ok() || absl::IsNotFound(status);
    });
  }

  void SendMetadata(ReplicaId replica_id, Replica& replica) {
    const int version = ++replica.last_version;
    auto on_result = [&replica, version](bool succeeded) {
      if (succeeded) replica.acknowledged_version = std::max(replica.acknowledged_version, version);
    };
    harness_.store->SetMetadata(replica_id, std::to_string(version), TrackRequest(replica, on_result));
  }

  void SendWrite(ReplicaId replica_id, Replica& replica, bool is_zeroes) {
    WriteRange(replica_id, replica, DrawRange(is_zeroes ? kReplicaSize : kMiB), is_zeroes,
               random_.DrawBool(0.25) ? TrafficClass::kBackground : TrafficClass::kGuest);
  }

  void SendSequentialWrites(ReplicaId replica_id, Replica& replica) {
    for (uint64_t count = random_.DrawInteger(1, 4); count > 0; --count) {
      const uint64_t length = random_.DrawElement({68 * kKiB, 128 * kKiB, 256 * kKiB, 512 * kKiB, kMiB});
      const ByteRange range = ByteRange{replica.stream_offset, length}.Intersect({0, kReplicaSize});
      replica.stream_offset = range.end() % kReplicaSize;
      WriteRange(replica_id, replica, range, /*is_zeroes=*/false, TrafficClass::kGuest);
    }
  }

  void WriteRange(ReplicaId replica_id, Replica& replica, ByteRange range, bool is_zeroes,
                  TrafficClass traffic_class) {
    const ReplicaModel::WriteId write_id = replica.data.StartWrite(range, is_zeroes);
    const StoreWriteOptions options{write_id, traffic_class};
    StatusCallback callback = TrackRequest(replica, [&replica, write_id](bool succeeded) {
      ExpectOk(replica.data.FinishWrite(write_id, succeeded));
    });
    if (is_zeroes) return harness_.store->WriteZeroes(replica_id, range, options, std::move(callback));
    harness_.store->Write(replica_id, range.offset, replica.data.CreateData(write_id), options,
                          std::move(callback));
  }

  void SendRead(ReplicaId replica_id, Replica& replica, ByteRange range) {
    auto check_data = [&replica, read = replica.data.StartRead(range),
                       done = TrackRequest(replica, [](bool) {})](absl::StatusOr<Buffer> data) mutable {
      if (data.ok()) ExpectOk(replica.data.FinishRead(read, *data));
      done(data.status());
    };
    harness_.store->Read(replica_id, range, TrafficClass::kGuest, std::move(check_data));
  }

  bool IsListed(ReplicaId replica_id) const {
    return std::ranges::count(harness_.store->ListReplicas(), replica_id) == 1;
  }

  void WaitForRequests() {
    EXPECT_TRUE(harness_.scheduler.RunUntil([&] { return outstanding_count_ == 0; }, 120s));
  }

  void CheckRecoveryWithoutMount() {
    KeepOnlyUnwritableBlocks();
    harness_.scheduler.RunFor(11s);  // Operations that are already in flight may still fail.
    WaitForRequests();
    error_probability_ = 0;
    for (int count = 0; count < 20; ++count) SendRequest();
    WaitForRequests();
  }

  // A crash in the middle of a checkpoint is otherwise rare.
  void RunUntilTableWrite() {
    const StoreLayout layout = ChooseLayout(harness_.disk->GetSize());
    bool has_started = false;
    harness_.disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
      has_started |= operation.range.offset == layout.GetTablePageOffset(0);
    };
    std::ignore = harness_.scheduler.RunUntil([&] { return has_started; }, 6s);
    harness_.disk->options().observe_operation = nullptr;
  }

  void SendRequestsDuringCheckpoint() {
    bool has_started = false;
    harness_.disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
      has_started |= operation.kind == SimulatedDiskOperation::Kind::kFlush;
    };
    std::ignore = harness_.scheduler.RunUntil([&] { return has_started; }, 6s);
    harness_.disk->options().observe_operation = nullptr;
    for (uint64_t count = random_.DrawInteger(1, 150); count > 0; --count) {
      SendRequest();
      for (uint64_t event_count = random_.DrawInteger(0, 6); event_count > 0; --event_count)
        harness_.scheduler.RunNextEvent();
    }
  }

  void CrashAndMount() {
    harness_.Crash(random_.DrawBool(0.7));
    while (random_.DrawBool(0.4)) {
      DrawFaults();
      MountStore(*harness_.loop, *harness_.disk,
                 {.server = StoreHarness::kServer, .accepts_unreadable_journal = false}, [this](auto store) {
                   if (store.ok()) harness_.store = std::move(*store);
                   if (error_probability_ == 0) ExpectOk(store.status());
                 });
      for (uint64_t count = random_.DrawInteger(5, has_read_errors_ ? 2000 : 80); count > 0; --count)
        harness_.scheduler.RunNextEvent();
      harness_.Crash(random_.DrawBool());
    }
    outstanding_count_ = 0;
    error_probability_ = 0;
    for (auto& [replica_id, replica] : replicas_) replica.data.Crash();
    KeepOnlyUnwritableBlocks();
    ExpectOk(harness_.Mount());
  }

  void CheckMountedStore() {
    const std::vector<WriteMark> history = harness_.store->GetMountHistory();
    EXPECT_TRUE(std::ranges::all_of(marks_, [&](WriteMark mark) { return IsMarkCovered(mark, history); }));
    uint64_t used_extent_size = 0;
    const uint64_t extent_size = ChooseLayout(harness_.disk->GetSize()).extent_size;
    for (auto& [replica_id, replica] : replicas_) {
      const bool exists = IsListed(replica_id);
      ASSERT_FALSE(exists ? replica.must_not_exist : replica.must_exist) << "replica_id=" << replica_id;
      replica.must_exist = exists;
      replica.must_not_exist = !exists;
      replica.is_deleting = false;
      if (!exists) continue;
      CheckReplica(replica_id, replica);
      std::vector<ByteRange> extents;
      for (const ByteRange range : harness_.store->GetAllocatedRanges(replica_id, {0, kReplicaSize})) {
        AppendRange(extents, AlignOutward(range, extent_size));
      }
      for (const ByteRange range : extents) used_extent_size += range.length;
    }
    EXPECT_EQ(harness_.store->GetUsage().allocated_bytes, used_extent_size);
  }

  void CheckReplica(ReplicaId replica_id, Replica& replica) {
    const Store& store = *harness_.store;
    ForEachPart({0, kReplicaSize}, kMiB, [&](ByteRange range) { SendRead(replica_id, replica, range); });
    WaitForRequests();
    ExpectOk(replica.data.CheckIntent(store.GetIntentRanges(replica_id)));
    ExpectOk(replica.data.CheckAllocation(store.GetAllocatedRanges(replica_id, {0, kReplicaSize})));
    EXPECT_GE(store.GetLastWriteSequence(replica_id), replica.data.GetLastAcknowledgedId());
    const int version = std::stoi(store.GetMetadata(replica_id));
    EXPECT_GE(version, std::exchange(replica.acknowledged_version, version));
  }

  StoreHarness harness_;
  SeededRandom& random_;
  const bool has_read_errors_;
  const bool is_misaligned_;
  const bool converts_table_;
  const bool is_in_file_system_;
  RangeSet unreadable_ranges_;
  std::map<ReplicaId, Replica> replicas_;
  std::array<ReplicaId, kReplicaCount> active_ids_{};
  std::vector<WriteMark> marks_;
  std::set<uint64_t> unwritable_offsets_;
  const double sequential_probability_ = random_.DrawElement({0.0, 0.0, 0.1, 0.45});
  double error_probability_ = 0;
  int outstanding_count_ = 0;
};

void RunCrashScenarios(ScenarioOptions options) {
  static std::map<std::string, int> branch_counts;
  rare_branch_hook = [](const char* name) { ++branch_counts[name]; };
  ForEachSeed(/*default_seed_count=*/100, [&](uint64_t seed) { CrashScenario(seed, options).Run(); });
  rare_branch_hook = nullptr;
  for (const auto& [name, count] : branch_counts) std::cout << name << ": " << count << "\n";
}

TEST(StoreCrashTest, KeepsItsContractUnderRandomFaults) { RunCrashScenarios({}); }

TEST(StoreCrashTest, PreallocatedJournalKeepsTheContract) { RunCrashScenarios({.is_in_file_system = true}); }

TEST(StoreCrashTest, TransientReadErrorsDestroyNothing) { RunCrashScenarios({.has_read_errors = true}); }

TEST(StoreCrashTest, MisalignedWritesKeepTheContract) { RunCrashScenarios({.is_misaligned = true}); }

TEST(StoreCrashTest, MisalignedWritesSurviveTransientReadErrors) {
  RunCrashScenarios({.has_read_errors = true, .is_misaligned = true});
}

TEST(StoreCrashTest, ConversionKeepsTheContract) {
  RunCrashScenarios({.is_misaligned = true, .converts_table = true});
}

TEST(StoreCrashTest, ConversionSurvivesTransientReadErrors) {
  RunCrashScenarios({.has_read_errors = true, .converts_table = true});
}

}  // namespace
}  // namespace sidewinder
