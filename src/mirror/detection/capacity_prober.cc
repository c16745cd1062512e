#include "mirror/detection/capacity_prober.h"

#include "base/coverage.h"
#include "mirror/detection/timing.h"
#include "protocol/throughput_encoding.h"

namespace sidewinder {
namespace {

// Probes are sent at up to this multiple of the suspect server's throughput.
constexpr double kProbeRateFactor = 1.5 * kCapacityFactor;
// A suspect that delivers enough to need more than this is not worth the traffic.
constexpr Throughput kMaxProbeThroughput{60'000, 512 * kMiB};
// A lossy link delivers in bursts, which the probes must outpace too.
constexpr Throughput kMinSuspectThroughput{500, 8 * kMiB};
constexpr double kMaxProbeWindow = 192;  // Leaves control credits for other requests.
constexpr Duration kMaxProbeLatency = 60ms;
constexpr Duration kProbeSendInterval = 5ms;
// A run that has not doubled the volume's rate after the first time cannot succeed. By the second, the peer's
// reports would show a success.
constexpr Duration kProbeRampTime = 250ms;
constexpr Duration kProbeResultTime = 2 * RateHistory::kCurrentPeriod;
constexpr Duration kProbeRepeatInterval = 10s;

// Returns the mean size of the suspect's requests, in whole blocks.
uint64_t GetProbeSize(const Throughput& requests) {
  const double mean_size = requests.bytes_per_second / std::max(requests.operations_per_second, 1.0);
  return std::clamp(AlignDown(static_cast<uint64_t>(mean_size), kBlockSize), kBlockSize, kMaxDataLength);
}

Throughput GetServerRate(const Replica& replica) {
  return DecodeThroughput(replica.health.load().report().server().delivered());
}

}  // namespace

void CapacityProber::Advance() {
  if (!run_) StartRunIfDue();
  if (!run_) return;
  const Replica* suspect = context_.replicas.Find(run_->suspect_id);
  Replica* peer = context_.replicas.Find(run_->peer_id);
  if (suspect == nullptr || peer == nullptr || !peer->IsWorking() || !suspect->IsRequired()) {
    run_.reset();
  } else if (IsRunFinished(*suspect)) {
    end_time_ = context_.clock.GetTime();
    suspect_throughput_ = GetServerRate(*suspect);
    was_peer_faster_ = suspect->health.load().HasRecentlyLackedCapacity(end_time_);
    run_.reset();
  } else {
    SendProbes(*suspect, *peer);
  }
}

bool CapacityProber::IsSuspect(const Replica& suspect, Duration min_delay) const {
  const Duration delay = suspect.link.GetOldestRequestAge(CreditClass::kWrite);
  // A silent server is left to the stall rule.
  const bool is_responsive =
      context_.clock.GetTime() - suspect.health.last_write_progress_time() < delay - kReportInterval;
  return suspect.IsRequired() && suspect.health.load().HasPathBacklog() &&
         suspect.health.load().report_time() > context_.clock.GetTime() - std::max(delay, kHealthyLatency) &&
         is_responsive && kMaxProbeThroughput.Exceeds(GetServerRate(suspect).Scale(kProbeRateFactor)) &&
         delay >= min_delay;
}

// The last result stands until the suspect gets much slower, or a successful run may now lead to an ejection.
bool CapacityProber::IsRunDue(const Replica& suspect) const {
  if (!IsSuspect(suspect, kLateWriteAge)) return false;
  return context_.clock.GetTime() >= end_time_ + kProbeRepeatInterval ||
         suspect_throughput_.Exceeds(GetServerRate(suspect).Scale(2)) ||
         (was_peer_faster_ && IsSuspect(suspect, kHealthyLatency));
}

void CapacityProber::StartRunIfDue() {
  for (const Replica* suspect : context_.replicas.Select()) {
    if (!suspect->link.HasLateWrite() || !IsRunDue(*suspect)) continue;
    for (const Replica* peer : context_.replicas.Select(~suspect->mask())) {
      if (!peer->IsWorking() || peer->health.GetServerLag(context_.clock.GetTime()) > kMaxProbeLatency ||
          peer->link.GetOldestRequestAge(CreditClass::kWrite) > kMaxProbeLatency)
        continue;
      CountRareBranch("mirror.peer_capacity_probed");
      const MonotonicTime current_time = context_.clock.GetTime();
      run_ = {suspect->id(), peer->id(), current_time, current_time};
      return;
    }
  }
}

bool CapacityProber::IsRunFinished(const Replica& suspect) const {
  const MonotonicTime current_time = context_.clock.GetTime();
  const Duration run_time = current_time - run_->start_time;
  const ReplicaLoad& load = suspect.health.load();
  if (load.HasRecentlyLackedCapacity(current_time)) {
    const Duration min_delay = run_time < kMaxGuestWait ? kLateWriteAge : kHealthyLatency;
    return suspect.link.GetOldestRequestAge(CreditClass::kWrite) < min_delay;
  }
  const double volume_rate = load.GetVolumeRate(current_time).operations_per_second;
  return run_time >= kProbeResultTime ||
         (run_time >= kProbeRampTime && run_->success_count < 2 * volume_rate * ToSeconds(run_time));
}

void CapacityProber::SendProbes(const Replica& suspect, Replica& peer) {
  context_.clock.WakeAfter(kProbeSendInterval);
  if (!IsSuspect(suspect, 0s) || peer.link.GetOldestRequestAge(CreditClass::kWrite) > kMaxProbeLatency)
    return;
  const Throughput requests = GetServerRate(suspect);
  const uint64_t probe_size = GetProbeSize(requests);
  // The window holds no more bytes than it has been shown to.
  if (const uint64_t last_size = std::exchange(run_->probe_size, probe_size); last_size < probe_size)
    run_->window = std::max(run_->window * last_size / probe_size, 1.0);
  const double min_rate = std::min(kMinSuspectThroughput.operations_per_second,
                                   kMinSuspectThroughput.bytes_per_second / probe_size);
  const double suspect_rate =
      std::max({requests.operations_per_second, requests.bytes_per_second / probe_size, min_rate});
  const std::chrono::duration<double> interval(1 / (kProbeRateFactor * suspect_rate));
  const MonotonicTime current_time = context_.clock.GetTime();
  run_->next_send_time = std::max(run_->next_send_time, current_time - kMaxProbeLatency);
  Buffer payload;
  while (outstanding_count_ + 1 <= run_->window && run_->next_send_time <= current_time) {
    if (payload.empty()) payload = Buffer::AllocateZeroed(probe_size);
    ++outstanding_count_;
    run_->next_send_time += std::chrono::duration_cast<Duration>(interval);
    peer.link.Send({.type = FrameType::kProbeWrite, .length = probe_size}, payload,
                   [this, current_time](const FrameHeader&, const Frame& reply) {
                     HandleReply(current_time, IsSuccessful(reply));
                   });
  }
}

void CapacityProber::HandleReply(MonotonicTime send_time, bool is_successful) {
  --outstanding_count_;
  if (!run_) return;
  const MonotonicTime current_time = context_.clock.GetTime();
  run_->success_count += is_successful;
  if (!is_successful || current_time - send_time > kMaxProbeLatency) {
    run_->window = std::max(run_->window - 0.5, 1.0);
  } else if (run_->next_send_time <= current_time) {
    run_->window = std::min(run_->window + 1, kMaxProbeWindow);
  }
  if (is_successful) context_.clock.WakeNow();
}

}  // namespace sidewinder
