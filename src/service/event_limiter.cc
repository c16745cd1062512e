#include "service/event_limiter.h"

#include <spdlog/spdlog.h>

#include <random>

namespace sidewinder {

bool EventLimiter::AdmitEvent(const std::string& node_name) {
  const MonotonicTime current_time = MonotonicTime::clock::now();
  const std::lock_guard lock(mutex_);
  MonotonicTime& next_time = next_times_[node_name];
  if (current_time < next_time) return false;
  next_time = current_time + 60s;
  return true;
}

std::optional<pb::Event> EventLimiter::MakeRefusalEvent(const std::string& host, const std::string& reason) {
  if (!AdmitEvent(host)) return std::nullopt;
  spdlog::warn("refused host={}: {}", host, reason);
  std::random_device device;
  pb::Event event;
  event.set_unix_microseconds(std::chrono::system_clock::now().time_since_epoch() / 1us);
  event.set_id(std::uniform_int_distribution<uint64_t>()(device));
  event.set_kind("access_refused");
  event.set_host(host);
  event.set_detail(reason);
  return event;
}

}  // namespace sidewinder
