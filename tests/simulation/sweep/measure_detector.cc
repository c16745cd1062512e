// Measures one setting of the stall detector under one disk condition, in virtual time. Prints one JSON
// object.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "tests/simulation/world/reference_faults.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/workload.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

struct Options {
  WorldConfig world{.host_count = 1, .medium = {.size = 8 * kGiB}, .checks_timing = false};
  double request_rate = 3;
  double loss_probability = 0;
  int burst_server_count = 0;
  bool has_constant_delay = false;
  bool has_pauses = false;
  bool has_freeze = false;
  uint64_t hot_range_size = 2 * kMiB;
  uint64_t trial_write_count = 20'000;
  uint64_t max_write_count = 100'000;
  uint64_t max_ejection_count = 200;
};

struct Totals {
  uint64_t write_count = 0;
  uint64_t read_count = 0;
  uint64_t hedged_read_count = 0;
  uint64_t ejection_count = 0;
  Duration max_latency{};
};

void PauseRepeatedly(SimulatedLoop& loop, SimulatedServer& server) {
  loop.ScheduleIo(loop.scheduler().random().DrawDuration(1500ms, 2500ms), [&] {
    server.PauseDisks(kHealthyPauseDuration);
    PauseRepeatedly(loop, server);
  });
}

// A trial ends at its first ejection, since a degraded volume cannot eject again.
absl::Status RunTrial(const Options& options, uint64_t seed, Totals& totals) {
  WorldConfig config = options.world;
  config.seed = seed;
  World world(config);
  SimulatedLoop loop(world.scheduler());
  Guest& guest = world.guests().front();
  SimulatedServer& last_server = world.servers().back();
  for (int index = 0; index < options.burst_server_count; ++index)
    world.servers()[index].SetFault(kReferenceBurst);
  world.network().options().loss_probability = options.loss_probability;
  if (options.has_constant_delay) world.servers().front().SetFault(kConstantDelay);
  if (options.has_pauses) PauseRepeatedly(loop, world.servers().front());
  if (options.has_freeze) loop.ScheduleIo(1s, [&] { last_server.SetFault(FreezeFault{}); });

  const Workload workload(world.scheduler(), guest,
                          {.mean_interval = std::chrono::duration_cast<Duration>(1s / options.request_rate),
                           .max_outstanding_count = 4096,
                           .hot_range_size = options.hot_range_size});
  const auto has_ejected = [&] { return world.GetCommittedRecord(guest.volume_id()).ejection_count() > 0; };
  world.WaitUntil(
      [&] { return has_ejected() || guest.statistics().write_count >= options.trial_write_count; }, 1000h);
  const MonotonicTime end_time = loop.GetTime();
  world.WaitUntil([&] { return guest.GetOldestArrivalTime() > end_time; });
  if (!world.violation().empty()) return absl::InternalError(world.violation());

  totals.write_count += guest.statistics().write_count;
  totals.read_count += guest.statistics().read_count;
  totals.hedged_read_count +=
      world.FindOwner(guest.volume_id())->product().GetCounters().mirror.hedged_read_count;
  totals.ejection_count += has_ejected();
  totals.max_latency = std::max(totals.max_latency, guest.statistics().max_latency);
  return absl::OkStatus();
}

int MeasureDetector(const Options& options) {
  ConfigureTrace(spdlog::level::off);
  SeededRandom random(options.world.seed);
  Totals totals;
  while (totals.write_count < options.max_write_count && totals.ejection_count < options.max_ejection_count) {
    if (const absl::Status status = RunTrial(options, random.DrawBits(), totals); !status.ok()) {
      fmt::print(stderr, "{}\n", status.ToString());
      return EXIT_FAILURE;
    }
  }
  fmt::print(
      R"({{"write_count": {}, "read_count": {}, "hedged_read_count": {}, "ejection_count": {}, "max_latency_ms": {:.1f}}})"
      "\n",
      totals.write_count, totals.read_count, totals.hedged_read_count, totals.ejection_count,
      ToMilliseconds(totals.max_latency));
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace sidewinder

int main(int argc, char** argv) {
  sidewinder::Options options;
  CLI::App app("Measures ejections and the longest wait under one disk condition, in virtual time.");
  const auto add_duration = [&](const char* name, sidewinder::Duration& value) {
    app.add_option_function<int>(name, [&](int count) { value = std::chrono::milliseconds(count); })
        ->check(CLI::PositiveNumber);
  };
  add_duration("--stall-timeout-ms", options.world.mirror.stall_timeout);
  add_duration("--probe-interval-ms", options.world.replica.probe_interval);
  app.add_option("--seed", options.world.seed);
  app.add_option("--disks-per-server", options.world.disks_per_server)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.request_rate, "Requests per second")->check(CLI::PositiveNumber);
  app.add_option("--burst-servers", options.burst_server_count, "Servers in the reference burst")
      ->check(CLI::Range(0, 2));
  app.add_option("--loss", options.loss_probability, "Probability that a TCP segment is lost")
      ->check(CLI::Range(0.0, 0.5));
  app.add_flag("--constant-delay", options.has_constant_delay, "Each operation of server0 takes 300 ms");
  app.add_flag("--pauses", options.has_pauses, "The disks of server0 pause for 300 ms about every 2 s");
  app.add_flag("--freeze", options.has_freeze, "The disks of server1 freeze after 1 s");
  app.add_option("--disk-bytes", options.world.medium.size);
  app.add_option("--hot-range-bytes", options.hot_range_size)->check(CLI::PositiveNumber);
  app.add_option("--writes-per-trial", options.trial_write_count)->check(CLI::PositiveNumber);
  app.add_option("--max-writes", options.max_write_count);
  app.add_option("--max-ejections", options.max_ejection_count);
  CLI11_PARSE(app, argc, argv);
  return sidewinder::MeasureDetector(options);
}
