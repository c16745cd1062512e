#include "frontend/kernel_nbd/resize_process.h"

#include <fmt/core.h>

#include "absl/strings/numbers.h"
#include "base/thread_start.h"
#include "frontend/kernel_nbd/helper_process.h"

namespace sidewinder::kernel_nbd {
namespace {

absl::Status SpawnAndReapResizeProcess(const Device& device, uint64_t size) {
  if (HasFinishedGrowing(device, size)) return absl::OkStatus();
  return RunHelperProcess(
      {kResizeProgramName, std::to_string(device.index), device.identifier, std::to_string(size)},
      fmt::format("cannot grow {} to size={}", GetDeviceNodePath(device.index), size));
}

}  // namespace

void StartResizeProcess(const Device& device, uint64_t size,
                        const std::function<void(absl::Status)>& callback) {
  const absl::Status status =
      TryStartDetachedThread([device, size, callback] { callback(SpawnAndReapResizeProcess(device, size)); });
  if (!status.ok()) callback(status);
}

int RunResizeProcess(const char* index_text, const char* identifier, const char* size_text) {
  Device device{.identifier = identifier};
  uint64_t size = 0;
  const absl::Status status =
      absl::SimpleAtoi(index_text, &device.index) && absl::SimpleAtoi(size_text, &size)
          ? GrowDevice(device, size)
          : absl::InvalidArgumentError("expected INDEX IDENTIFIER SIZE");
  if (!status.ok()) fmt::print(stderr, "{}: {}\n", kResizeProgramName, status.ToString());
  return static_cast<int>(status.code());
}

}  // namespace sidewinder::kernel_nbd
