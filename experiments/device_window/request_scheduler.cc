#include "replica/request_scheduler.h"

#include <algorithm>

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr uint64_t kOperationCost = 64 * kKiB;  // Added to the bytes of each operation.
// Background requests get one part of a saturated disk for this many parts of the other flows.
constexpr uint64_t kGuestPartsPerBackgroundPart = 8;
// A disk whose requests mostly take longer has no time to spare for batching: two rounds must fit into 2 s.
constexpr Duration kMaxBatchedLatency = 600ms;
// A stream's reads and writes take turns in the ratio of their backlogs, within these bounds.
constexpr uint64_t kMaxTurnLength = 8;
constexpr Duration kMaxTurnDuration = 100ms;
// The device window also opens with time.
constexpr Duration kWindowCheckInterval = 25ms;

uint64_t GetRequestCost(const FrameHeader& request) {
  return kOperationCost + (request.type == FrameType::kWriteZeroes ? 0 : request.length);
}

}  // namespace

RequestScheduler::RequestScheduler(EventLoop& loop, MonitoredDisk& disk,
                                   std::function<bool()> has_waiting_write, DiskGroup& group,
                                   uint64_t disk_bandwidth)
    : loop_(loop),
      disk_(disk),
      has_waiting_write_(std::move(has_waiting_write)),
      limiter_(loop, group, disk_bandwidth, [this] { Dispatch(); }),
      window_timer_(loop) {
  disk.HoldVolatileWrites([this] { ScheduleDispatch(); });
  disk.AddCompletionHandler([this](const auto& operation, const auto& completion, const absl::Status&) {
    writes_.RecordCompletion(operation, completion, disk_.window(), loop_.GetTime());
    // A write that waits for space is queued behind the write-back.
    if (operation.kind == OperationKind::kVolatileWrite && completion.was_queued && has_waiting_write_())
      writes_.RequeueNewestWrite(loop_.GetTime());
    ScheduleDispatch();
  });
}

RequestScheduler::StreamKey RequestScheduler::AddStream(StartHandler start_handler) {
  const StreamKey key = ++last_stream_key_;
  streams_.emplace(key, StreamState{key, std::move(start_handler)});
  return key;
}

void RequestScheduler::RemoveStream(StreamKey stream_key) {
  StreamState* stream = &streams_.at(stream_key);
  std::erase(waiting_streams_, stream);
  std::erase(background_streams_, stream);
  streams_.erase(stream_key);
  disk_.window().SetBacklogged(!waiting_streams_.empty());
}

void RequestScheduler::SubmitRequest(StreamKey stream_key, Frame request) {
  StreamState& stream = streams_.at(stream_key);
  const bool had_waiting_stream = !waiting_streams_.empty();
  if (request.header.IsBackground() && !stream.queue.HasBackgroundRequest())
    background_streams_.push_back(&stream);
  stream.queue.Push(std::move(request));
  UpdateWaitingStreams(stream);
  had_waiting_stream ? ScheduleDispatch() : Dispatch();
}

void RequestScheduler::FinishRequest(const StartedRequest& started) {
  if (started.write) writes_.FinishWrite(*started.write);
  if (const auto entry = streams_.find(started.stream_key); entry != streams_.end())
    --entry->second.started_counts[static_cast<size_t>(started.credit_class)];
  if (started.credit_class == CreditClass::kBackground) {
    limiter_.Release(started.background_cost);
  } else {
    --started_guest_request_count_;
    const Duration latency = loop_.GetTime() - started.start_time;
    loop_.RecordLatency(this, latency < kMaxBatchedLatency ? latency : 0s);
  }
  ScheduleDispatch();
}

bool RequestScheduler::CanStart(const StreamState& stream, CreditClass credit_class) const {
  const FrameHeader* request = stream.queue.Peek(credit_class);
  if (request == nullptr) return false;
  // At each error of the device, the store fails all of its waiting writes at once.
  const bool is_failing = disk_.GetActivity(ProbeKind::kDurableWrite).consecutive_error_count > 0;
  if (request->IsWrite() && !is_failing && has_waiting_write_()) return false;
  const bool is_only_request = stream.queue.GetLength(credit_class) == 1;
  // While the window is still growing, a lone request must not wait for a second round.
  const DeviceWindow& window = disk_.window();
  if (stream.started_counts[static_cast<size_t>(credit_class)] == 0 && !window.HasStandingQueue() &&
      (is_only_request || !window.IsCongested(loop_.GetTime())))
    return true;
  // Nor does a stream that has skipped its turn wait for a window that others have filled.
  if (is_only_request && !request->IsBackground() &&
      stream.virtual_time + GetRequestCost(*request) <= virtual_time_ && request->length <= kOperationCost)
    return true;
  return window.IsOpen(request->IsWrite() ? OperationKind::kDurableWrite : OperationKind::kRead,
                       loop_.GetTime());
}

// Write-back may queue at the device only where guests already do, or wait for it.
bool RequestScheduler::CanStartWriteBack() const {
  const DeviceWindow& window = disk_.window();
  return window.IsOpen(OperationKind::kVolatileWrite, loop_.GetTime()) &&
         (!waiting_streams_.empty() || has_waiting_write_() || window.HasRoomForIdleWrite(loop_.GetTime()));
}

std::optional<CreditClass> RequestScheduler::SelectGuestClass(const StreamState& stream) const {
  const CreditClass other_class =
      stream.last_class == CreditClass::kRead ? CreditClass::kWrite : CreditClass::kRead;
  const bool keeps_turn =
      stream.turn_length < kMaxTurnLength && loop_.GetTime() - stream.turn_start_time < kMaxTurnDuration &&
      stream.turn_length * stream.queue.GetLength(other_class) < stream.queue.GetLength(stream.last_class);
  if (keeps_turn && CanStart(stream, stream.last_class)) return stream.last_class;
  for (const CreditClass credit_class : {other_class, stream.last_class}) {
    if (CanStart(stream, credit_class)) return credit_class;
  }
  return std::nullopt;
}

void RequestScheduler::UpdateWaitingStreams(StreamState& stream) {
  const bool is_waiting = stream.queue.Peek(CreditClass::kRead) || stream.queue.Peek(CreditClass::kWrite);
  if (is_waiting == stream.is_waiting) return;
  stream.is_waiting = is_waiting;
  if (is_waiting) return waiting_streams_.push_back(&stream);
  std::erase(waiting_streams_, &stream);
}

bool RequestScheduler::HasWaitingWork() const {
  return !waiting_streams_.empty() || !background_streams_.empty() || disk_.HasHeldWrite();
}

void RequestScheduler::ScheduleDispatch() {
  if (is_dispatch_posted_ || !HasWaitingWork()) return;
  is_dispatch_posted_ = true;
  loop_.Post(scope_.Bind([this] {
    is_dispatch_posted_ = false;
    Dispatch();
  }));
}

void RequestScheduler::Dispatch() {
  for (bool may_start_background = true; HasWaitingWork();) {
    if (StartNextOperation(may_start_background)) continue;
    CountRareBranch("replica.request_waits");
    if (!window_timer_.IsPending()) window_timer_.Start(kWindowCheckInterval, [this] { Dispatch(); });
    break;
  }
  disk_.window().SetBacklogged(!waiting_streams_.empty());
}

bool RequestScheduler::StartNextOperation(bool& may_start_background) {
  StreamState* best_stream = nullptr;
  CreditClass best_class{};
  VirtualTime best_time = UINT64_MAX;
  for (StreamState* stream : waiting_streams_) {
    if (stream->virtual_time >= best_time) continue;
    if (const std::optional<CreditClass> credit_class = SelectGuestClass(*stream)) {
      best_stream = stream;
      best_class = *credit_class;
      best_time = stream->virtual_time;
    }
  }
  const bool prefers_write_back = disk_.HasHeldWrite() && write_back_time_ < best_time && CanStartWriteBack();
  if (prefers_write_back) best_time = write_back_time_;
  if (may_start_background && background_time_ < best_time) {
    may_start_background = StartBackgroundRequest();
    if (may_start_background) return true;
  }
  if (prefers_write_back) {
    // While writers wait for write-back, it has their shares.
    const auto is_writer = [](const StreamState* stream) {
      return stream->queue.Peek(CreditClass::kWrite) != nullptr;
    };
    const uint64_t weight = has_waiting_write_() ? std::ranges::count_if(waiting_streams_, is_writer) : 0;
    ChargeFlow(write_back_time_, (kOperationCost + disk_.StartHeldWrite()) / std::max<uint64_t>(weight, 1));
  } else if (best_stream != nullptr) {
    ChargeFlow(best_stream->virtual_time, GetRequestCost(*best_stream->queue.Peek(best_class)));
    StartRequest(*best_stream, best_class);
  }
  return prefers_write_back || best_stream != nullptr;
}

bool RequestScheduler::StartBackgroundRequest() {
  const auto position = std::ranges::find_if(background_streams_, [this](const StreamState* stream) {
    return CanStart(*stream, CreditClass::kBackground);
  });
  if (position == background_streams_.end()) return false;
  StreamState& stream = **position;
  const FrameHeader& request = *stream.queue.Peek(CreditClass::kBackground);
  if (!limiter_.TryAcquire(GetBackgroundCost(request))) return false;
  const uint64_t flow_count = std::max<uint64_t>(waiting_streams_.size() + disk_.HasHeldWrite(), 1);
  ChargeFlow(background_time_, GetRequestCost(request) * kGuestPartsPerBackgroundPart / flow_count);
  background_streams_.erase(position);
  StartRequest(stream, CreditClass::kBackground);
  if (stream.queue.HasBackgroundRequest()) background_streams_.push_back(&stream);
  return true;
}

void RequestScheduler::StartRequest(StreamState& stream, CreditClass credit_class) {
  Frame request = stream.queue.Pop(credit_class);
  UpdateWaitingStreams(stream);
  StartedRequest started{stream.key, credit_class, loop_.GetTime()};
  ++stream.started_counts[static_cast<size_t>(credit_class)];
  if (credit_class == CreditClass::kBackground) {
    started.background_cost = GetBackgroundCost(request.header);
  } else {
    stream.turn_length = credit_class == stream.last_class ? stream.turn_length + 1 : 1;
    if (stream.turn_length == 1) stream.turn_start_time = started.start_time;
    stream.last_class = credit_class;
    loop_.RecordClientRequest(stream.last_request_time);
    loop_.RecordQueueDepth(++started_guest_request_count_);
  }
  if (request.header.IsWrite()) {
    started.write = writes_.StartWrite(started.start_time);
    disk_.window().ReserveBatchBytes(request.payload.size(), started.start_time);
  }
  stream.start_handler(std::move(request), started);
}

// An idle flow saves no credit.
void RequestScheduler::ChargeFlow(VirtualTime& flow_time, uint64_t cost) {
  virtual_time_ = std::max(virtual_time_, flow_time);
  flow_time = virtual_time_ + cost;
}

}  // namespace sidewinder
