#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"

namespace sidewinder::kernel_nbd {

// Runs this program under the name `arguments[0]`, and waits for it. A call that waits for a device's
// requests is uninterruptible, so in a thread it would keep a killed daemon from exiting.
//
// The exit status is the result's code, and an error has `error_message`. Needs a thread of its own, since it
// changes that thread's ambient capabilities.
absl::Status RunHelperProcess(std::vector<std::string> arguments, std::string_view error_message);

}  // namespace sidewinder::kernel_nbd
