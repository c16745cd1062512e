#pragma once

#include <optional>
#include <string>

#include "tests/simulation/simulated/simulated_network.h"

namespace sidewinder {

class World;

// A machine that runs one daemon. A subclass's destructor must call Crash.
class SimulatedNode {
 public:
  template <typename Result>
  using Reply = absl::AnyInvocable<void(Result)>;

  SimulatedNode(World& world, std::string name) : world_(world), name_(std::move(name)) {}
  virtual ~SimulatedNode() = default;

  const std::string& name() const { return name_; }
  std::string GetAddress() const { return name_ + ":1"; }
  bool IsRunning() const { return loop_.has_value(); }
  int start_count() const { return start_count_; }
  // These two require IsRunning().
  SimulatedLoop& loop() { return *loop_; }
  NetworkNode& network() { return *network_; }

  // All four are idempotent.
  void Start();
  void Crash();
  void LosePower();
  void SetPaused(bool is_paused);

  // A gRPC call: `handler` runs on `callee`. The request or the reply may be lost, and the request may arrive
  // after its deadline or after this node has crashed.
  template <typename Result>
  void CallNode(SimulatedNode& callee, absl::AnyInvocable<void(Reply<Result>)> handler,
                Reply<Result> callback, Duration timeout = kCallTimeout) {
    auto finish = [callback = std::make_shared<Reply<Result>>(std::move(callback))](Result result) {
      if (*callback) std::exchange(*callback, nullptr)(std::move(result));
    };
    const absl::StatusCode error_code =
        callee.IsRunning() ? absl::StatusCode::kDeadlineExceeded : absl::StatusCode::kUnavailable;
    const auto timer_id = loop_->StartTimer(
        loop_->GetTime() + (callee.IsRunning() ? timeout : 1ms),
        [finish, error_code] { finish(absl::Status(error_code, "the call got no reply")); });
    auto handle_reply = process_scope_.Bind([this, finish, timer_id](Result result) {
      loop_->CancelTimer(timer_id);
      finish(std::move(result));
    });
    SendMessage(callee, [this, &callee, handler = std::move(handler), handle_reply]() mutable {
      handler([this, &callee, handle_reply](Result result) {
        callee.SendMessage(
            *this, [handle_reply, result = std::move(result)]() mutable { handle_reply(std::move(result)); });
      });
    });
  }

 protected:
  virtual void CreateProcess() = 0;
  virtual void DestroyProcess() = 0;
  virtual void DropVolatileState() {}

  // Runs `task` now and then at each interval, until the process ends.
  void RunPeriodically(Duration interval, Task task);

  World& world_;

 private:
  static constexpr Duration kCallTimeout = 2s;

  void SendMessage(SimulatedNode& destination, Task deliver);

  const std::string name_;
  std::optional<SimulatedLoop> loop_;
  std::optional<NetworkNode> network_;
  int start_count_ = 0;
  CallbackScope process_scope_;
};

}  // namespace sidewinder
