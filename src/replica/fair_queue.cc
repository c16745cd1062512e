#include "replica/fair_queue.h"

#include <algorithm>

#include "base/coverage.h"

namespace sidewinder {
namespace {

// Background requests get one part of a contended disk for this many parts of the other flows: over 5%.
constexpr uint64_t kGuestPartsPerBackgroundPart = 15;
// With the shares of the server's other disks, they get up to a fifth.
constexpr uint64_t kMinGuestPartsPerBackgroundPart = 4;
// However little the other flows start, so that every resync ends.
constexpr Duration kMaxBackgroundInterval = 500ms;
// A disk whose requests mostly take longer has no time to spare for batching: two rounds must fit into 2 s.
constexpr Duration kMaxBatchedLatency = 600ms;
// A flow with more started requests is not quiet, even if they arrive one at a time.
constexpr uint32_t kMaxQuietCount = 4;
// Nor is one that is further ahead of the others, which may start only once per round trip.
constexpr uint64_t kMaxQuietLead = (kMaxQuietCount - 1) * kOperationCost;
// Up to this latency, a disk may have that many small reads beyond its window.
constexpr Duration kMaxShortQueueLatency = 150ms;
// Write-back makes up for some of the turns that it loses to writes which join a batch.
constexpr uint64_t kMaxWriteBackCredit = 2 * kOperationCost;
constexpr uint64_t kMaxTurnRatio = 8;
constexpr Duration kHungWriteLead = 300ms;
// A window also opens with time.
constexpr Duration kWindowCheckInterval = 25ms;

constexpr std::array kGuestClasses{CreditClass::kWrite, CreditClass::kRead};

size_t GetClassIndex(CreditClass credit_class) { return static_cast<size_t>(credit_class); }

CreditClass GetOtherClass(CreditClass credit_class) {
  return credit_class == CreditClass::kRead ? CreditClass::kWrite : CreditClass::kRead;
}

uint64_t GetRequestCost(const FrameHeader& request) {
  return GetCost(request.type == FrameType::kWriteZeroes ? 0 : request.length);
}

TimeAccount MakeTimeAccount(CpuWaitClock::Reading arrival, CpuWaitClock::Reading start,
                            CpuWaitClock::Reading end) {
  return {end.cpu_wait - arrival.cpu_wait, start.GetRunningTime() - arrival.GetRunningTime(),
          end.GetRunningTime() - start.GetRunningTime()};
}

}  // namespace

FairQueue::FairQueue(EventLoop& loop, MonitoredDisk& disk, std::function<bool()> has_waiting_write,
                     DiskGroup& group, uint64_t disk_bandwidth)
    : loop_(loop),
      disk_(disk),
      model_(disk.model()),
      has_waiting_write_(std::move(has_waiting_write)),
      group_(group),
      limiter_(loop, group, disk_bandwidth, [this] { Dispatch(); }),
      window_timer_(loop) {
  disk.HoldVolatileWrites([this] { ScheduleDispatch(); });
  disk.AddCompletionHandler(std::bind_front(&FairQueue::HandleCompletion, this));
}

void FairQueue::HandleCompletion(const DeviceModel::Operation& operation, const absl::Status& status) {
  if (status.ok() && operation.kind == OperationKind::kDurableWrite)
    overtaking_start_time_ = std::max(overtaking_start_time_, operation.start_time);
  // A write that waits for space is queued behind the write-back.
  if (status.ok() && operation.kind == OperationKind::kVolatileWrite && has_waiting_write_()) {
    model_.RecordBacklog();
    if (newest_write_) (*newest_write_)->start = model_.clock().GetReading();
  }
  ScheduleDispatch();
}

FairQueue::StreamKey FairQueue::AddStream(StartHandler start_handler) {
  StreamState& stream = streams_[++last_stream_key_];
  stream.key = last_stream_key_;
  stream.start_handler = std::move(start_handler);
  ++group_.stream_count();
  return stream.key;
}

void FairQueue::RemoveStream(StreamKey stream_key) {
  StreamState* stream = &streams_.at(stream_key);
  for (Direction& direction : directions_) std::erase(direction.waiting_streams, stream);
  std::erase(background_streams_, stream);
  streams_.erase(stream_key);
  --group_.stream_count();
}

void FairQueue::SubmitRequest(StreamKey stream_key, Frame request) {
  StreamState& stream = streams_.at(stream_key);
  const bool had_waiting_guest = HasWaitingGuest();
  if (request.header.IsBackground() && !stream.queue.HasBackgroundRequest())
    background_streams_.push_back(&stream);
  stream.queue.Push({std::move(request), model_.clock().GetArrivalReading()});
  UpdateWaitingStreams(stream);
  had_waiting_guest ? ScheduleDispatch() : Dispatch();
}

void FairQueue::FinishRequest(const StartedRequest& started) {
  const size_t index = GetClassIndex(started->credit_class);
  --started_counts_[index];
  model_.LimitReservation(started_write_bytes_ -= started->write_byte_count);
  if (started->credit_class == CreditClass::kBackground) {
    limiter_.Release(started->background_cost);
  } else {
    if (const auto entry = streams_.find(started->stream_key); entry != streams_.end())
      --entry->second.flows[index].started_count;
    const Duration latency = loop_.GetTime() - started->start.time;
    loop_.RecordLatency(this, latency < kMaxBatchedLatency ? latency : 0s);
  }
  if (newest_write_ == started) newest_write_.reset();
  unused_nodes_.splice(unused_nodes_.begin(), started_requests_, started);
  ScheduleDispatch();
}

TimeAccount FairQueue::GetTimeAccount(const StartedRequest& started) const {
  return MakeTimeAccount(started->arrival, started->start, model_.clock().GetReading());
}

void FairQueue::ReportStream(StreamKey stream_key, pb::OverloadReport& report) const {
  const StreamState& stream = streams_.at(stream_key);
  const CpuWaitClock::Reading current = model_.clock().GetReading();
  const auto report_write = [&](uint64_t sequence, CpuWaitClock::Reading arrival,
                                CpuWaitClock::Reading start) {
    *report.mutable_oldest_write() = EncodeTimeAccount(MakeTimeAccount(arrival, start, current));
    report.set_oldest_write_sequence(sequence);
    report.set_is_oldest_write_hung(overtaking_start_time_ >=
                                    start.time + std::max(kHungWriteLead, (current.time - start.time) / 2));
  };
  const auto started = std::ranges::find_if(started_requests_, [stream_key](const RequestState& request) {
    return request.stream_key == stream_key && request.credit_class == CreditClass::kWrite;
  });
  if (started != started_requests_.end()) {
    report_write(started->sequence, started->arrival, started->start);
  } else if (const QueuedRequest* queued = stream.queue.FindOldestGuestWrite()) {
    // While the store has no space, every later write waits for the same operations as the newest one.
    const CpuWaitClock::Reading start =
        newest_write_ && has_waiting_write_() ? (*newest_write_)->start : current;
    report_write(queued->header.sequence, queued->arrival,
                 start.time > queued->arrival.time ? start : queued->arrival);
  }
  const Throughput server = group_.GetRequestThroughput(current.time).current;
  report.set_has_ejection_token(stream.started_cost.GetHistory(current.time).GetCurrentRate(2s) *
                                    group_.stream_count() * 2 >=
                                server.operations_per_second * kOperationCost + server.bytes_per_second);
}

bool FairQueue::IsContended() const {
  const MonotonicTime current_time = loop_.GetTime();
  // A request that has skipped the window waits at the device instead, where it delays other disks too.
  const bool has_guest =
      started_counts_[0] + started_counts_[1] > 0 || current_time < guest_wait_time_ + RateHistory::kInterval;
  return (model_.HasBacklog() && has_guest) || group_.GetLag(current_time) > 0s;
}

void FairQueue::UpdateWaitingStreams(StreamState& stream) {
  for (const CreditClass credit_class : kGuestClasses) {
    const bool is_waiting = stream.queue.Peek(credit_class) != nullptr;
    if (std::exchange(stream.flows[GetClassIndex(credit_class)].is_waiting, is_waiting) == is_waiting)
      continue;
    std::vector<StreamState*>& streams = directions_[GetClassIndex(credit_class)].waiting_streams;
    is_waiting ? streams.push_back(&stream) : static_cast<void>(std::erase(streams, &stream));
  }
}

bool FairQueue::HasWaitingGuest() const {
  return !directions_[0].waiting_streams.empty() || !directions_[1].waiting_streams.empty();
}

bool FairQueue::HasWaitingWork() const {
  return HasWaitingGuest() || !background_streams_.empty() || disk_.HasHeldWrite();
}

// At each error of the device, the store fails all of its waiting writes at once.
bool FairQueue::IsStoreFull() const {
  return has_waiting_write_() && disk_.GetActivity(ProbeKind::kDurableWrite).consecutive_error_count == 0;
}

// A quiet volume must not wait for a second round trip, and a batch need not stay small.
bool FairQueue::CanSkipWindow(const StreamState& stream, CreditClass credit_class) const {
  const size_t index = GetClassIndex(credit_class);
  if (credit_class == CreditClass::kWrite &&
      model_.CanJoinBatch(stream.queue.Peek(credit_class)->payload_size,
                          !directions_[GetClassIndex(CreditClass::kRead)].waiting_streams.empty()))
    return true;
  const Flow& flow = stream.flows[index];
  if (flow.started_count == 0 && !model_.HasBacklog()) return true;
  if (stream.queue.Peek(credit_class)->length > kOperationCost) return false;
  // A shared queue can close the window entirely. A backlog must not then get less than a quiet flow.
  if (credit_class == CreditClass::kRead && started_counts_[index] < kMaxQuietCount &&
      model_.GetLatency(OperationKind::kRead) < kMaxShortQueueLatency)
    return true;
  // A drain shows nothing unless it lowers the load, most of which may have skipped the window.
  const bool is_draining = model_.IsDraining(
      credit_class == CreditClass::kRead ? OperationKind::kRead : OperationKind::kDurableWrite);
  return stream.queue.GetLength(credit_class) == 1 && flow.started_count < kMaxQuietCount &&
         flow.virtual_time <= virtual_time_ + (is_draining ? 0 : kMaxQuietLead);
}

void FairQueue::ScheduleDispatch() {
  if (is_dispatch_posted_ || !HasWaitingWork()) return;
  is_dispatch_posted_ = true;
  loop_.Post(scope_.Bind([this] {
    is_dispatch_posted_ = false;
    Dispatch();
  }));
}

void FairQueue::Dispatch() {
  for (bool has_started = true; has_started && HasWaitingWork();) {
    has_started = StartBackgroundRequest();
    for (const CreditClass credit_class : kGuestClasses) has_started |= StartNextFlow(credit_class);
  }
  if (!HasWaitingWork()) return;
  CountRareBranch("replica.request_waits");
  if (HasWaitingGuest()) guest_wait_time_ = loop_.GetTime();
  if (!window_timer_.IsPending()) window_timer_.Start(kWindowCheckInterval, [this] { Dispatch(); });
}

// If reads and writes both meet a queue, it may be the same one. Neither may then run ahead of the other.
FairQueue::VirtualTime FairQueue::GetMaxStartTime(CreditClass credit_class) const {
  const size_t other_index = GetClassIndex(GetOtherClass(credit_class));
  const Direction& other = directions_[other_index];
  VirtualTime max_time = UINT64_MAX;
  if (!model_.AreBothWindowsSaturated() || loop_.GetTime() > other.last_start_time + RateHistory::kInterval)
    return max_time;
  for (const StreamState* stream : other.waiting_streams)
    max_time = std::min(max_time, stream->flows[other_index].virtual_time + GetCost(kMaxDataLength));
  return max_time;
}

// Write-back may queue where guests do, except in a file system, whose syncs pass its queue many times.
bool FairQueue::CanStartWriteBack() const {
  if (disk_.IsInFileSystem()) return model_.write_back_window().HasRoom(loop_.GetTime());
  return HasWaitingGuest() || model_.HasRoomForIdleWrite(started_counts_[GetClassIndex(CreditClass::kWrite)]);
}

bool FairQueue::StartNextFlow(CreditClass credit_class) {
  const size_t index = GetClassIndex(credit_class);
  Direction& direction = directions_[index];
  const bool is_write = credit_class == CreditClass::kWrite;
  const bool has_write_back = is_write && disk_.HasHeldWrite();
  if (direction.waiting_streams.empty() && !has_write_back) return false;
  const bool has_room = model_.HasRoom(is_write ? OperationKind::kDurableWrite : OperationKind::kRead);
  const VirtualTime max_time = GetMaxStartTime(credit_class);
  const bool is_store_full = is_write && IsStoreFull();
  StreamState* best_stream = nullptr;
  VirtualTime best_time = UINT64_MAX;
  for (StreamState* stream : direction.waiting_streams) {
    if (is_store_full) break;
    if (stream->flows[index].virtual_time >= best_time ||
        !((has_room && stream->flows[index].virtual_time <= max_time) ||
          CanSkipWindow(*stream, credit_class)))
      continue;
    best_stream = stream;
    best_time = stream->flows[index].virtual_time;
  }
  if (has_write_back && write_back_time_ < best_time && model_.HasRoom(OperationKind::kVolatileWrite) &&
      (is_store_full || CanStartWriteBack())) {
    // While writers wait for write-back, it has their shares.
    const uint64_t weight = is_store_full ? direction.waiting_streams.size() : 0;
    ChargeFlow(write_back_time_, GetCost(disk_.StartHeldWrite()), std::max<uint64_t>(weight, 1),
               kMaxWriteBackCredit);
    return true;
  }
  if (best_stream == nullptr) return false;
  // A stream's reads and writes take turns in the ratio of their backlogs, so both wait about equally long.
  const StreamQueue& queue = best_stream->queue;
  const uint64_t backlog_ratio = queue.GetLength(GetOtherClass(credit_class)) / queue.GetLength(credit_class);
  ChargeFlow(
      best_stream->flows[index].virtual_time,
      GetRequestCost(*queue.Peek(credit_class)) * std::clamp<uint64_t>(backlog_ratio, 1, kMaxTurnRatio), 1,
      0);
  direction.last_start_time = loop_.GetTime();
  StartRequest(*best_stream, credit_class);
  return true;
}

bool FairQueue::StartBackgroundRequest() {
  if (background_streams_.empty()) return false;
  const bool is_contended = IsContended();
  if (is_contended && background_debt_ > 0 && background_debt_ <= transferable_debt_ &&
      group_.TakeBackgroundShare(background_debt_))
    background_debt_ = 0;
  const bool has_turn = !is_contended || background_debt_ == 0 ||
                        loop_.GetTime() >= background_start_time_ + kMaxBackgroundInterval;
  const auto position = std::ranges::find_if(background_streams_, [&](StreamState* stream) {
    if (!has_turn && !stream->queue.HasUrgentBackgroundRequest()) return false;
    stream->queue.PostponeBlockedBackgroundRequest();
    const FrameHeader* request = stream->queue.Peek(CreditClass::kBackground);
    if (request == nullptr || (request->IsWrite() && IsStoreFull())) return false;
    return started_counts_[GetClassIndex(CreditClass::kBackground)] == 0 ||
           model_.HasRoom(request->IsWrite() ? OperationKind::kDurableWrite : OperationKind::kRead);
  });
  if (position == background_streams_.end()) return false;
  StreamState& stream = **position;
  const FrameHeader& request = *stream.queue.Peek(CreditClass::kBackground);
  if (!limiter_.TryAcquire(GetBackgroundCost(request))) return false;
  background_debt_ = GetRequestCost(request) * kGuestPartsPerBackgroundPart;
  transferable_debt_ = background_debt_ - GetRequestCost(request) * kMinGuestPartsPerBackgroundPart;
  background_start_time_ = loop_.GetTime();
  background_streams_.erase(position);
  StartRequest(stream, CreditClass::kBackground);
  if (stream.queue.HasBackgroundRequest()) background_streams_.push_back(&stream);
  return true;
}

void FairQueue::StartRequest(StreamState& stream, CreditClass credit_class) {
  QueuedRequest request = stream.queue.Pop(credit_class);
  const FrameHeader& header = request.header;
  UpdateWaitingStreams(stream);
  if (unused_nodes_.empty()) unused_nodes_.emplace_back();
  const StartedRequest started = unused_nodes_.begin();
  started_requests_.splice(started_requests_.end(), unused_nodes_, started);
  *started = {stream.key,
              credit_class,
              header.sequence,
              request.payload.size(),
              0,
              request.arrival,
              model_.clock().GetReading()};
  ++started_counts_[GetClassIndex(credit_class)];
  if (credit_class == CreditClass::kBackground) {
    started->background_cost = GetBackgroundCost(header);
  } else {
    ++stream.flows[GetClassIndex(credit_class)].started_count;
    stream.started_cost.AddAmount(GetRequestCost(header), loop_.GetTime());
    loop_.RecordClientRequest(stream.last_request_time);
    loop_.RecordQueueDepth(started_counts_[0] + started_counts_[1]);
  }
  if (header.IsWrite()) newest_write_ = started;
  started_write_bytes_ += started->write_byte_count;
  model_.ReserveBytes(started->write_byte_count);
  stream.start_handler(std::move(request), started);
}

// A flow saves at most `max_credit` of the turns that it has not taken.
void FairQueue::ChargeFlow(VirtualTime& flow_time, uint64_t cost, uint64_t weight, uint64_t max_credit) {
  virtual_time_ = std::max(virtual_time_, flow_time);
  flow_time = std::max(flow_time, virtual_time_ - std::min(virtual_time_, max_credit)) + cost / weight;
  if (background_debt_ == 0 && background_streams_.empty() && IsContended())
    group_.DonateBackgroundShare(cost);
  background_debt_ -= std::min(background_debt_, cost);
}

}  // namespace sidewinder
