#include "tests/simulation/overload/burst_case.h"

#include <fmt/format.h>

#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

constexpr int kBurstVolumeCount = 16;

std::vector<SlowFault> ListLatencyShapes() {
  std::vector<SlowFault> shapes{{300ms, 300ms}};
  for (const Duration median : {5ms, 20ms, 60ms, 100ms, 130ms, 180ms, 250ms}) {
    shapes.insert(shapes.end(), {{median, median},
                                 {median, median * 3 / 2, 300ms},
                                 {median, 300ms, median <= 20ms ? 900ms : 300ms},
                                 {median, 2s, 300ms}});
  }
  return shapes;
}

std::string DescribeBurstCase(const BurstCase& burst_case) {
  const SlowFault& latency = burst_case.latency;
  return fmt::format(
      "median_ms={:3} p99_ms={:4} max_ms={:3} servers={} iops={:4} pause_period_ms={:5} saturated={:d} "
      "ramp_ms={:4} disks={}",
      latency.median / 1ms, latency.p99 / 1ms, latency.maximum.value_or(latency.p99) / 1ms,
      burst_case.slow_server_count, burst_case.requests_per_second, burst_case.pause_period / 1ms,
      burst_case.follows_saturation, burst_case.ramp_duration / 1ms, burst_case.disk_count);
}

// A new SlowFault would delay the outstanding operations again, so the device itself adds this latency.
void StartLatencyRamp(World& world, SimulatedServer& server, const BurstCase& burst_case) {
  const auto get_latency = [&world, &burst_case, start_time = world.scheduler().GetTime()](const auto&) {
    const double progress =
        ToSeconds(world.scheduler().GetTime() - start_time) / ToSeconds(burst_case.ramp_duration);
    const Duration latency = world.scheduler().random().DrawDuration(
        burst_case.latency.median, burst_case.latency.maximum.value_or(burst_case.latency.p99));
    return std::chrono::ceil<Duration>(latency * std::min(progress, 1.0));
  };
  for (int index = 0; index < burst_case.disk_count; ++index) server.SetExtraLatency(index, get_latency);
}

}  // namespace

std::vector<BurstCase> ListBurstCases(uint64_t seed) {
  std::vector<BurstCase> cases;
  for (const SlowFault& latency : ListLatencyShapes()) {
    for (const double rate : {540, 5400}) {
      for (const Duration pause_period : {0ms, 1500ms, 12'000ms}) {
        const int slow_server_count = 1 + static_cast<int>((seed + cases.size() + cases.size() / 4) % 2);
        cases.push_back({latency, slow_server_count, rate, pause_period, 12s, seed + cases.size()});
      }
      cases.push_back({.latency = latency,
                       .requests_per_second = rate,
                       .seed = seed + cases.size(),
                       .follows_saturation = true});
    }
  }
  for (const Duration min_latency : {100ms, 200ms, 280ms, 300ms}) {
    for (const Duration ramp_duration : {300ms, 1000ms, 3000ms}) {
      for (const int slow_server_count : {1, 2}) {
        for (const int disk_count : {1, 4}) {
          cases.push_back({.latency = {min_latency, 300ms},
                           .slow_server_count = slow_server_count,
                           .duration = 6s,
                           .seed = seed + cases.size(),
                           .ramp_duration = ramp_duration,
                           .disk_count = disk_count});
        }
      }
    }
  }
  return cases;
}

OverloadResult RunBurstCase(const BurstCase& burst_case) {
  World world({.seed = burst_case.seed,
               .disks_per_server = burst_case.disk_count,
               .host_count = 1,
               .volume_count = kBurstVolumeCount,
               .volume_size = 32 * kMiB,
               .medium = {.size = 64 * kGiB},
               .checks_timing = false});
  for (Guest& guest : world.guests())
    guest.SubmitRequest(*guest.attachments().front(), GuestRequest::Kind::kWrite,
                        {0, QueuedLoad::kReadRangeSize});
  world.RunFor(20s + world.scheduler().random().DrawIndex(2000) * 1ms);
  std::deque<QueuedLoad> loads;
  const QueuedLoad::Config config{12 * kKiB, 0.65, 1024, burst_case.requests_per_second / kBurstVolumeCount};
  for (Guest& guest : world.guests()) loads.emplace_back(world.scheduler(), guest, config);

  for (Duration time = -500ms; time < burst_case.duration + 2s; time += 1ms) {
    for (int index = 0; index < 2; ++index) {
      SimulatedServer& server = world.servers()[index];
      if (time == -300ms && burst_case.follows_saturation)
        server.SetFault(
            LimitFault{.operations_per_second = static_cast<uint64_t>(burst_case.requests_per_second / 10)});
      if (time == 0s) server.ClearFaults();
      if (time == 0s && index < burst_case.slow_server_count) {
        burst_case.ramp_duration > 0s ? StartLatencyRamp(world, server, burst_case)
                                      : server.SetFault(burst_case.latency);
      }
      server.SetPaused(time >= 0s && time < burst_case.pause_period &&
                       (time + burst_case.pause_phase) % 200ms >= 200ms - burst_case.pause_duration);
    }
    for (QueuedLoad& load : loads) load.Advance(/*is_active=*/time < burst_case.duration);
    world.RunFor(1ms);
  }

  OverloadResult result;
  Duration max_wait{};
  for (QueuedLoad& load : loads) max_wait = std::max(max_wait, load.GetWaitQuantile(1));
  const auto ejection_count =
      std::ranges::count(world.mirror_events(), MirrorEvent::Kind::kEjected, &MirrorEvent::kind);
  if (!world.violation().empty()) result.missed_targets.push_back(world.violation());
  if (max_wait >= 2s || std::ranges::any_of(loads, &QueuedLoad::GetBacklog))
    result.missed_targets.emplace_back("wait");
  if (ejection_count > 0) result.missed_targets.emplace_back("false ejection");
  result.description = fmt::format("{} max_wait_ms={} ejections={}", DescribeBurstCase(burst_case),
                                   max_wait / 1ms, ejection_count);
  return result;
}

}  // namespace sidewinder
