#include "tests/simulation/world/simulated_node.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/world/world.h"

namespace sidewinder {

void SimulatedNode::Start() {
  if (IsRunning()) return;
  spdlog::info("{} starts", name_);
  ++start_count_;
  loop_.emplace(world_.scheduler());
  network_.emplace(world_.network(), *loop_, name_);
  world_.impairments().SetImpaired(name_, "down", false);
  CreateProcess();
}

void SimulatedNode::Crash() {
  if (!IsRunning()) return;
  spdlog::info("{} crashes", name_);
  world_.impairments().SetImpaired(name_, "down", true);
  world_.impairments().SetImpaired(name_, "paused", false);
  process_scope_.Reset();
  loop_->Crash();
  DestroyProcess();
  network_.reset();
  loop_.reset();
}

void SimulatedNode::LosePower() {
  spdlog::info("{} loses power", name_);
  if (IsRunning()) network_->LosePower();
  Crash();
  DropVolatileState();
}

void SimulatedNode::SetPaused(bool is_paused) {
  if (!IsRunning() || loop_->IsPaused() == is_paused) return;
  spdlog::info("{} is_paused={}", name_, is_paused);
  world_.impairments().SetImpaired(name_, "paused", is_paused);
  is_paused ? loop_->Pause() : loop_->Resume();
}

void SimulatedNode::RunPeriodically(Duration interval, Task task) {
  task();
  loop_->StartTimer(loop_->GetTime() + interval, [this, interval, task = std::move(task)]() mutable {
    RunPeriodically(interval, std::move(task));
  });
}

void SimulatedNode::SendMessage(SimulatedNode& destination, Task deliver) {
  if (!destination.IsRunning() || !world_.network().IsReachable(name_, destination.name_)) return;
  world_.scheduler().Schedule(
      world_.DrawCallDelay(),
      destination.process_scope_.Bind([&destination, deliver = std::move(deliver)]() mutable {
        destination.loop_->ScheduleIo(0s, std::move(deliver));
      }));
}

}  // namespace sidewinder
