#pragma once

#include <deque>

#include "base/block_device.h"
#include "base/join_callbacks.h"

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
