#include "replica/request_scheduler.h"

#include <algorithm>

#include "absl/algorithm/container.h"
#include "base/coverage.h"

namespace sidewinder {
namespace {

// While guest requests wait, one background request starts per interval.
constexpr Duration kBackgroundYieldInterval = 100ms;

// Zeroing a long range frees extents, so its cost does not grow with its length.
uint64_t GetChargedBytes(const FrameHeader& request) { return std::min(request.length, kMaxDataLength); }

}  // namespace

RequestScheduler::RequestScheduler(EventLoop& loop, DiskGroup& group, uint64_t disk_bandwidth)
    : loop_(loop),
      limiter_(loop, group, disk_bandwidth, [this] { StartBackgroundRequests(); }),
      yield_timer_(loop) {}

RequestScheduler::StreamKey RequestScheduler::AddStream(StartHandler start_handler) {
  const StreamKey key = ++last_stream_key_;
  streams_.emplace(key, StreamState{key, std::move(start_handler)});
  return key;
}

void RequestScheduler::RemoveStream(StreamKey stream_key) {
  StreamState* stream = &streams_.at(stream_key);
  for (GuestClass& guest_class : guest_classes_) std::erase(guest_class.waiting_streams, stream);
  std::erase(background_streams_, stream);
  streams_.erase(stream_key);
}

void RequestScheduler::SubmitRequest(StreamKey stream_key, Frame request) {
  StreamState& stream = streams_.at(stream_key);
  const CreditClass credit_class = GetCreditClass(request.header);
  if (credit_class == CreditClass::kBackground) {
    if (!stream.queue.HasBackgroundRequest()) background_streams_.push_back(&stream);
    stream.queue.Push(std::move(request));
    StartBackgroundRequests();
  } else {
    stream.queue.Push(std::move(request));
    StartOrQueueGuestRequests(GetGuestClass(credit_class), stream);
  }
}

void RequestScheduler::FinishRequest(const StartedRequest& started) {
  if (started.credit_class == CreditClass::kBackground) {
    limiter_.Release(started.byte_count);
  } else {
    --started_guest_request_count_;
    GuestClass& guest_class = GetGuestClass(started.credit_class);
    guest_class.window.FinishOperation(started.operation, loop_.GetTime());
    const Duration latency = loop_.GetTime() - started.operation.start_time;
    loop_.RecordLatency(this, latency);
    if (const auto entry = streams_.find(started.stream_key); entry != streams_.end()) {
      entry->second.outstanding_costs[static_cast<size_t>(started.credit_class)] -= started.operation.cost;
      StartOrQueueGuestRequests(guest_class, entry->second);
    }
    StartWaitingGuestRequests(guest_class);
  }
  StartBackgroundRequests();
}

void RequestScheduler::StartOrQueueGuestRequests(GuestClass& guest_class, StreamState& stream) {
  const uint64_t& outstanding_cost = stream.outstanding_costs[static_cast<size_t>(guest_class.credit_class)];
  while (stream.queue.Peek(guest_class.credit_class)) {
    // A stream with nothing at the device never waits, not even for the hung operations of others.
    if (outstanding_cost > 0 && !(guest_class.window.IsOpen() && guest_class.waiting_streams.empty())) {
      if (!absl::c_linear_search(guest_class.waiting_streams, &stream)) {
        guest_class.waiting_streams.push_back(&stream);
      }
      return;
    }
    StartGuestRequest(guest_class, stream);
  }
}

void RequestScheduler::StartWaitingGuestRequests(GuestClass& guest_class) {
  const auto get_outstanding_cost = [&guest_class](const StreamState* stream) {
    return stream->outstanding_costs[static_cast<size_t>(guest_class.credit_class)];
  };
  while (!guest_class.waiting_streams.empty() && guest_class.window.IsOpen()) {
    StartGuestRequest(guest_class, *std::ranges::min(guest_class.waiting_streams, {}, get_outstanding_cost));
  }
}

void RequestScheduler::StartGuestRequest(GuestClass& guest_class, StreamState& stream) {
  const CreditClass credit_class = guest_class.credit_class;
  Frame request = stream.queue.Pop(credit_class);
  if (!stream.queue.Peek(credit_class)) std::erase(guest_class.waiting_streams, &stream);
  const uint64_t byte_count = GetChargedBytes(request.header);
  const DeviceWindow::Operation operation = guest_class.window.StartOperation(byte_count, loop_.GetTime());
  stream.outstanding_costs[static_cast<size_t>(credit_class)] += operation.cost;
  loop_.RecordQueueDepth(++started_guest_request_count_);
  stream.start_handler(std::move(request), {stream.key, credit_class, byte_count, operation});
}

void RequestScheduler::StartBackgroundRequests() {
  size_t skipped_count = 0;
  while (!background_streams_.empty()) {
    if (skipped_count == background_streams_.size() || MustBackgroundYield()) {
      CountRareBranch("replica.background_yields");
      if (!yield_timer_.IsPending()) {
        yield_timer_.Start(kBackgroundYieldInterval, [this] { StartBackgroundRequests(); });
      }
      return;
    }
    StreamState& stream = *background_streams_.front();
    if (const FrameHeader* request = stream.queue.Peek(CreditClass::kBackground)) {
      const uint64_t byte_count = GetBackgroundCost(*request);
      if (!limiter_.TryAcquire(byte_count)) return;
      last_background_start_time_ = loop_.GetTime();
      stream.start_handler(stream.queue.Pop(CreditClass::kBackground),
                           {stream.key, CreditClass::kBackground, byte_count});
      StartOrQueueGuestRequests(GetGuestClass(CreditClass::kWrite), stream);
      skipped_count = 0;
    } else {
      ++skipped_count;
    }
    background_streams_.pop_front();
    if (stream.queue.HasBackgroundRequest()) background_streams_.push_back(&stream);
  }
}

bool RequestScheduler::MustBackgroundYield() const {
  return loop_.GetTime() < last_background_start_time_ + kBackgroundYieldInterval &&
         std::ranges::any_of(guest_classes_, [](const GuestClass& guest_class) {
           return !guest_class.waiting_streams.empty();
         });
}

}  // namespace sidewinder
