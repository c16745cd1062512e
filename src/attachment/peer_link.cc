#include "attachment/peer_link.h"

namespace sidewinder {

void PeerLink::Synchronize(Task callback) {
  waiting_callbacks_.push_back({loop_.GetTime() + kExchangeTimeout, std::move(callback)});
  if (!timer_.IsPending()) timer_.Start(0ns, [this] { StartExchange(); });
}

pb::PeerState PeerLink::ServeExchange(const pb::PeerState& state) {
  ApplyState(state);
  return BuildState();
}

void PeerLink::StartExchange() {
  running_callbacks_ = std::exchange(waiting_callbacks_, {});
  timer_.Start(kExchangeTimeout, [this] {
    AwaitDeadlines(waiting_callbacks_);
    handler_.HandleExchangeFailure(/*is_timeout=*/true);
    FinishExchange(/*is_successful=*/false);
  });
  client_.ExchangePeerState(
      BuildState(),
      exchange_scope_.Bind([this, start_time = loop_.GetTime()](const absl::StatusOr<pb::PeerState>& state) {
        if (state.ok()) {
          last_reply_time_ = loop_.GetTime();
          confirmed_time_ = std::exchange(last_start_time_, start_time);
          ApplyState(*state);
        }
        if (!state.ok() && !absl::IsPermissionDenied(state.status()))
          handler_.HandleExchangeFailure(absl::IsDeadlineExceeded(state.status()));
        // A network that rejects the call looks like a daemon that is down.
        if (absl::IsUnavailable(state.status())) AwaitDeadlines(running_callbacks_);
        FinishExchange(state.ok());
      }));
}

void PeerLink::AwaitDeadlines(std::vector<Waiter>& waiters) {
  std::ranges::move(std::exchange(waiters, {}), std::back_inserter(expiring_callbacks_));
  RunExpiredCallbacks();
}

void PeerLink::RunExpiredCallbacks() {
  if (expiring_callbacks_.empty()) return;
  expiry_timer_.Start(std::max<Duration>(expiring_callbacks_.front().deadline - loop_.GetTime(), 0ns),
                      [this] {
                        Task callback = std::move(expiring_callbacks_.front().callback);
                        expiring_callbacks_.pop_front();
                        RunExpiredCallbacks();
                        callback();
                      });
}

void PeerLink::FinishExchange(bool is_successful) {
  is_synchronized_ = is_successful;
  exchange_scope_.Reset();
  timer_.Cancel();
  if (!waiting_callbacks_.empty()) timer_.Start(0ns, [this] { StartExchange(); });
  for (Waiter& waiter : std::exchange(running_callbacks_, {})) waiter.callback();
}

pb::PeerState PeerLink::BuildState() {
  if (instance_id_ == 0) instance_id_ = loop_.GenerateRandom();
  pb::PeerState state = handler_.BuildPeerState();
  state.set_instance_id(instance_id_);
  state.set_sequence(++sequence_);
  return state;
}

void PeerLink::ApplyState(const pb::PeerState& state) {
  // The peer's call and its reply to this host's call can overtake each other.
  if (state.instance_id() == peer_instance_id_ && state.sequence() <= peer_sequence_) return;
  peer_instance_id_ = state.instance_id();
  peer_sequence_ = state.sequence();
  handler_.ApplyPeerState(state);
}

}  // namespace sidewinder
