#include "service/heartbeat_loop.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <random>
#include <utility>

#include "base/revocation_list.h"

namespace sidewinder {
namespace {

constexpr Duration kMinInterval = 20ms;  // Merges the changes of many volumes or disks.
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMinLogInterval = 10s;  // Between errors that differ only in their message.

void SleepUnlessStopped(const std::stop_token& stop_token, Duration duration) {
  WakeupSignal().WaitFor(stop_token, duration);
}

void LogResult(const absl::Status& status) {
  if (status.ok()) {
    spdlog::info("registered with a controller");
  } else if (!absl::IsCancelled(status)) {
    spdlog::warn("heartbeat failed; retrying: {}", status.ToString());
  }
}

}  // namespace

void RunHeartbeatLoop(const std::stop_token& stop_token, WakeupSignal& trigger, Duration max_retry_delay,
                      absl::FunctionRef<absl::StatusOr<Duration>()> send_heartbeat) {
  std::minstd_rand random_engine(std::random_device{}());
  const auto apply_jitter = [&](Duration delay) {
    return delay * std::uniform_int_distribution(750, 1000)(random_engine) / 1000;
  };
  Duration retry_delay = kMinRetryDelay;
  std::optional<absl::Status> logged_status;
  MonotonicTime log_time;
  while (!stop_token.stop_requested()) {
    const absl::StatusOr<Duration> interval = send_heartbeat();
    const MonotonicTime current_time = MonotonicTime::clock::now();
    if (!logged_status || logged_status->code() != interval.status().code() ||
        (logged_status != interval.status() && current_time >= log_time + kMinLogInterval)) {
      LogResult(interval.status());
      logged_status = interval.status();
      log_time = current_time;
    }
    if (interval.ok()) {
      retry_delay = kMinRetryDelay;
      SleepUnlessStopped(stop_token, kMinInterval);
      trigger.WaitFor(stop_token, apply_jitter(*interval - kMinInterval));
    } else {
      SleepUnlessStopped(stop_token, apply_jitter(retry_delay));
      retry_delay = std::min(retry_delay * 9 / 8, max_retry_delay);
    }
  }
}

void ApplyRevocations(const pb::Revocations& revocations) {
  RevocationList& list = GetRevocationList();
  if (revocations.version() == list.GetVersion()) return;
  list.Replace(revocations.version(), {revocations.subjects().begin(), revocations.subjects().end()});
  spdlog::info("refusing {} revoked keys and removed nodes", revocations.subjects_size());
}

}  // namespace sidewinder
