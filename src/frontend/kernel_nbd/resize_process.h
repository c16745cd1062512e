#pragma once

#include <functional>

#include "frontend/kernel_nbd/nbd_driver.h"

namespace sidewinder::kernel_nbd {

// The program must call RunResizeProcess if it is started under this name with three arguments.
inline constexpr char kResizeProgramName[] = "sidewinder-nbd-resize";

// Calls GrowDevice in a child process. Runs `callback` on any thread, possibly before it returns.
void StartResizeProcess(const Device& device, uint64_t size,
                        const std::function<void(absl::Status)>& callback);

// The body of that process. Returns its exit status, which is an absl::StatusCode.
int RunResizeProcess(const char* index_text, const char* identifier, const char* size_text);

}  // namespace sidewinder::kernel_nbd
