#pragma once

#include "base/types.h"

namespace sidewinder {

inline absl::Status MakeDisconnectedError() { return absl::AbortedError("the guest has disconnected"); }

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
