#include "base/coverage.h"
#include "tests/simulation/seeded/fault_generator.h"
#include "tests/simulation/seeded/fault_rules.h"

namespace sidewinder {

bool FaultGenerator::StopNode(SimulatedNode& node, bool loses_power) {
  loses_power ? node.LosePower() : node.Crash();
  ScheduleEnd([&node] { node.Start(); });
  return true;
}

bool FaultGenerator::PauseNode(SimulatedNode& node) {
  node.SetPaused(true);
  ScheduleEnd([&node] { node.SetPaused(false); });
  return true;
}

bool FaultGenerator::PartitionNodes(SimulatedNode& first, SimulatedNode& second) {
  const Duration duration = DrawFaultDuration();
  const auto block_path = [&](SimulatedNode& source, SimulatedNode& destination) {
    world_.SetBlocked(source, destination, true);
    ScheduleEnd(duration, [this, &source, &destination] { world_.SetBlocked(source, destination, false); });
  };
  const uint64_t direction_mask = random_.DrawInteger(1, 3);
  if ((direction_mask & 1) != 0) block_path(first, second);
  if ((direction_mask & 2) != 0) block_path(second, first);
  return true;
}

bool FaultGenerator::CutHostPower() {
  return !AreMarksNeeded(world_) && StopNode(DrawHost(), /*loses_power=*/true);
}

bool FaultGenerator::LoseHostForLong() {
  SimulatedHost& host = DrawHost();
  const Duration duration = random_.DrawDuration(5s, 12s);
  if (random_.DrawBool()) {
    host.Crash();
    ScheduleEnd(duration, [&host] { host.Start(); });
    return true;
  }
  // Its guests keep running, and each path returns at its own time.
  const auto cut_path = [&](SimulatedNode& peer) {
    world_.SetBlocked(host, peer, true);
    ScheduleEnd(duration + random_.DrawLogDuration(1ms, 2s),
                [this, &host, &peer] { world_.SetBlocked(host, peer, false); });
  };
  cut_path(world_.controller());
  for (SimulatedServer& server : world_.servers()) {
    cut_path(server);
    world_.network().ExpireConnections(host.name(), server.name());
  }
  return true;
}

bool FaultGenerator::CutAllPower() {
  if (AreMarksNeeded(world_)) return false;
  for (SimulatedHost& host : world_.hosts()) StopNode(host, /*loses_power=*/true);
  for (SimulatedServer& server : world_.servers()) StopNode(server, /*loses_power=*/true);
  return true;
}

bool FaultGenerator::PartitionDataPath() {
  SimulatedHost& host = DrawHost();
  // An ejection that etcd does not learn of is the hardest case for the next owner.
  if (random_.DrawBool(0.3)) PartitionNodes(host, world_.controller());
  return PartitionNodes(host, DrawServer());
}

bool FaultGenerator::PartitionController() {
  if (random_.DrawBool(0.25)) return PartitionNodes(DrawServer(), world_.controller());
  return PartitionNodes(DrawHost(), world_.controller());
}

bool FaultGenerator::ResetConnections() {
  const std::string& host = DrawHost().name();
  const std::string& server = DrawServer().name();
  world_.impairments().RecordIncident(MakePathSubject(host, server));
  world_.network().ResetConnections(host, server, random_.DrawElement({0.5, 1.0}));
  return true;
}

bool FaultGenerator::CongestNetwork() {
  // A replica whose requests and replies are each sent again once still answers within 1 s.
  static constexpr Duration kMaxHealthyLatency = 350ms;
  SimulatedNetworkOptions& options = world_.network().options();
  if (options.observe_latency) return false;
  ScheduleEnd([&options, normal_options = options] { options = normal_options; });
  options.loss_probability = random_.DrawElement({0.02, 0.15, 0.4});
  options.max_latency = random_.DrawElement<Duration>({options.max_latency, 100ms});
  options.observe_latency = [&world = world_](const std::string& first_node, const std::string& second_node,
                                              Duration latency) {
    if (latency <= kMaxHealthyLatency) return;
    // A handshake takes three times the latency.
    world.impairments().RecordIncident(MakePathSubject(first_node, second_node), 3 * latency);
  };
  return true;
}

bool FaultGenerator::DelayCalls() {
  world_.SetCallsDelayed(true);
  ScheduleEnd([this] { world_.SetCallsDelayed(false); });
  return true;
}

// A host deletes the old copies that it recognizes, so only those of an earlier release need a fault of their
// own.
bool FaultGenerator::LoseStateFiles() {
  if (AreMarksNeeded(world_)) return false;
  SimulatedHost& host = DrawHost();
  host.Crash();
  host.state_files().clear();
  // No earlier release has quorum mode.
  if (random_.DrawBool() && world_.config().quorum_volume_count == 0) {
    CountRareBranch("world.state_files_copied_back");
    host.state_files() = DrawSnapshot().state_files.at(host.name());
    for (auto& [volume_id, state_file] : host.state_files()) state_file.RemoveCopyDetection();
  }
  host.Start();
  return true;
}

bool FaultGenerator::RestoreEtcd() {
  if (AreMarksNeeded(world_)) return false;
  const std::vector<EtcdContent>& early_snapshots = world_.controller().early_snapshots();
  if (random_.DrawBool(0.7)) {
    world_.controller().RestoreEtcd(DrawSnapshot().etcd);
    return true;
  }
  // A node that the snapshot may lack registers late.
  if (random_.DrawBool()) CrashServer();
  if (random_.DrawBool()) PartitionController();
  world_.controller().RestoreEtcd(
      early_snapshots[random_.DrawBool() ? 0 : random_.DrawIndex(early_snapshots.size())]);
  return true;
}

bool FaultGenerator::RollBackEtcd() {
  if (!CanRollBackEtcd(world_)) return false;
  world_.controller().RollBackEtcd(DrawSnapshot().etcd);
  return true;
}

bool FaultGenerator::PauseController() {
  constexpr Duration kLeaseExpiryDuration = 12s;
  world_.controller().SetControllerPaused(true);
  ScheduleEnd(random_.DrawBool(0.2) ? kLeaseExpiryDuration : DrawFaultDuration(),
              [this] { world_.controller().SetControllerPaused(false); });
  return true;
}

bool FaultGenerator::SkewClock() {
  world_.controller().SetClockOffset(random_.DrawElement<Duration>({0s, 0s, 200ms, 30s, 24h}));
  return random_.DrawBool() || CrashController();
}

}  // namespace sidewinder
