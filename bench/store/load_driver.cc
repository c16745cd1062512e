#include "bench/store/load_driver.h"

#include "fmt/core.h"
#include "store/checksum.h"

namespace sidewinder {
namespace {

uint64_t GetSectorTag(const VolumeRequest& request, uint64_t buffer_offset) {
  return (request.volume_index + 1) * kMaxVolumeSize + request.range.offset + buffer_offset;
}

}  // namespace

LoadResult LoadDriver::RunLoad(Duration duration, uint64_t max_request_count) {
  const MonotonicTime start_time = next_due_time_ = loop_.GetTime();
  end_time_ = start_time + duration;
  remaining_count_ = max_request_count;
  SendDueRequests();
  loop_.Run();
  arrival_timer_.Cancel();
  result_.elapsed_time = loop_.GetTime() - start_time;
  return std::exchange(result_, {});
}

void LoadDriver::SendDueRequests() {
  const double rate = config_.load.rate;
  if (rate == 0) next_due_time_ = loop_.GetTime();
  while (remaining_count_ > 0 && next_due_time_ < end_time_ && in_flight_count_ < config_.load.queue_depth) {
    if (next_due_time_ > loop_.GetTime()) {
      return arrival_timer_.Start(next_due_time_ - loop_.GetTime(), [this] { SendDueRequests(); });
    }
    SendRequest(next_due_time_);
    if (rate > 0) next_due_time_ += std::chrono::duration_cast<Duration>(1s / rate);
  }
  if (in_flight_count_ == 0) loop_.Stop();
}

void LoadDriver::SendRequest(MonotonicTime due_time) {
  --remaining_count_;
  ++in_flight_count_;
  const VolumeRequest request = source_.DrawRequest();
  if (!request.is_write) {
    result_.read_byte_count += request.range.length;
    return layout_.Read(request.volume_index, request.range,
                        [this, request, due_time](absl::StatusOr<Buffer> data) {
                          CheckData(request, GetValueOrThrow(std::move(data)));
                          FinishRequest(result_.read_latency, due_time);
                        });
  }
  result_.written_byte_count += request.range.length;
  Buffer data = Buffer::Allocate(request.range.length);
  for (uint64_t offset = 0; offset < data.size(); offset += kSectorSize) {
    StoreValue(data.span(), offset, GetSectorTag(request, offset));
  }
  layout_.Write(request.volume_index, request.range.offset, std::move(data),
                [this, due_time](absl::Status status) {
                  ThrowIfError(status);
                  FinishRequest(result_.write_latency, due_time);
                });
}

void LoadDriver::FinishRequest(LatencyHistogram& latency, MonotonicTime due_time) {
  latency.Record(loop_.GetTime() - due_time);
  --in_flight_count_;
  SendDueRequests();
}

void LoadDriver::CheckData(const VolumeRequest& request, const Buffer& data) const {
  for (uint64_t offset = 0; offset < request.range.length; offset += kSectorSize) {
    const auto tag = LoadValue<uint64_t>(data.span(), offset);
    if (tag == GetSectorTag(request, offset) || (tag == 0 && !config_.prefills_volumes)) continue;
    throw std::runtime_error(fmt::format("volume_index={} offset={} has the wrong tag={:#x}",
                                         request.volume_index, request.range.offset + offset, tag));
  }
}

}  // namespace sidewinder
