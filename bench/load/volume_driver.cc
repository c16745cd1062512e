#include "bench/load/volume_driver.h"

#include <fmt/format.h>

#include <cmath>
#include <system_error>

#include "bench/load/nbd_client.h"
#include "bench/load/vhost_user_client.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxBacklogLength = 1 << 22;
constexpr uint64_t kMaxSweepDepth = 4;
constexpr uint64_t kMaxSweepLength = 256 * kKiB;
static_assert(TrafficPattern::kSegmentSize <= VhostUserClient::kMaxRequestSize);

}  // namespace

VolumeDriver::VolumeDriver(WorkerContext& context, uint32_t volume_index, size_t target_index, double share,
                           ReadChecker& checker)
    : context_(context),
      target_(context.config.targets[target_index]),
      volume_tag_(ComputeVolumeTag(target_.name)),
      volume_index_(volume_index),
      connection_count_(
          std::ceil(context.config.connection_count * GetVolumeWeight(context.config, target_index))),
      is_idle_(share == 0),
      checker_(checker),
      traffic_(context.config, target_index, share) {}

uint64_t VolumeDriver::CountOutstandingRequests() const {
  return backlog_.size() + resend_queue_.size() + (client_ ? client_->CountRequests() : 0);
}

Duration VolumeDriver::GetMaxOutstandingAge() const {
  const MonotonicTime now = MonotonicTime::clock::now();
  if (!resend_queue_.empty()) return now - resend_queue_.front().due_time;
  MonotonicTime due_time = backlog_.empty() ? now : backlog_.front().due_time;
  if (client_)
    client_->VisitRequests(
        [&](const LoadRequest& request) { due_time = std::min(due_time, request.due_time); });
  return now - due_time;
}

void VolumeDriver::AddArrival(MonotonicTime due_time) {
  if (backlog_.size() == kMaxBacklogLength) {
    ++context_.counters.dropped_count;
    return;
  }
  backlog_.push_back({due_time, context_.phase_latencies.size() - 1});
}

void VolumeDriver::HandleEvents(uint32_t descriptor_index, uint32_t epoll_events) {
  if (!client_) return;
  int last_error_number = 0;
  const auto complete = [&](LoadRequest& request, int error_number, std::span<const Sector> sectors) {
    if (error_number != 0) {
      last_error_number = error_number;
      HandleError(std::move(request), error_number);
    } else if (request.IsRead()) {
      CompleteRead(request, sectors);
    } else {
      CompleteWrite(request);
    }
  };
  client_->HandleEvents(descriptor_index, epoll_events, complete);
  if (last_error_number != 0 && is_takeover_expected_)
    Disconnect(std::generic_category().message(last_error_number));
  DispatchRequests();
}

void VolumeDriver::ConnectIfDisconnected() {
  if (client_) return;
  if (context_.config.interface == LoadInterface::kNbd) {
    client_ = std::make_unique<NbdClient>(target_.address, connection_count_, context_.epoll_descriptor,
                                          volume_index_, is_redirected_);
  } else {
    client_ = std::make_unique<VhostUserClient>(target_.address, context_.config.queue_depth,
                                                context_.epoll_descriptor, volume_index_);
  }
  DispatchRequests();
}

void VolumeDriver::DispatchRequests() {
  if (client_ && !is_connected_ && client_->IsReady()) FinishConnecting();
  if (!client_) return;
  const LoadConfig& config = context_.config;
  while (client_->IsReady() && client_->CanAddRequest()) {
    const bool has_capacity = client_->CountRequests() < config.queue_depth + sweep_depth_;
    if (!resend_queue_.empty()) {
      SendAttempt(std::move(resend_queue_.front()));
      resend_queue_.pop_front();
    } else if (!sweep_ranges_.empty() && sweep_depth_ < kMaxSweepDepth) {
      SendSweepRequest();
    } else if (has_capacity && !backlog_.empty()) {
      SendNewRequest(backlog_.front());
      backlog_.pop_front();
    } else if (has_capacity && config.is_closed_loop && context_.rate > 0 && !is_idle_) {
      SendNewRequest({MonotonicTime::clock::now(), context_.phase_latencies.size() - 1});
    } else {
      break;
    }
  }
  client_->Flush();
  if (!client_->GetFailure().empty()) Disconnect(client_->GetFailure());
}

void VolumeDriver::StartSweep(LoadOperation operation) {
  if (sweep_remaining_bytes_ > 0) return;  // A sweep that timed out continues.
  sweep_operation_ = operation;
  sweep_ranges_ = operation == LoadOperation::kPrefill ? traffic_.ListSegments(volume_size_)
                                                       : checker_.ListWrittenRanges();
  for (const ByteRange range : sweep_ranges_) sweep_remaining_bytes_ += range.length;
  DispatchRequests();
}

void VolumeDriver::Redirect(std::string address) {
  target_.address = std::move(address);
  is_redirected_ = true;
  is_takeover_expected_ = false;
  Disconnect("redirected");
  ConnectIfDisconnected();
}

void VolumeDriver::FinishConnecting() {
  const uint64_t size = client_->GetVolumeSize();
  if (size < TrafficPattern::kSegmentSize) {
    return Disconnect(fmt::format("volume size {} is less than {}", size, TrafficPattern::kSegmentSize));
  }
  if (volume_size_ == 0) {
    volume_size_ = size;
  } else {
    ++context_.counters.reconnect_count;
  }
  is_connected_ = true;
  last_connection_failure_.clear();
}

void VolumeDriver::Disconnect(std::string reason) {
  if (!client_) return;
  client_->VisitRequests([&](const LoadRequest& request) {
    AbandonAttempt(request, ENOTCONN);
    resend_queue_.push_back(request);
  });
  std::ranges::sort(resend_queue_, {}, &LoadRequest::due_time);
  client_.reset();
  is_connected_ = false;
  last_connection_failure_ = std::move(reason);
}

void VolumeDriver::SendSweepRequest() {
  ByteRange& remainder = sweep_ranges_.back();
  const ByteRange range{remainder.offset, std::min(remainder.length, kMaxSweepLength)};
  remainder = {range.end(), remainder.length - range.length};
  if (remainder.length == 0) sweep_ranges_.pop_back();
  ++sweep_depth_;
  SendAttempt({sweep_operation_, range, MonotonicTime::clock::now()});
}

void VolumeDriver::FinishSweepRequest(const LoadRequest& request) {
  --sweep_depth_;
  sweep_remaining_bytes_ -= request.range.length;
}

void VolumeDriver::SendNewRequest(Arrival arrival) {
  LoadRequest request = traffic_.DrawRequest(volume_size_);
  request.due_time = arrival.due_time;
  request.phase_index = arrival.phase_index;
  SendAttempt(std::move(request));
}

void VolumeDriver::SendAttempt(LoadRequest request) {
  request.send_time = MonotonicTime::clock::now();
  request.volume_tag = volume_tag_;
  if (request.IsRead()) {
    request.read_begin_time = checker_.BeginRead();
  } else {
    request.write_ids.push_back(checker_.BeginWrite(request.range, request.IsZeroing(), request.send_time));
  }
  client_->AddRequest(std::move(request));
}

void VolumeDriver::HandleError(LoadRequest request, int error_number) {
  AbandonAttempt(request, error_number);
  if (is_takeover_expected_) return resend_queue_.push_back(std::move(request));
  ++context_.counters.error_count;
  RecordFailure(request, std::generic_category().message(error_number));
  if (request.IsSweep()) FinishSweepRequest(request);
}

void VolumeDriver::AbandonAttempt(const LoadRequest& request, int error_number) {
  if (request.IsRead()) checker_.CancelRead(request.read_begin_time);
  if (context_.history) context_.history->RecordAttempt(name(), request, error_number, {});
}

void VolumeDriver::CompleteWrite(const LoadRequest& request) {
  // An earlier attempt must not take effect after the acknowledgement of the last one.
  for (const WriteId write_id : request.write_ids)
    checker_.EndWrite(request.range, write_id, MonotonicTime::clock::now());
  if (request.IsSweep()) {
    FinishSweepRequest(request);
  } else {
    if (!request.IsZeroing()) context_.counters.written_bytes += request.range.length;
    RecordLatency(request, &RequestLatencies::write);
  }
  if (context_.history) context_.history->RecordAttempt(name(), request, 0, {});
}

void VolumeDriver::CompleteRead(const LoadRequest& request, std::span<const Sector> sectors) {
  absl::InlinedVector<SectorValue, 64> values(request.sector_count());
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = DecodeSector(volume_tag_, request.first_sector_index() + index, sectors[index]);
  }
  const ReadCheckResult result =
      checker_.EndRead(request.read_begin_time, request.range, values, MonotonicTime::clock::now());
  if (const std::optional<size_t> index = result.wrong_sector_index) {
    const uint64_t sector_index = request.first_sector_index() + *index;
    ++context_.counters.wrong_read_count;
    RecordFailure(request, fmt::format("offset {} holds {}, expected {}", sector_index * kSectorSize,
                                       DescribeSector(volume_tag_, sector_index, sectors[*index]),
                                       result.allowed_values));
  }
  if (request.IsSweep()) {
    context_.counters.read_back_bytes += request.range.length;
    FinishSweepRequest(request);
  } else {
    context_.counters.read_bytes += request.range.length;
    RecordLatency(request, result.overlaps_blocked_write ? &RequestLatencies::overlapping_read
                                                         : &RequestLatencies::read);
  }
  if (context_.history) context_.history->RecordAttempt(name(), request, 0, values);
}

void VolumeDriver::RecordLatency(const LoadRequest& request,
                                 LatencyHistogram RequestLatencies::*request_class) {
  const Duration latency = MonotonicTime::clock::now() - request.due_time;
  context_.latency.AddSample(latency);
  (context_.interval_latencies.*request_class).Record(latency);
  (context_.phase_latencies[request.phase_index].*request_class).Record(latency);
  Duration& max_latency = max_latency_by_phase_[request.phase_index];
  max_latency = std::max(max_latency, latency);
}

void VolumeDriver::RecordFailure(const LoadRequest& request, std::string_view description) {
  context_.counters.AddFailure(fmt::format("{}: {} offset={} length={} send_time={:.6f}: {}", name(),
                                           GetOperationName(request.operation), request.range.offset,
                                           request.range.length,
                                           ToSeconds(request.send_time.time_since_epoch()), description));
}

}  // namespace sidewinder
