#include "tests/simulation/simulated/simulated_disk.h"

#include <algorithm>

#include "base/check.h"

namespace sidewinder {
namespace {

using Kind = SimulatedDiskOperation::Kind;

// The share of operations that take effect at their start instead of at their completion.
constexpr double kEarlyEffectProbability = 0.3;
constexpr uint64_t kMaxTornPartCount = 64;

// The bytes depend only on their offsets.
void FillWithGarbage(ByteRange range, uint8_t* output) {
  static const std::vector<uint8_t> pattern = [] {
    std::vector<uint8_t> bytes(65521);  // A prime, so that sectors differ.
    std::ranges::generate(bytes, [random = SeededRandom(1)]() mutable { return random.DrawBits(); });
    return bytes;
  }();
  for (uint64_t offset = range.offset; offset < range.end();) {
    const uint64_t pattern_offset = offset % pattern.size();
    const uint64_t copy_size = std::min(range.end() - offset, pattern.size() - pattern_offset);
    output = std::copy_n(pattern.data() + pattern_offset, copy_size, output);
    offset += copy_size;
  }
}

}  // namespace

void SimulatedMedium::LosePower() {
  SW_CHECK(!is_open_);
  DropCache();
}

void SimulatedMedium::DropCache() {
  for (SparseImage* image : {&overwritten_cache_, &cache_}) {
    for (const Extent& extent : image->RemoveRange({0, options_.size})) {
      for (Extent& part : TearExtent(extent)) durable_.StoreExtent(std::move(part));
    }
  }
}

void SimulatedMedium::RestoreSnapshot(SparseImage snapshot) {
  SW_CHECK(!is_open_);
  durable_ = std::move(snapshot);
  cache_ = {};
  overwritten_cache_ = {};
}

Buffer SimulatedMedium::ReadBytes(ByteRange range) const {
  Buffer data = Buffer::AllocateZeroed(range.length);
  if (const uint64_t offset = std::max(range.offset, options_.garbage_offset); offset < range.end())
    FillWithGarbage({offset, range.end() - offset}, data.data() + (offset - range.offset));
  durable_.CopyRange(range, data.data());
  cache_.CopyRange(range, data.data());
  return data;
}

void SimulatedMedium::WriteBytes(uint64_t offset, std::span<const uint8_t> bytes) {
  if (!bytes.empty()) ApplyWrite({{offset, bytes.size()}, Buffer::CopyFrom(bytes)}, Durability::kDurable);
}

void SimulatedMedium::ApplyWrite(Extent extent, Durability durability) {
  for (Extent& replaced : cache_.RemoveRange(extent.range))
    overwritten_cache_.StoreExtent(std::move(replaced));
  if (durability == Durability::kVolatile) return cache_.StoreExtent(std::move(extent));
  overwritten_cache_.RemoveRange(extent.range);
  durable_.StoreExtent(std::move(extent));
}

void SimulatedMedium::FlushCache(MonotonicTime call_time) {
  for (Extent& extent : overwritten_cache_.RemoveRange({0, options_.size}))
    durable_.StoreExtent(std::move(extent));
  for (Extent& extent : cache_.RemoveRange({0, options_.size})) {
    SparseImage& image = extent.completion_time <= call_time ? durable_ : cache_;
    image.StoreExtent(std::move(extent));
  }
}

std::vector<SparseImage::Extent> SimulatedMedium::TearExtent(const Extent& extent) {
  if (random_.DrawBool(0.4)) return {};
  if (random_.DrawBool(0.4)) return {extent};
  const uint64_t part_size = AlignUp(extent.range.length / kMaxTornPartCount + 1, options_.sector_size);
  std::vector<Extent> parts;
  for (uint64_t offset = extent.range.offset; offset < extent.range.end(); offset += part_size) {
    if (random_.DrawBool()) parts.push_back(extent.Intersect({offset, part_size}));
  }
  return parts;
}

SimulatedDisk::SimulatedDisk(SimulatedLoop& loop, SimulatedMedium& medium, SimulatedDiskOptions options)
    : loop_(loop), medium_(medium), options_(std::move(options)) {
  SW_CHECK(!medium_.is_open_);
  medium_.is_open_ = true;
}

SimulatedDisk::~SimulatedDisk() {
  medium_.is_open_ = false;
  for (const auto& [write_id, extent] : unapplied_writes_) {
    for (auto& part : medium_.TearExtent(extent)) medium_.ApplyWrite(std::move(part), Durability::kVolatile);
  }
  // No write outlives the process, so the next flush covers all of them.
  for (auto& extent : medium_.cache_.RemoveRange({0, GetSize()})) {
    extent.completion_time = {};
    medium_.cache_.StoreExtent(std::move(extent));
  }
}

SimulatedDisk::Outcome SimulatedDisk::DrawOutcome(const SimulatedDiskOperation& operation) {
  SW_CHECK(operation.range.IsAligned(GetSectorSize()) && operation.range.FitsIn(GetSize()));
  SW_CHECK(operation.kind == Kind::kFlush || operation.range.length > 0);
  if (options_.observe_operation) options_.observe_operation(operation);
  Outcome outcome{medium_.random_.DrawDuration(options_.min_latency, options_.max_latency)};
  if (options_.get_extra_latency) outcome.latency += options_.get_extra_latency(operation);
  if (options_.should_fail && options_.should_fail(operation))
    outcome.status = absl::InternalError("simulated I/O error");
  return outcome;
}

void SimulatedDisk::Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) {
  const Outcome outcome = DrawOutcome({Kind::kRead, range, traffic_class});
  Buffer early_data = medium_.random_.DrawBool(kEarlyEffectProbability) ? medium_.ReadBytes(range) : Buffer();
  loop_.ScheduleIo(outcome.latency,
                   scope_.Bind([this, range, status = outcome.status, data = std::move(early_data),
                                callback = std::move(callback)]() mutable {
                     if (!status.ok()) return callback(status);
                     callback(data.empty() ? medium_.ReadBytes(range) : std::move(data));
                   }));
}

void SimulatedDisk::Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
                          StatusCallback callback) {
  SW_CHECK(!data.empty() && data.size() <= 1024);
  for (const Buffer& buffer : data)
    SW_CHECK(
        (ByteRange{reinterpret_cast<uintptr_t>(buffer.data()), buffer.size()}.IsAligned(GetSectorSize())));
  // A copy, because the caller may reuse its buffer after the completion.
  const Buffer bytes = data.size() == 1 ? Buffer::CopyFrom(data.front().span()) : JoinBuffers(data);
  const bool is_zero =
      bytes.data()[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
  StartWrite({Kind::kWrite, {offset, bytes.size()}, traffic_class, durability}, is_zero ? Buffer() : bytes,
             std::move(callback));
}

void SimulatedDisk::WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) {
  StartWrite({Kind::kWriteZeroes, range, traffic_class}, {}, std::move(callback));
}

void SimulatedDisk::StartWrite(const SimulatedDiskOperation& operation, Buffer data,
                               StatusCallback callback) {
  const Outcome outcome = DrawOutcome(operation);
  SparseImage::Extent extent{operation.range, std::move(data), loop_.GetTime() + outcome.latency};
  const uint64_t write_id = next_write_id_++;
  if (!outcome.status.ok()) {
    for (auto& part : medium_.TearExtent(extent)) medium_.ApplyWrite(std::move(part), Durability::kVolatile);
  } else if (options_.should_apply_early ? options_.should_apply_early(operation)
                                         : medium_.random_.DrawBool(kEarlyEffectProbability)) {
    medium_.ApplyWrite(std::move(extent), operation.durability);
  } else {
    unapplied_writes_.emplace(write_id, std::move(extent));
  }
  loop_.ScheduleIo(outcome.latency,
                   scope_.Bind([this, write_id, durability = operation.durability, status = outcome.status,
                                callback = std::move(callback)]() mutable {
                     if (auto write = unapplied_writes_.extract(write_id))
                       medium_.ApplyWrite(std::move(write.mapped()), durability);
                     callback(status);
                   }));
}

void SimulatedDisk::Flush(StatusCallback callback) {
  const Outcome outcome = DrawOutcome({Kind::kFlush});
  loop_.ScheduleIo(outcome.latency, scope_.Bind([this, call_time = loop_.GetTime(), status = outcome.status,
                                                 callback = std::move(callback)]() mutable {
    status.ok() ? medium_.FlushCache(call_time) : medium_.DropCache();
    callback(status);
  }));
}

}  // namespace sidewinder
