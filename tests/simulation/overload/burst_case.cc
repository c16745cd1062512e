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
      "median_ms={:3} p99_ms={:4} max_ms={:3} servers={} iops={:4} pause_period_ms={:5} saturated={:d}",
      latency.median / 1ms, latency.p99 / 1ms, latency.maximum.value_or(latency.p99) / 1ms,
      burst_case.slow_server_count, burst_case.requests_per_second, burst_case.pause_period / 1ms,
      burst_case.follows_saturation);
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
  return cases;
}

OverloadResult RunBurstCase(const BurstCase& burst_case) {
  World world({.seed = burst_case.seed,
               .disks_per_server = 1,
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
      if (time == 0s && index < burst_case.slow_server_count) server.SetFault(burst_case.latency);
      server.SetPaused(time >= 0s && time < burst_case.pause_period && time % 200ms >= 130ms);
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
