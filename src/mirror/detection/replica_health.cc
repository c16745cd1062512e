#include "mirror/detection/replica_health.h"

#include <algorithm>

namespace sidewinder {
namespace {

// A sample replaces a median that is older than this, so a nearly idle volume adapts in one request.
constexpr Duration kReadSampleLifetime = 1s;
constexpr int kReadIntervalSampleCount = 8;
// Each further loss of a TCP segment about triples its delay.
constexpr int kSilenceLatencyFactor = 4;
// Observations confirm a stall if they start this soon after the last progress, have no longer gap than this,
// and continue until this close to the stall time.
constexpr Duration kMaxObservationDelay = 125ms;
constexpr Duration kMaxObservationGap = 250ms;
constexpr Duration kMaxObservationAge = 50ms;

}  // namespace

void ReplicaHealth::RecordWriteProgress(MonotonicTime progress_time, MonotonicTime wait_start) {
  if (wait_start < progress_time && progress_time >= GetEarliestStallTime(wait_start))
    resume_time_ = progress_time;
  last_write_progress_time_ = std::max(last_write_progress_time_, progress_time);
}

void ReplicaHealth::RecordObservation(Duration round_trip, MonotonicTime current_time,
                                      Duration stall_duration) {
  peak_reply_latency_.AddSample(round_trip, current_time);
  if (current_time - last_observation_time_ > kMaxObservationGap) first_observation_time_ = current_time;
  first_observation_time_ = std::min(first_observation_time_, current_time - stall_duration);
  last_observation_time_ = current_time - round_trip;
}

void ReplicaHealth::RecordServerLag(Duration lag, MonotonicTime current_time) {
  last_reply_time_ = current_time;
  if (lag == 0s) return;
  server_lag_.AddSample(lag, current_time);
  current_server_lag_.AddSample(lag, current_time);
}

Duration ReplicaHealth::GetCurrentServerLag() const {
  return std::max<Duration>(current_server_lag_.GetPeak(last_reply_time_) - kToleratedServerLag, 0s);
}

void ReplicaHealth::RecordReadProgress(MonotonicTime progress_time) {
  last_read_progress_time_ = std::max(last_read_progress_time_, progress_time);
}

Duration ReplicaHealth::RecordWriteLatency(Duration latency, MonotonicTime current_time) {
  if (current_time - last_read_reply_time_ > kReadSampleLifetime) read_latency_ = MovingMedian(latency);
  const Duration service_time = std::min(latency, current_time - load_.queue_end_time());
  peak_reply_latency_.AddSample(service_time, current_time);
  peak_write_latency_.AddSample(latency, current_time);
  last_write_reply_time_ = current_time;
  return latency - service_time;
}

void ReplicaHealth::RecordReadLatency(Duration latency, bool is_delivered, MonotonicTime current_time) {
  last_read_latency_ = latency;
  read_interval_ +=
      (std::min({latency, current_time - last_read_reply_time_, kHealthyPause}) - read_interval_) /
      kReadIntervalSampleCount;
  answered_read_send_time_ = std::max(answered_read_send_time_, current_time - latency);
  if (is_delivered && latency <= kHealthyLatency) peak_read_latency_.AddSample(latency, current_time);
  if (current_time - std::exchange(last_read_reply_time_, current_time) > kReadSampleLifetime) {
    read_latency_ = MovingMedian(latency);
  } else {
    read_latency_.AddSample(latency);
  }
}

void ReplicaHealth::RecordDiskLatency(Duration latency) {
  if (std::exchange(disk_latency_, latency) == latency) return;
  read_latency_ = MovingMedian(latency);
  peak_read_latency_.Reset();
}

MonotonicTime ReplicaHealth::GetSilenceTime(MonotonicTime idle_start) const {
  const Duration lag = GetServerLag(idle_start);
  const Duration silence_timeout =
      std::max(std::clamp(kSilenceLatencyFactor * peak_reply_latency_.GetPeak(idle_start), kHealthyLatency,
                          kMaxSilenceTimeout),
               std::min(kHealthyLatency + kSilentLagRoundCount * lag, kMaxLaggingSilenceTimeout));
  return idle_start + std::max(std::max(stall_timeout_, silence_timeout) - silent_pause_, kMinSecondTimeout);
}

MonotonicTime ReplicaHealth::GetStallTime(MonotonicTime wait_start) const {
  const MonotonicTime idle_start = std::max(wait_start, last_write_progress_time_);
  const Duration lag = GetServerLag(idle_start);
  const MonotonicTime silent_time = GetSilenceTime(idle_start);
  // Completions can be as far apart as the device's latency.
  const Duration device_latency =
      std::min({load_.device_time(), GetPeakWriteLatency(idle_start), kMaxStallTimeout});
  const MonotonicTime confirmed_time = std::max(idle_start, first_observation_time_ - kMaxObservationDelay) +
                                       std::max(stall_timeout_, device_latency) + lag;
  const bool is_confirmed = last_observation_time_ >= confirmed_time - kMaxObservationAge;
  return std::max(is_confirmed ? std::min(confirmed_time, silent_time) : silent_time,
                  std::min(file_system_progress_time_ + stall_timeout_, idle_start + kMaxFileSystemWait));
}

// Polls are sequential, so the thread that answers one this late has handled its completions since the
// previous.
MonotonicTime ReplicaHealth::GetLatestStallTime(MonotonicTime wait_start,
                                                MonotonicTime lagging_reply_time) const {
  const MonotonicTime idle_start = std::max(wait_start, last_write_progress_time_);
  const bool is_confirmed = last_observation_time_ >= idle_start + stall_timeout_;
  return (is_confirmed ? idle_start : std::max(idle_start, lagging_reply_time)) + kMaxStallDetectionTime;
}

}  // namespace sidewinder
