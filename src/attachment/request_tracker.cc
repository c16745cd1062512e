#include "attachment/request_tracker.h"

#include <algorithm>

#include "attachment/held_request.h"

namespace sidewinder {
namespace {

const absl::Status& GetStatus(const absl::Status& status) { return status; }

template <typename Result>
const absl::Status& GetStatus(const absl::StatusOr<Result>& result) {
  return result.status();
}

}  // namespace

Duration RequestTracker::GetOldestWait() const {
  return IsIdle() ? Duration::zero() : loop_.GetTime() - std::ranges::min(start_times_);
}

size_t RequestTracker::RecordStart() {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(start_times_.size());
    start_times_.emplace_back();
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  start_times_[index] = loop_.GetTime();
  loop_.RecordQueueDepth(GetOutstandingCount());
  return index;
}

template <typename Callback>
Callback RequestTracker::TrackRequest(RequestCounters* counters, uint64_t byte_count, Callback callback) {
  return [this, counters, byte_count, index = RecordStart(),
          callback = std::move(callback)](auto result) mutable {
    const MonotonicTime start_time = std::exchange(start_times_[index], MonotonicTime::max());
    free_indexes_.push_back(index);
    const absl::Status& status = GetStatus(result);
    if (!status.ok() && absl::IsAborted(status)) return aborted_callbacks_.push_back(std::move(callback));
    const Duration latency = loop_.GetTime() - start_time;
    loop_.RecordLatency(this, latency);
    if (counters != nullptr) counters->RecordRequest(byte_count, latency, status.ok());
    callback(std::move(result));
  };
}

void RequestTracker::FailAbortedRequests() {
  for (StatusCallback& callback : std::exchange(aborted_callbacks_, {})) callback(MakeDisconnectedError());
}

void RequestTracker::Read(ByteRange range, ResultCallback<BufferList> callback) {
  device_.Read(range, TrackRequest(&counters_.reads, range.length, std::move(callback)));
}

void RequestTracker::Write(uint64_t offset, Buffer data, StatusCallback callback) {
  const uint64_t byte_count = data.size();
  device_.Write(offset, std::move(data), TrackRequest(&counters_.writes, byte_count, std::move(callback)));
}

void RequestTracker::WriteZeroes(ByteRange range, StatusCallback callback) {
  device_.WriteZeroes(range, TrackRequest(&counters_.writes, 0, std::move(callback)));
}

void RequestTracker::GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) {
  device_.GetAllocatedRanges(range, TrackRequest(nullptr, 0, std::move(callback)));
}

}  // namespace sidewinder
