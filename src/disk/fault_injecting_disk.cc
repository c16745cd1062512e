#include "disk/fault_injecting_disk.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "base/check.h"

#include "disk/file_disk.h"

namespace sidewinder {
namespace {

constexpr MonotonicTime kEndOfFault = MonotonicTime::max();
constexpr double kStandardNormalP99 = 2.3263478740;
constexpr Duration kDefaultMaxDelay = 24h;
constexpr uint64_t kMaxMisdirection = kMiB;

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
  std::optional<absl::Status> result;  // Completes the operation without the device.
  MonotonicTime release_time;
};

// A visitor of DiskFault.
struct EffectSampler {
  FaultEffect operator()(const FreezeFault& fault) const { return HoldIf(Matches(fault.operations)); }
  FaultEffect operator()(const HangFault& fault) { return HoldIf(DrawBernoulli(fault.probability)); }
  FaultEffect operator()(const FailFault& fault) {
    return FailIf(Matches(fault.operations) && DrawBernoulli(fault.probability), EIO);
  }
  FaultEffect operator()(const ReadOnlyFault& /*fault*/) const { return FailIf(access.is_write, EROFS); }
  FaultEffect operator()(const LostWriteFault& fault) {
    if (!IsWriteInside(fault.range) || !DrawBernoulli(fault.probability)) return {};
    return {.result = absl::OkStatus()};
  }

  FaultEffect operator()(const MisdirectedWriteFault& fault) {
    if (!IsWriteInside(fault.range) || !DrawBernoulli(fault.probability)) return {};
    const auto count_blocks = [](uint64_t gap) { return std::min(gap, kMaxMisdirection) / kBlockSize; };
    const uint64_t lower_count = count_blocks(access.range.offset - fault.range.offset);
    const uint64_t upper_count = count_blocks(std::min(fault.range.end(), disk_size) - access.range.end());
    if (lower_count + upper_count == 0) return {};
    const uint64_t index = random_engine() % (lower_count + upper_count);
    access.range.offset -= lower_count * kBlockSize;
    access.range.offset += (index < lower_count ? index : index + 1) * kBlockSize;
    return {};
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
                                           get_service_time(access.byte_count, fault.bytes_per_second));
    MonotonicTime queue_end_time = fault.queue_end_time->load();
    MonotonicTime release_time;
    do {
      release_time = std::max(queue_end_time, current_time - fault.burst_allowance) + service_time;
    } while (!fault.queue_end_time->compare_exchange_weak(queue_end_time, release_time));
    return {.release_time = release_time};
  }

  static FaultEffect HoldIf(bool condition) {
    return condition ? FaultEffect{.release_time = kEndOfFault} : FaultEffect{};
  }
  static FaultEffect FailIf(bool condition, int error_number) {
    if (!condition) return {};
    return {.result = MakeDiskError(error_number, "disk operation")};
  }
  bool IsWriteInside(ByteRange range) const {
    return access.is_write && access.range.length > 0 && access.range.offset >= range.offset &&
           access.range.end() <= range.end();
  }
  bool Matches(OperationFilter filter) const {
    return filter != (access.is_write ? OperationFilter::kReads : OperationFilter::kWrites);
  }
  bool DrawBernoulli(double probability) { return std::bernoulli_distribution(probability)(random_engine); }

  LoopRandomEngine random_engine;
  MonotonicTime current_time;
  uint64_t disk_size;
  DiskAccess& access;
};

// A busy slow disk completes operations in batches, as with interrupt coalescing. One timer wake-up for each
// would cost more CPU time than the operation. See journal/scale-benchmarks.md.
Duration GetMinReleaseInterval(const DiskFault& fault) {
  const auto* slow_fault = std::get_if<SlowFault>(&fault);
  return slow_fault != nullptr ? std::min<Duration>(slow_fault->median / 12, 2ms) : Duration::zero();
}

}  // namespace

FaultInjectingDisk::FaultInjectingDisk(EventLoop& loop, std::unique_ptr<Disk> disk,
                                       std::shared_ptr<DeviceDefects> defects)
    : loop_(loop),
      disk_(std::move(disk)),
      defects_(std::move(defects)),
      device_handle_(defects_->OpenHandle(loop.GetTime())) {}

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

void FaultInjectingDisk::FlipBit(uint64_t offset, StatusCallback callback) {
  SW_CHECK(offset < GetSize());
  const ByteRange sector{AlignDown(offset, GetSectorSize()), GetSectorSize()};
  disk_->Read(sector, TrafficClass::kMetadata,
              [=, this, callback = std::move(callback)](const absl::StatusOr<Buffer>& data) mutable {
                if (!data.ok()) return callback(data.status());
                const Buffer damaged_data = Buffer::CopyFrom(data->span());
                damaged_data.data()[offset - sector.offset] ^= 1U << (loop_.GenerateRandom() % 8);
                disk_->Write(sector.offset, {damaged_data}, Durability::kDurable, TrafficClass::kMetadata,
                             std::move(callback));
              });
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
  EffectSampler sampler{{loop_}, loop_.GetTime(), GetSize(), operation->access};
  for (auto entry = stages_.lower_bound(first_stage_index); entry != stages_.end(); ++entry) {
    Stage& stage = entry->second;
    const FaultEffect effect = std::visit(sampler, stage.fault);
    if (effect.result) {
      return loop_.Post(scope_.Bind(
          [operation = std::move(operation), status = *effect.result] { operation->Complete(status); }));
    }
    if (effect.release_time > sampler.current_time) {
      const auto position = stage.operations.emplace(effect.release_time, std::move(operation));
      if (position == stage.operations.begin()) ScheduleRelease(stage);
      return;
    }
  }
  operation->Dispatch();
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

absl::Status FaultInjectingDisk::ApplyDefects(const DiskAccess& access) {
  if (!defects_->IsHandleValid(device_handle_)) return MakeDiskError(ENODEV, "disk operation");
  if (!(access.is_write ? defects_->IsWritable(access.range) : defects_->IsReadable(access.range)))
    return MakeDiskError(EIO, "disk operation");
  return absl::OkStatus();
}

template <typename Callback, typename Forward>
void FaultInjectingDisk::AccessDevice(const DiskAccess& access, Callback callback, Forward& forward) {
  const absl::Status status = ApplyDefects(access);
  if constexpr (std::is_same_v<Callback, StatusCallback>) {
    // Healing the range any earlier would let a read return its old contents.
    if (access.is_write && !defects_->IsReadable(access.range)) {
      callback = [this, range = access.range, callback = std::move(callback)](absl::Status result) mutable {
        if (result.ok()) defects_->RecordWrite(range);
        callback(std::move(result));
      };
    }
  }
  if (status.ok()) return forward(access.range.offset, std::move(callback));
  loop_.Post(scope_.Bind([callback = std::move(callback), status]() mutable { callback(status); }));
}

template <typename Callback, typename Forward>
void FaultInjectingDisk::StartOperation(const DiskAccess& access, Callback callback, Forward forward) {
  if (stages_.empty()) return AccessDevice(access, std::move(callback), forward);
  struct TypedOperation final : Operation {
    TypedOperation(FaultInjectingDisk& disk, Callback callback, Forward forward)
        : disk(disk), callback(std::move(callback)), forward(std::move(forward)) {}
    void Dispatch() override { disk.AccessDevice(this->access, std::move(callback), forward); }
    void Complete(const absl::Status& status) override { callback(status); }

    FaultInjectingDisk& disk;
    Callback callback;
    Forward forward;
  };
  auto operation = std::make_unique<TypedOperation>(*this, std::move(callback), std::move(forward));
  operation->access = access;
  AdvanceOperation(std::move(operation), 0);
}

void FaultInjectingDisk::Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) {
  StartOperation({.range = range, .byte_count = range.length}, std::move(callback),
                 [=, this](uint64_t offset, ResultCallback<Buffer> callback) {
                   CountBytes(traffic_class, range.length);
                   disk_->Read({offset, range.length}, traffic_class, std::move(callback));
                 });
}

void FaultInjectingDisk::Write(uint64_t offset, BufferList data, Durability durability,
                               TrafficClass traffic_class, StatusCallback callback) {
  const uint64_t byte_count = GetTotalSize(data);
  StartOperation(
      {.is_write = true, .range = {offset, byte_count}, .byte_count = byte_count}, std::move(callback),
      [=, this, data = std::move(data)](uint64_t device_offset, StatusCallback callback) mutable {
        CountBytes(traffic_class, byte_count);
        disk_->Write(device_offset, std::move(data), durability, traffic_class, std::move(callback));
      });
}

void FaultInjectingDisk::WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) {
  StartOperation({.is_write = true, .range = range}, std::move(callback),
                 [=, this](uint64_t offset, StatusCallback callback) {
                   disk_->WriteZeroes({offset, range.length}, traffic_class, std::move(callback));
                 });
}

void FaultInjectingDisk::Flush(StatusCallback callback) {
  StartOperation({.is_write = true}, std::move(callback),
                 [this](uint64_t /*offset*/, StatusCallback callback) { disk_->Flush(std::move(callback)); });
}

}  // namespace sidewinder
