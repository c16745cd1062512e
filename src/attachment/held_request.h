#pragma once

#include <deque>

#include "base/block_device.h"

namespace sidewinder {

enum class ConnectionState {
  kOpen,
  kFinal,      // Closed after NBD_CMD_DISC, so its writes should still run.
  kAbandoned,  // Closed without it.
};

inline absl::Status MakeDisconnectedError() { return absl::AbortedError("the guest has disconnected"); }

// Removes the requests of `client` from `requests`, and returns them.
template <typename Request>
std::deque<Request> ExtractClientRequests(std::deque<Request>& requests, BlockDevice::ClientId client) {
  std::deque<Request> extracted;
  for (Request& request : std::exchange(requests, {}))
    (request.client == client ? extracted : requests).push_back(std::move(request));
  return extracted;
}

// Returns a copyable callback. Its call number `call_count` runs `callback` with the first error, if any.
inline auto JoinCallbacks(size_t call_count, StatusCallback callback) {
  struct State {
    size_t remaining_count;
    StatusCallback callback;
    absl::Status status;
  };
  return [state = std::make_shared<State>(State{call_count, std::move(callback), {}})](
             const absl::Status& status) {
    state->status.Update(status);
    if (--state->remaining_count == 0) state->callback(state->status);
  };
}

// A request that has not been passed on yet. Call one of its methods once.
class HeldRequest {
 public:
  // `submit` starts the request when it is called with `callback`.
  template <typename Callback, typename Function>
  HeldRequest(Callback callback, Function submit)
      : finish_([callback = std::move(callback), submit = std::move(submit)](bool is_cancelled) mutable {
          if (is_cancelled) return callback(MakeDisconnectedError());
          submit(std::move(callback));
        }) {}

  void Submit() { finish_(/*is_cancelled=*/false); }
  // Runs the callback with Aborted.
  void Cancel() { finish_(/*is_cancelled=*/true); }

 private:
  absl::AnyInvocable<void(bool is_cancelled)> finish_;
};

}  // namespace sidewinder
