#pragma once

#include <memory>

#include "base/types.h"

namespace sidewinder {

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

}  // namespace sidewinder
