#include "tests/simulation/world/controller_process.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/world/unsigned_grants.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

// An operation makes several calls to etcd for each call that it serves.
constexpr int kEtcdDelayDivisor = 8;
constexpr double kEtcdLossProbability = 0.15;  // While calls are delayed.

EtcdLink MakeEtcdLink(World& world) {
  return {.draw_delay = [&world] { return world.DrawCallDelay() / kEtcdDelayDivisor; },
          .draw_loss =
              [&world] {
                return world.are_calls_delayed() && world.scheduler().random().DrawBool(kEtcdLossProbability);
              }};
}

}  // namespace

ControllerProcess::ControllerProcess(World& world, const std::string& name, SimulatedEtcd& etcd_server)
    : loop_(world.scheduler()),
      etcd_client_(etcd_server, environment_, MakeEtcdLink(world)),
      transport_(world, environment_) {
  environment_.RunInside([&] {
    controller_.emplace(name, world.config().control, etcd_client_, transport_,
                        world.config().uses_grants ? std::make_unique<UnsignedGrantKeys>() : nullptr);
  });
  request_handler_.emplace(
      *controller_, [](const Identity&, const std::string& reason) { spdlog::debug("refused: {}", reason); });
}

ControllerProcess::~ControllerProcess() {
  loop_.Crash();
  environment_.Stop();
  environment_.RunInside([this] { controller_.reset(); });
}

}  // namespace sidewinder
