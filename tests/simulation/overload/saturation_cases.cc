#include "tests/simulation/overload/saturation_cases.h"

#include <fmt/format.h>

#include "tests/simulation/overload/loaded_cluster.h"

namespace sidewinder {
namespace {

// Not measured. They are high so that few requests saturate a core, which keeps the runs short.
constexpr CpuCost kServerCpuCost{.per_iteration = 50us, .per_event = 20us, .per_kibibyte = 10us};
constexpr CpuCost kHostCpuCost{
    .per_iteration = 50us, .per_event = 20us, .per_kibibyte = 10us, .per_guest_request = 300us};
constexpr uint64_t kSharedDeviceIops = 3000;

QueuedLoad::Config MakeOpenLoop(double requests_per_second,
                                size_t depth = BlockDevice::kMaxClientRequestCount) {
  return {12 * kKiB, 0.65, depth, requests_per_second};
}

void AssignCpu(SimulatedNode& node, std::shared_ptr<SimulatedCpu> cpu, const CpuCost& cost) {
  node.loop().SetCpu(std::move(cpu));
  node.loop().SetCpuCost(cost);
}

// Gives each server one core, and returns them by server index.
std::vector<std::shared_ptr<SimulatedCpu>> AssignServerCpus(World& world, double quota) {
  std::vector<std::shared_ptr<SimulatedCpu>> cpus;
  for (SimulatedServer& server : world.servers()) {
    cpus.push_back(std::make_shared<SimulatedCpu>(world.scheduler()));
    cpus.back()->SetQuota(quota);
    AssignCpu(server, cpus.back(), kServerCpuCost);
  }
  return cpus;
}

// server0 holds a replica of every volume, and the other replicas are spread over 48 disks.
WorldConfig MakeSharedDeviceConfig(uint64_t seed) {
  return {.seed = seed,
          .server_count = 4,
          .disks_per_server = 16,
          .host_count = 4,
          .volume_count = 48,
          .has_common_server = true};
}

struct FaultTargets {
  std::string impaired_server;  // Each of its replicas may be ejected once.
  bool bounds_wait = true;
};

OverloadResult CheckFaultTargets(LoadedCluster& cluster, const std::vector<StepResult>& steps,
                                 const FaultTargets& targets) {
  OverloadResult result;
  const int false_ejection_count = cluster.CountFalseEjections(targets.impaired_server);
  if (cluster.world().IsStopped()) result.missed_targets.push_back(cluster.world().violation());
  if (false_ejection_count > 0)
    result.missed_targets.push_back(fmt::format("false_ejection_count={}", false_ejection_count));
  if (targets.bounds_wait && cluster.GetLongestWait() > Guest::kPromisedLatency)
    result.missed_targets.emplace_back("wait");
  result.description = fmt::format("max_wait_ms={} ejections={} false_ejections={} unhealthy={}",
                                   cluster.GetLongestWait() / 1ms, cluster.CountEjections(),
                                   false_ejection_count, cluster.CountUnhealthyVolumes());
  for (const StepResult& step : steps) result.description += "\n  " + DescribeStep(step);
  return result;
}

// Every disk is on one device that serves the load. server0 freezes for `freeze_duration`, unless that is 0.
OverloadResult RunThaw(uint64_t seed, Duration freeze_duration) {
  constexpr Duration kHealTimeout = 30s;
  LoadedCluster cluster(MakeSharedDeviceConfig(seed));
  cluster.ShareDevice(kSharedDeviceIops);
  cluster.StartLoads(MakeOpenLoop(900));
  std::vector steps{cluster.RunStep("steady", 6s)};
  const bool freezes = freeze_duration > 0s;
  if (freezes) {
    cluster.world().servers()[0].PauseDisks(freeze_duration);
    steps.push_back(cluster.RunStep("freeze", freeze_duration));
  }
  for (Duration time{}; time < kHealTimeout && (time < 15s || cluster.CountUnhealthyVolumes() > 0);
       time += 5s)
    steps.push_back(cluster.RunStep(fmt::format("thaw+{}s", time / 1s), 5s));
  OverloadResult result = CheckFaultTargets(cluster, steps, {.impaired_server = freezes ? "server0" : ""});
  if (cluster.CountUnhealthyVolumes() > 0) result.missed_targets.emplace_back("heal");
  return result;
}

// Guests offer about twice what one device under six disks serves, and server0 freezes for 4 s.
OverloadResult RunOverloadedThaw(uint64_t seed) {
  constexpr Duration kHealTarget = 120s;
  constexpr Duration kHealTimeout = 600s;
  LoadedCluster cluster(
      {.seed = seed, .server_count = 3, .disks_per_server = 2, .volume_count = 6, .has_common_server = true},
      /*volume_size=*/32 * kMiB);
  cluster.ShareDevice(800);
  cluster.StartLoads(MakeOpenLoop(1500));
  std::vector steps{cluster.RunStep("steady", 4s)};
  cluster.world().servers()[0].PauseDisks(4s);
  steps.push_back(cluster.RunStep("freeze", 4s));
  Duration time{};
  for (; time < kHealTimeout && cluster.CountUnhealthyVolumes() > 0; time += 10s)
    steps.push_back(cluster.RunStep(fmt::format("thaw+{}s", time / 1s), 10s));
  OverloadResult result =
      CheckFaultTargets(cluster, steps, {.impaired_server = "server0", .bounds_wait = false});
  if (cluster.CountUnhealthyVolumes() > 0) {
    result.missed_targets.emplace_back("heal");
  } else if (time > kHealTarget) {
    result.missed_targets.push_back(fmt::format("heal takes {} s", time / 1s));
  }
  return result;
}

// Guests overload a shared device, and server0 has six times the load of each peer. As in a file system,
// durable writes also wait for a time that varies by disk and changes several times per second.
OverloadResult RunErraticDevice(uint64_t seed) {
  constexpr int kDiskCount = 4;
  LoadedCluster cluster({.seed = seed,
                         .server_count = 7,
                         .disks_per_server = kDiskCount,
                         .volume_count = 24,
                         .has_common_server = true});
  Scheduler& scheduler = cluster.world().scheduler();
  for (SimulatedServer& server : cluster.world().servers()) {
    for (int index = 0; index < kDiskCount; ++index) {
      server.SetExtraLatency(index, [&scheduler, latency = Duration(), end_time = MonotonicTime()](
                                        const SimulatedDiskOperation& operation) mutable {
        if (scheduler.GetTime() >= end_time) {
          latency = scheduler.random().DrawBool() ? 1ms : scheduler.random().DrawDuration(1ms, 300ms);
          end_time = scheduler.GetTime() + scheduler.random().DrawDuration(100ms, 1s);
        }
        return operation.durability == Durability::kDurable ? latency : 0s;
      });
    }
  }
  cluster.ShareDevice(kSharedDeviceIops);
  cluster.StartLoads(MakeOpenLoop(4000));
  return CheckFaultTargets(cluster, {cluster.RunStep("overload", 20s)}, {.bounds_wait = false});
}

// Four servers have a CPU quota. That of server0 is `quota_percent` of the others'.
OverloadResult RunStarvedServer(uint64_t seed, double peer_quota, int quota_percent) {
  LoadedCluster cluster(
      {.seed = seed, .server_count = 4, .disks_per_server = 5, .host_count = 4, .volume_count = 20});
  const auto cpus = AssignServerCpus(cluster.world(), /*quota=*/0);
  cluster.StartLoads(MakeOpenLoop(1500));
  std::vector steps{cluster.RunStep("unlimited", 2s)};
  for (const auto& cpu : cpus) cpu->SetQuota(peer_quota);
  cpus[0]->SetQuota(peer_quota * quota_percent / 100);
  steps.push_back(cluster.RunStep("limited", 20s));
  const bool may_eject = quota_percent < 50;
  return CheckFaultTargets(cluster, steps,
                           {.impaired_server = may_eject ? "server0" : "", .bounds_wait = may_eject});
}

// A closed loop saturates server0, whose capacity is two thirds of its peer's and then falls to 3% of that.
OverloadResult RunSlowdown(uint64_t seed, Bottleneck bottleneck) {
  LoadedCluster cluster({.seed = seed, .volume_count = 4}, /*volume_size=*/32 * kMiB);
  World& world = cluster.world();
  const bool limits_cpu = bottleneck == Bottleneck::kServerCpu;
  const auto cpus = limits_cpu ? AssignServerCpus(world, 0) : std::vector<std::shared_ptr<SimulatedCpu>>{};
  const auto limit_server = [&](int index, int percent) {
    limits_cpu ? cpus[index]->SetQuota(0.005 * percent)
               : world.servers()[index].SetFault(LimitFault{.bytes_per_second = percent * kMiB});
  };
  limit_server(0, 100);
  limit_server(1, 150);
  cluster.StartLoads({.request_size = 64 * kKiB, .depth = 64});
  std::vector steps{cluster.RunStep("saturated", 4s)};
  limit_server(0, 3);
  steps.push_back(cluster.RunStep("slow", 5s));
  return CheckFaultTargets(cluster, steps, {.impaired_server = "server0"});
}

// Runs one step for each of `values` on a new cluster, which `start_step` limits and loads.
OverloadResult RunSeries(const WorldConfig& config, std::string_view unit, const std::vector<int>& values,
                         const std::function<void(LoadedCluster&, int value)>& start_step) {
  OverloadResult result;
  std::vector<StepResult> steps;
  for (const int value : values) {
    LoadedCluster cluster(config);
    start_step(cluster, value);
    cluster.RunStep("warm-up", 2s);
    steps.push_back(cluster.RunStep(fmt::format("{} {}", value, unit), 6s));
    const OverloadResult step_result = CheckFaultTargets(cluster, {}, {.bounds_wait = false});
    result.description += fmt::format("\n  {} {}", DescribeStep(steps.back()), step_result.description);
    for (const std::string& target : step_result.missed_targets)
      result.missed_targets.push_back(fmt::format("{} at {}", target, steps.back().name));
  }
  std::ranges::copy(FindWorkAmplification(steps), std::back_inserter(result.missed_targets));
  return result;
}

// The disks have a constant latency and no throughput limit.
OverloadResult RunLatencySeries(uint64_t seed) {
  return RunSeries({.seed = seed, .disks_per_server = 2, .volume_count = 8}, "ms", {1, 20, 100, 300},
                   [](LoadedCluster& cluster, int milliseconds) {
                     for (SimulatedServer& server : cluster.world().servers())
                       server.SetFault(SlowFault{milliseconds * 1ms, milliseconds * 1ms});
                     cluster.StartLoads(MakeOpenLoop(2000));
                   });
}

OverloadResult RunDeviceLoadSeries(const WorldConfig& config, const std::vector<int>& rates) {
  return RunSeries(config, "IOPS", rates, [](LoadedCluster& cluster, int rate) {
    cluster.ShareDevice(kSharedDeviceIops);
    cluster.StartLoads(MakeOpenLoop(rate));
  });
}

// 24 hosts and two servers share one core. Their disks have the reference burst's tail. `depth` bounds
// a guest's outstanding requests, and the rest of a backlog waits in the guest at no cost.
OverloadResult RunCpuLoadSeries(uint64_t seed, size_t depth) {
  return RunSeries({.seed = seed, .disks_per_server = 2, .host_count = 24, .volume_count = 24}, "IOPS",
                   {300, 600, 1200, 4000}, [depth](LoadedCluster& cluster, int rate) {
                     const auto cpu = std::make_shared<SimulatedCpu>(cluster.world().scheduler());
                     for (SimulatedHost& host : cluster.world().hosts()) AssignCpu(host, cpu, kHostCpuCost);
                     for (SimulatedServer& server : cluster.world().servers()) {
                       AssignCpu(server, cpu, kServerCpuCost);
                       server.SetFault(SlowFault{20ms, 300ms, 900ms});
                     }
                     cluster.StartLoads(MakeOpenLoop(rate, depth));
                   });
}

}  // namespace

const std::map<std::string, SaturationCase>& GetSaturationCases() {
  static const std::map<std::string, SaturationCase> cases{
      {"thaw", [](uint64_t seed) { return RunThaw(seed, 8s); }},
      {"thaw-control", [](uint64_t seed) { return RunThaw(seed, 0s); }},
      {"thaw-overload", RunOverloadedThaw},
      {"erratic-device", RunErraticDevice},
      {"starved-18", [](uint64_t seed) { return RunStarvedServer(seed, 0.15, 18); }},
      {"starved-52", [](uint64_t seed) { return RunStarvedServer(seed, 0.075, 52); }},
      {"starved-control", [](uint64_t seed) { return RunStarvedServer(seed, 0.15, 100); }},
      {"slowdown-disk", [](uint64_t seed) { return RunSlowdown(seed, Bottleneck::kDiskBandwidth); }},
      {"slowdown-cpu", [](uint64_t seed) { return RunSlowdown(seed, Bottleneck::kServerCpu); }},
      {"work-latency", RunLatencySeries},
      {"work-two-disks",
       [](uint64_t seed) {
         return RunDeviceLoadSeries({.seed = seed, .volume_count = 8}, {1000, 2000, 4000, 8000});
       }},
      {"work-many-disks",
       [](uint64_t seed) {
         return RunDeviceLoadSeries(MakeSharedDeviceConfig(seed), {450, 900, 1800, 3600});
       }},
      {"work-cpu", [](uint64_t seed) { return RunCpuLoadSeries(seed, BlockDevice::kMaxClientRequestCount); }},
      {"work-cpu-depth-16", [](uint64_t seed) { return RunCpuLoadSeries(seed, 16); }},
  };
  return cases;
}

}  // namespace sidewinder
