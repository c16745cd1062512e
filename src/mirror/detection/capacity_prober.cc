#include "mirror/detection/capacity_prober.h"

#include "base/coverage.h"
#include "protocol/throughput_encoding.h"

namespace sidewinder {
namespace {

// Probes are sent at up to this multiple of the suspect server's rate, which is clamped to these bounds. A
// lossy link delivers in bursts, and a suspect above the upper bound is not worth the traffic.
constexpr double kProbeRateFactor = 1.5 * kCapacityFactor;
constexpr Throughput kMinSuspectRate{500, 8 * kMiB};
constexpr Throughput kMaxSuspectRate{10'000, 85 * kMiB};
constexpr Duration kMaxProbeLatency = 60ms;
constexpr Duration kProbeRunDuration = 2 * RateHistory::kCurrentPeriod;
constexpr Duration kProbeRepeatInterval = 10s;

}  // namespace

void CapacityProber::Advance() {
  const MonotonicTime current_time = context_.clock.GetTime();
  for (const Replica* suspect : context_.replicas.Select(context_.replicas.GetRequiredMask())) {
    const ReplicaLoad& load = suspect->health.load();
    if (!suspect->link.HasLateWrite() || !load.HasPathBacklog(current_time)) continue;
    const Throughput suspect_rate = DecodeThroughput(load.report().server().delivered());
    if (!kMaxSuspectRate.Exceeds(suspect_rate)) continue;
    for (Replica* peer : context_.replicas.Select(~suspect->mask())) {
      if (!peer->IsWorking() || peer->link.GetOldestRequestAge(CreditClass::kWrite) > kMaxProbeLatency ||
          peer->health.GetServerLag(current_time) > kMaxProbeLatency)
        continue;
      if (IsRunDue(*suspect, suspect_rate)) {
        CountRareBranch("mirror.peer_capacity_probed");
        run_start_time_ = current_time;
        run_suspect_rate_ = suspect_rate;
        if (!load.HasRecentlyLackedCapacity(current_time)) window_bytes_ = 0;
      }
      if (current_time < run_start_time_ + kProbeRunDuration) SendProbes(*peer, suspect_rate);
      return;
    }
  }
}

// The last result stands until the suspect gets much slower, or a successful run may now lead to an ejection.
bool CapacityProber::IsRunDue(const Replica& suspect, const Throughput& suspect_rate) const {
  const Duration run_age = context_.clock.GetTime() - run_start_time_;
  const bool has_succeeded =
      suspect.health.load().HasRecentlyLackedCapacity(run_start_time_ + kProbeRunDuration / 2);
  return run_age >= kProbeRunDuration &&
         (run_age >= kProbeRepeatInterval || run_suspect_rate_.Exceeds(suspect_rate.Scale(2)) ||
          (has_succeeded && suspect.link.GetOldestRequestAge(CreditClass::kWrite) >= kHealthyLatency));
}

void CapacityProber::SendProbes(Replica& peer, const Throughput& suspect_rate) {
  context_.clock.WakeAfter(5ms);
  // Probes have the mean size of the suspect's requests.
  const double mean_size = suspect_rate.bytes_per_second / std::max(suspect_rate.operations_per_second, 1.0);
  const uint64_t size =
      std::clamp(AlignDown(static_cast<uint64_t>(mean_size), kBlockSize), kBlockSize, kMaxDataLength);
  const double base_rate =
      std::max({suspect_rate.operations_per_second, suspect_rate.bytes_per_second / size,
                std::min(kMinSuspectRate.operations_per_second, kMinSuspectRate.bytes_per_second / size)});
  const MonotonicTime send_time = context_.clock.GetTime();
  next_send_time_ = std::max(next_send_time_, send_time - kMaxProbeLatency);
  const FrameHeader header{.type = FrameType::kProbeWrite, .length = size};
  // Other requests need control credits too.
  constexpr int kMaxProbeCount = 192;
  while (outstanding_bytes_ <= window_bytes_ && next_send_time_ <= send_time &&
         peer.link.CountRequests(CreditClass::kControl) < kMaxProbeCount) {
    outstanding_bytes_ += size;
    next_send_time_ += std::chrono::round<Duration>(1s / (kProbeRateFactor * base_rate));
    peer.link.Send(header, Buffer::AllocateZeroed(size),
                   [this, size, send_time](const FrameHeader&, const Frame& reply) {
                     const bool is_prompt =
                         IsSuccessful(reply) && context_.clock.GetTime() - send_time <= kMaxProbeLatency;
                     if (!is_prompt) window_bytes_ = std::max(window_bytes_ - size / 2.0, 0.0);
                     if (is_prompt && next_send_time_ <= context_.clock.GetTime()) window_bytes_ += size;
                     outstanding_bytes_ -= size;
                     if (is_prompt) context_.clock.WakeNow();
                   });
  }
}

}  // namespace sidewinder
