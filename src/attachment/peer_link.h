#pragma once

#include <deque>
#include <span>

#include "base/buffer.h"
#include "base/event_loop.h"
#include "proto/host.pb.h"

namespace sidewinder {

// What a host of a live migration needs from other nodes. Callbacks may outlive the caller.
class MigrationClient {
 public:
  virtual ~MigrationClient() = default;

  // One attempt to read through the host that owns the volume. Returns the data of all `ranges` in order.
  virtual void ReadFromOwner(std::span<const ByteRange> ranges, ResultCallback<BufferList> callback) = 0;
  virtual void ExchangePeerState(pb::PeerState state, ResultCallback<pb::PeerState> callback) = 0;
  // One attempt to ask the controller for ownership, which arrives separately as an assignment.
  virtual void RequestHandover(StatusCallback callback) = 0;
};

// Exchanges pb::PeerState with the other host of a live migration, one call at a time.
class PeerLink {
 public:
  static constexpr Duration kExchangeTimeout = 700ms;

  class Handler {
   public:
    virtual ~Handler() = default;
    virtual pb::PeerState BuildPeerState() = 0;
    // `state` is untrusted, and newer than the earlier ones of its instance.
    virtual void ApplyPeerState(const pb::PeerState& state) = 0;
    // Not called if the peer answers that it has dropped the volume.
    virtual void HandleExchangeFailure(bool is_timeout) = 0;
  };

  PeerLink(EventLoop& loop, MigrationClient& client, Handler& handler)
      : loop_(loop), client_(client), handler_(handler), timer_(loop), expiry_timer_(loop) {}

  // Runs `callback` after an exchange that starts after this call, or once the peer has failed to answer. A
  // silent or unreachable peer gets all of kExchangeTimeout, since it relies on that to order its writes.
  void Synchronize(Task callback = [] {});
  // Answers the peer's call.
  pb::PeerState ServeExchange(const pb::PeerState& state);

  MonotonicTime last_reply_time() const { return last_reply_time_; }
  // When the last answered exchange started.
  MonotonicTime last_start_time() const { return last_start_time_; }
  // When the last answered exchange but one started. The first after an outage can be slow.
  MonotonicTime confirmed_time() const { return confirmed_time_; }
  // False unless the peer has answered the last exchange.
  bool IsSynchronized() const { return is_synchronized_; }

 private:
  struct Waiter {
    MonotonicTime deadline;
    Task callback;
  };

  void StartExchange();
  // Takes `waiters`, and runs each at its deadline.
  void AwaitDeadlines(std::vector<Waiter>& waiters);
  void RunExpiredCallbacks();
  void FinishExchange(bool is_successful);
  pb::PeerState BuildState();
  void ApplyState(const pb::PeerState& state);

  EventLoop& loop_;
  MigrationClient& client_;
  Handler& handler_;
  uint64_t instance_id_ = 0;
  uint64_t sequence_ = 0;
  uint64_t peer_instance_id_ = 0;
  uint64_t peer_sequence_ = 0;
  MonotonicTime last_reply_time_;
  MonotonicTime confirmed_time_;
  MonotonicTime last_start_time_;  // Of an answered exchange.
  bool is_synchronized_ = false;
  std::vector<Waiter> running_callbacks_;
  std::vector<Waiter> waiting_callbacks_;
  std::deque<Waiter> expiring_callbacks_;  // Their exchange has failed before their deadline.
  Timer timer_;                            // Pending while an exchange is due or running.
  Timer expiry_timer_;
  CallbackScope exchange_scope_;
};

}  // namespace sidewinder
