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
  MonotonicTime start_time = loop_.GetTime();
  requests_.VisitSlots(
      [&](const Request& request) { start_time = std::min(start_time, request.start_time); });
  return loop_.GetTime() - start_time;
}

std::set<BlockDevice::ClientId> RequestTracker::ListClients() const {
  std::set<ClientId> clients;
  requests_.VisitSlots([&](const Request& request) {
    if (request.start_time != MonotonicTime::max()) clients.insert(request.client);
  });
  return clients;
}

template <typename Callback>
Callback RequestTracker::TrackRequest(RequestCounters* counters, uint64_t byte_count, Callback callback) {
  const size_t index =
      requests_.Add({loop_.GetTime(), selected_client_, counters, byte_count,
                     decltype(Request::callback)(std::in_place_type<Callback>, std::move(callback))});
  loop_.RecordQueueDepth(requests_.size());
  return [this, index](auto result) {
    if (!is_holding_) [[likely]]
      return CompleteRequest<Callback>(index, std::move(result));
    held_completions_.emplace_back([this, index, result = std::move(result)]() mutable {
      CompleteRequest<Callback>(index, std::move(result));
    });
  };
}

template <typename Callback, typename Result>
void RequestTracker::CompleteRequest(size_t index, Result result) {
  Request request = requests_.Extract(index);
  auto& callback = std::get<Callback>(request.callback);
  const absl::Status& status = GetStatus(result);
  if (!status.ok() && absl::IsAborted(status)) return aborted_callbacks_.push_back(std::move(callback));
  const Duration latency = loop_.GetTime() - request.start_time;
  loop_.RecordLatency(this, latency);
  admission_window_.RecordCompletion(loop_.GetTime());
  if (request.counters != nullptr) request.counters->RecordRequest(request.byte_count, latency, status.ok());
  callback(std::move(result));
}

void RequestTracker::HoldCompletions(Duration timeout) {
  is_holding_ = true;
  hold_timer_.Start(timeout, [this] { ReleaseCompletions(); });
}

bool RequestTracker::ReleaseCompletions() {
  hold_timer_.Cancel();
  const bool was_holding = std::exchange(is_holding_, false);
  for (Task& complete : std::exchange(held_completions_, {})) complete();
  return was_holding;
}

void RequestTracker::FailAbortedRequests() {
  for (StatusCallback& callback : std::exchange(aborted_callbacks_, {})) callback(MakeDisconnectedError());
}

void RequestTracker::Read(ByteRange range, ResultCallback<BufferList> callback) {
  device_.Read(range, TrackRequest(&counters_.reads, range.length, std::move(callback)));
}

void RequestTracker::Write(uint64_t offset, Buffer data, StatusCallback callback) {
  has_received_write_ = true;
  const uint64_t byte_count = data.size();
  device_.Write(offset, std::move(data), TrackRequest(&counters_.writes, byte_count, std::move(callback)));
}

void RequestTracker::WriteZeroes(ByteRange range, StatusCallback callback) {
  has_received_write_ = true;
  device_.WriteZeroes(range, TrackRequest(&counters_.writes, 0, std::move(callback)));
}

void RequestTracker::GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) {
  device_.GetAllocatedRanges(range, TrackRequest(nullptr, 0, std::move(callback)));
}

}  // namespace sidewinder
