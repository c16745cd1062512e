#include "disk/fault_injecting_disk.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "base/check.h"

namespace sidewinder {
namespace {

constexpr MonotonicTime kEndOfFault = MonotonicTime::max();
constexpr double kStandardNormalP99 = 2.3263478740;
constexpr Duration kDefaultMaxDelay = 24h;

// Adapts an event loop to the standard's random distributions.
struct LoopRandomEngine {
  using result_type = uint64_t;
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() { return loop.GenerateRandom(); }

  EventLoop& loop;
};

// What one fault does to one operation. The default lets it pass.
struct FaultEffect {
  bool fails = false;
  MonotonicTime release_time;
};

// A visitor of DiskFault.
struct EffectSampler {
  FaultEffect operator()(const FreezeFault& fault) const { return HoldIf(Matches(fault.operations)); }
  FaultEffect operator()(const HangFault& fault) { return HoldIf(DrawBernoulli(fault.probability)); }
  FaultEffect operator()(const FailFault& fault) {
    return {.fails = Matches(fault.operations) && DrawBernoulli(fault.probability)};
  }

  FaultEffect operator()(const SlowFault& fault) {
    const double sigma = std::log(ToSeconds(fault.p99) / ToSeconds(fault.median)) / kStandardNormalP99;
    const auto delay = fault.median * std::exp(sigma * std::normal_distribution()(random_engine));
    const Duration max_delay = fault.maximum.value_or(kDefaultMaxDelay);
    return {.release_time =
                current_time + (delay < max_delay ? std::chrono::round<Duration>(delay) : max_delay)};
  }

  FaultEffect operator()(const LimitFault& fault) const {
    const auto get_service_time = [](uint64_t amount, uint64_t rate) {
      return rate == 0 ? 0ns : Duration(amount * std::nano::den / rate);
    };
    const Duration service_time = std::max(get_service_time(1, fault.operations_per_second),
                                           get_service_time(byte_count, fault.bytes_per_second));
    MonotonicTime queue_end_time = fault.queue_end_time->load();
    MonotonicTime release_time;
    do {
      release_time = std::max(queue_end_time, current_time) + service_time;
    } while (!fault.queue_end_time->compare_exchange_weak(queue_end_time, release_time));
    return {.release_time = release_time};
  }

  static FaultEffect HoldIf(bool condition) {
    return condition ? FaultEffect{.release_time = kEndOfFault} : FaultEffect{};
  }
  bool Matches(OperationFilter filter) const {
    return filter != (is_write ? OperationFilter::kReads : OperationFilter::kWrites);
  }
  bool DrawBernoulli(double probability) { return std::bernoulli_distribution(probability)(random_engine); }

  LoopRandomEngine random_engine;
  MonotonicTime current_time;
  bool is_write;
  uint64_t byte_count;
};

// A busy slow disk completes operations in batches, as with interrupt coalescing. One timer wake-up for each
// would cost more CPU time than the operation. See journal/scale-benchmarks.md.
Duration GetMinReleaseInterval(const DiskFault& fault) {
  const auto* slow_fault = std::get_if<SlowFault>(&fault);
  return slow_fault != nullptr ? std::min<Duration>(slow_fault->median / 12, 2ms) : Duration::zero();
}

}  // namespace

FaultInjectingDisk::FaultInjectingDisk(EventLoop& loop, std::unique_ptr<Disk> disk)
    : loop_(loop), disk_(std::move(disk)) {}

void FaultInjectingDisk::SetFault(const DiskFault& fault, std::optional<Duration> duration) {
  SW_CHECK(ValidateFault(fault).ok());
  const size_t stage_index = fault.index();
  OperationList operations = RemoveStage(stage_index);
  Stage& stage = stages_.try_emplace(stage_index, loop_, fault).first->second;
  if (duration) stage.expiry_timer.Start(*duration, [this, stage_index] { EndFault(stage_index); });
  for (auto& operation : operations) AdvanceOperation(std::move(operation), stage_index);
}

void FaultInjectingDisk::ClearFaults() {
  // From the last stage, so that released operations meet no other fault.
  while (!stages_.empty()) EndFault(stages_.rbegin()->first);
}

FaultInjectingDisk::OperationList FaultInjectingDisk::RemoveStage(size_t stage_index) {
  OperationList operations;
  if (auto node = stages_.extract(stage_index)) {
    for (auto& [release_time, operation] : node.mapped().operations)
      operations.push_back(std::move(operation));
  }
  return operations;
}

void FaultInjectingDisk::EndFault(size_t stage_index) {
  OperationList operations = RemoveStage(stage_index);
  std::shuffle(operations.begin(), operations.end(), LoopRandomEngine{loop_});
  for (auto& operation : operations) AdvanceOperation(std::move(operation), stage_index + 1);
}

void FaultInjectingDisk::AdvanceOperation(std::unique_ptr<Operation> operation, size_t first_stage_index) {
  EffectSampler sampler{{loop_}, loop_.GetTime(), operation->is_write, operation->byte_count};
  for (auto entry = stages_.lower_bound(first_stage_index); entry != stages_.end(); ++entry) {
    Stage& stage = entry->second;
    const FaultEffect effect = std::visit(sampler, stage.fault);
    if (effect.fails) {
      return loop_.Post(scope_.Bind([operation = std::move(operation)] {
        operation->Dispatch(absl::ErrnoToStatus(EIO, "disk operation"));
      }));
    }
    if (effect.release_time > sampler.current_time) {
      const auto position = stage.operations.emplace(effect.release_time, std::move(operation));
      if (position == stage.operations.begin()) ScheduleRelease(stage);
      return;
    }
  }
  operation->Dispatch(absl::OkStatus());
}

void FaultInjectingDisk::ScheduleRelease(Stage& stage) {
  if (stage.operations.empty() || stage.operations.begin()->first == kEndOfFault) return;
  const MonotonicTime release_time = std::max(stage.operations.begin()->first, stage.earliest_release_time);
  stage.release_timer.Start(release_time - loop_.GetTime(), [this, &stage] {
    const Duration interval = GetMinReleaseInterval(stage.fault);
    stage.earliest_release_time = loop_.GetTime() + interval;
    const MonotonicTime batch_end_time = loop_.GetTime() + interval / 2;  // Keeps the mean delay.
    auto& operations = stage.operations;
    while (!operations.empty() && operations.begin()->first <= batch_end_time)
      AdvanceOperation(std::move(operations.extract(operations.begin()).mapped()), stage.fault.index() + 1);
    ScheduleRelease(stage);
  });
}

uint64_t FaultInjectingDisk::GetByteCount(TrafficClass traffic_class) const {
  return byte_counts_[static_cast<size_t>(traffic_class)].load(std::memory_order_relaxed);
}

// Only the loop's thread writes the counters, so they need no atomic addition.
void FaultInjectingDisk::CountBytes(TrafficClass traffic_class, uint64_t byte_count) {
  byte_counts_[static_cast<size_t>(traffic_class)].store(GetByteCount(traffic_class) + byte_count,
                                                         std::memory_order_relaxed);
}

template <typename Callback, typename Forward>
void FaultInjectingDisk::StartOperation(bool is_write, uint64_t byte_count, Callback callback,
                                        Forward forward) {
  if (stages_.empty()) return forward(std::move(callback));
  struct TypedOperation final : Operation {
    TypedOperation(Callback callback, Forward forward)
        : callback(std::move(callback)), forward(std::move(forward)) {}
    void Dispatch(const absl::Status& status) override {
      status.ok() ? forward(std::move(callback)) : callback(status);
    }

    Callback callback;
    Forward forward;
  };
  auto operation = std::make_unique<TypedOperation>(std::move(callback), std::move(forward));
  operation->is_write = is_write;
  operation->byte_count = byte_count;
  AdvanceOperation(std::move(operation), 0);
}

void FaultInjectingDisk::Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) {
  StartOperation(/*is_write=*/false, range.length, std::move(callback),
                 [=, this](ResultCallback<Buffer> callback) {
                   CountBytes(traffic_class, range.length);
                   disk_->Read(range, traffic_class, std::move(callback));
                 });
}

void FaultInjectingDisk::Write(uint64_t offset, BufferList data, Durability durability,
                               TrafficClass traffic_class, StatusCallback callback) {
  const uint64_t byte_count = GetTotalSize(data);
  StartOperation(/*is_write=*/true, byte_count, std::move(callback),
                 [=, this, data = std::move(data)](StatusCallback callback) mutable {
                   CountBytes(traffic_class, byte_count);
                   disk_->Write(offset, std::move(data), durability, traffic_class, std::move(callback));
                 });
}

void FaultInjectingDisk::WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) {
  StartOperation(/*is_write=*/true, 0, std::move(callback), [=, this](StatusCallback callback) {
    disk_->WriteZeroes(range, traffic_class, std::move(callback));
  });
}

void FaultInjectingDisk::Flush(StatusCallback callback) {
  StartOperation(/*is_write=*/true, 0, std::move(callback),
                 [this](StatusCallback callback) { disk_->Flush(std::move(callback)); });
}

}  // namespace sidewinder
