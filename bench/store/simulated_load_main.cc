// Counts the device operations and bytes of a store's writes, and measures its throughput and longest wait on
// a simulated disk with a limited operation rate. Time is virtual, so a seed gives the same result on any
// machine. The data is zeroes, which the simulated disk stores without memory.

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/load/latency_histogram.h"
#include "bench/store/benchmark_layout.h"
#include "store/ranges.h"
#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

constexpr ReplicaId kReplicaId = 1;

struct SimulatedLoadConfig {
  uint64_t disk_size = 64 * kGiB;
  uint64_t working_set_size = 4 * kGiB;
  uint64_t request_size = kBlockSize;
  uint64_t misalignment = 0;
  bool prefills_volume = false;
  bool is_sequential = false;
  int queue_depth = 32;
  double write_fraction = 1;
  double rate = 0;
  uint64_t request_count = 200'000;
  double device_iops = 20'000;
  double device_latency_ms = 0.2;
  uint64_t snapshot_count = 0;
  double changed_fraction = 0.05;
  double seal_interval_ms = 0;
  uint64_t seed = 1;
};

class SimulatedLoad {
 public:
  explicit SimulatedLoad(const SimulatedLoadConfig& config)
      : config_(config), harness_({.size = config.disk_size}, config.seed), random_(config.seed) {}

  nlohmann::ordered_json Run() {
    ThrowIfError(harness_.Format());
    ThrowIfError(harness_.Mount());
    ThrowIfError(harness_.CreateReplica(kReplicaId));
    if (config_.prefills_volume) {
      ForEachPart({0, config_.working_set_size + kMiB}, kMiB,
                  [&](ByteRange part) { ThrowIfError(harness_.Write(kReplicaId, part.offset, zeroes_)); });
    }
    for (uint64_t index = 0; index < config_.snapshot_count; ++index) {
      if (index > 0) WriteRandomBlocks();
      ThrowIfError(harness_.AwaitResult([&](auto done) { CreateSnapshot(done); }));
    }
    ThrowIfError(harness_.LosePowerAndMount());
    LimitDevice();
    snapshot_timer_.emplace(*harness_.loop);
    if (config_.seal_interval_ms > 0) ScheduleSnapshot();
    const MonotonicTime start_time = next_due_time_ = harness_.scheduler.GetTime();
    for (int count = 0; count < config_.queue_depth; ++count) ScheduleRequest();
    SW_CHECK(harness_.scheduler.RunUntil([&] { return latency_.count() == config_.request_count; }, 1000h));
    const double seconds = ToSeconds(harness_.scheduler.GetTime() - start_time);
    snapshot_timer_->Cancel();
    harness_.scheduler.RunFor(60s);  // The counts include the remaining write-back.
    const double request_count = config_.request_count;
    using Kind = SimulatedDiskOperation::Kind;
    return {{"iops", request_count / seconds},
            {"reads_per_request", operation_counts_[Kind::kRead] / request_count},
            {"writes_per_request", operation_counts_[Kind::kWrite] / request_count},
            {"flushes_per_request", operation_counts_[Kind::kFlush] / request_count},
            {"guest_operations_per_request", guest_operation_count_ / request_count},
            {"read_kib_per_request", byte_counts_[Kind::kRead] / request_count / kKiB},
            {"written_kib_per_request", byte_counts_[Kind::kWrite] / request_count / kKiB},
            {"mean_ms", ToMilliseconds(total_latency_) / request_count},
            {"p99_ms", ToMilliseconds(latency_.GetPercentile(99))},
            {"max_ms", ToMilliseconds(latency_.max())}};
  }

 private:
  void WriteRandomBlocks() {
    const uint64_t block_count = config_.working_set_size / kBlockSize;
    for (uint64_t count = config_.changed_fraction * block_count; count > 0; --count)
      ThrowIfError(harness_.Write(kReplicaId, random_.DrawIndex(block_count) * kBlockSize,
                                  zeroes_.Slice(0, kBlockSize)));
  }

  void CreateSnapshot(StatusCallback callback) {
    SnapshotStore& snapshots = harness_.store->GetSnapshotStore();
    const SnapshotKey key{kReplicaId, ++last_snapshot_id_};
    snapshots.SealHead(kReplicaId, {key.snapshot_id},
                       [&snapshots, key, callback = std::move(callback)](const absl::Status& status) mutable {
                         ThrowIfError(status);
                         snapshots.ConfirmSnapshot(key, std::move(callback));
                       });
  }

  void ScheduleSnapshot() {
    snapshot_timer_->Start(std::chrono::duration_cast<Duration>(config_.seal_interval_ms * 1ms), [this] {
      CreateSnapshot(ThrowIfError);
      ScheduleSnapshot();
    });
  }

  // The device starts its operations in order, at most `device_iops` per second.
  void LimitDevice() {
    SimulatedDiskOptions& options = harness_.disk->options();
    options.min_latency = std::chrono::duration_cast<Duration>(config_.device_latency_ms * 0.9ms);
    options.max_latency = std::chrono::duration_cast<Duration>(config_.device_latency_ms * 1.1ms);
    options.get_extra_latency = [this](const SimulatedDiskOperation& operation) {
      ++operation_counts_[operation.kind];
      guest_operation_count_ += operation.traffic_class == TrafficClass::kGuest;
      byte_counts_[operation.kind] += operation.range.length;
      const MonotonicTime now = harness_.scheduler.GetTime();
      const MonotonicTime start_time = std::max(now, device_idle_time_);
      device_idle_time_ = start_time + std::chrono::duration_cast<Duration>(1s / config_.device_iops);
      return start_time - now;
    };
  }

  void ScheduleRequest() {
    if (scheduled_count_ == config_.request_count) return;
    ++scheduled_count_;
    const MonotonicTime now = harness_.scheduler.GetTime();
    if (config_.rate == 0) return SendRequest(now);
    next_due_time_ += std::chrono::duration_cast<Duration>(1s / config_.rate);
    timers_.emplace_back(*harness_.loop)
        .Start(std::max<Duration>(next_due_time_ - now, 0s),
               [this, due_time = next_due_time_] { SendRequest(due_time); });
  }

  void SendRequest(MonotonicTime due_time) {
    const uint64_t stride = AlignUp(config_.request_size, kBlockSize);
    const uint64_t slot_count = config_.working_set_size / stride;
    const uint64_t slot = config_.is_sequential ? next_slot_++ % slot_count : random_.DrawIndex(slot_count);
    const ByteRange range{slot * stride + config_.misalignment, config_.request_size};
    auto finish = [this, due_time](const absl::Status& status) {
      ThrowIfError(status);
      total_latency_ += harness_.scheduler.GetTime() - due_time;
      latency_.Record(harness_.scheduler.GetTime() - due_time);
      ScheduleRequest();
    };
    if (random_.DrawBool(config_.write_fraction))
      return harness_.store->Write(kReplicaId, range.offset, zeroes_.Slice(0, range.length), {}, finish);
    harness_.store->Read(kReplicaId, range, TrafficClass::kGuest,
                         [finish](const absl::StatusOr<Buffer>& data) { finish(data.status()); });
  }

  const SimulatedLoadConfig config_;
  StoreHarness harness_;
  SeededRandom random_;
  const Buffer zeroes_ = Buffer::AllocateZeroed(kMiB);
  std::deque<Timer> timers_;
  std::optional<Timer> snapshot_timer_;
  SnapshotId last_snapshot_id_ = 0;
  Duration total_latency_{};
  MonotonicTime next_due_time_;
  MonotonicTime device_idle_time_;
  uint64_t scheduled_count_ = 0;
  uint64_t next_slot_ = 0;
  uint64_t guest_operation_count_ = 0;  // Journal batches, direct writes and guest reads.
  LatencyHistogram latency_;
  std::map<SimulatedDiskOperation::Kind, uint64_t> operation_counts_;
  std::map<SimulatedDiskOperation::Kind, uint64_t> byte_counts_;
};

void AddOptions(CLI::App& app, SimulatedLoadConfig& config) {
  const auto add_size = [&](const std::string& name, uint64_t& size, uint64_t minimum, uint64_t maximum,
                            const std::string& description) {
    app.add_option(name, size, description)
        ->transform(CLI::AsSizeValue(false))
        ->check(CLI::Range(minimum, maximum));
  };
  add_size("--disk-size", config.disk_size, kMinDiskSize, 15 * kTiB, "Size of the disk");
  add_size("--working-set", config.working_set_size, kMiB, kTiB, "Bytes that the requests touch");
  add_size("--request-size", config.request_size, kSectorSize, kMiB, "Size of each request");
  add_size("--misalignment", config.misalignment, 0, kBlockSize, "Added to each aligned offset");
  app.add_flag("--prefill", config.prefills_volume, "First write the whole working set");
  app.add_flag("--sequential", config.is_sequential, "Use consecutive offsets");
  app.add_option("--queue-depth", config.queue_depth, "Requests in flight")->check(CLI::PositiveNumber);
  app.add_option("--write-fraction", config.write_fraction, "Fraction of requests that write")
      ->check(CLI::Range(0., 1.));
  app.add_option("--rate", config.rate, "Requests per second; 0 selects a closed loop")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--count", config.request_count, "Number of requests")->check(CLI::PositiveNumber);
  app.add_option("--device-iops", config.device_iops, "Limit of the disk")->check(CLI::PositiveNumber);
  app.add_option("--device-latency-ms", config.device_latency_ms, "Latency of the disk without a queue")
      ->check(CLI::PositiveNumber);
  app.add_option("--snapshots", config.snapshot_count, "Snapshots to take before the load");
  app.add_option("--changed-fraction", config.changed_fraction, "Random writes between those, per block")
      ->check(CLI::Range(0., 1.));
  app.add_option("--seal-interval-ms", config.seal_interval_ms,
                 "Time between snapshots during the load; 0 takes none")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--seed", config.seed, "Selects the offsets and the latencies");
}

}  // namespace
}  // namespace sidewinder

int main(int argument_count, char** arguments) try {
  CLI::App app("Measures one disk's store on a simulated disk.");
  app.option_defaults()->always_capture_default();
  sidewinder::SimulatedLoadConfig config;
  sidewinder::AddOptions(app, config);
  CLI11_PARSE(app, argument_count, arguments);
  if ((config.request_size | config.misalignment) % sidewinder::kSectorSize != 0)
    throw std::runtime_error("--request-size and --misalignment must be multiples of 512");
  std::cout << sidewinder::SimulatedLoad(config).Run() << "\n";
  return 0;
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << "\n";
  return 1;
}
