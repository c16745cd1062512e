#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/check.h"
#include "disk/disk.h"

namespace sidewinder {

inline Buffer ToBuffer(const std::string& text) {
  return Buffer::CopyFrom({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
}

inline std::string ToString(const Buffer& buffer) {
  return {reinterpret_cast<const char*>(buffer.data()), buffer.size()};
}

// Runs each operation of a disk to completion.
class BlockingDisk {
 public:
  // `runner` has a RunUntil method.
  template <typename Runner>
  BlockingDisk(Runner& runner, Disk& disk)
      : run_until_(
            [&runner](const std::function<bool()>& condition) { SW_CHECK(runner.RunUntil(condition)); }),
        disk_(disk) {}

  absl::StatusOr<std::string> Read(ByteRange range) {
    const auto data = Wait<absl::StatusOr<Buffer>>(
        [&](auto callback) { disk_.Read(range, TrafficClass::kGuest, callback); });
    if (!data.ok()) return data.status();
    return ToString(*data);
  }

  absl::Status Write(uint64_t offset, BufferList data, Durability durability = Durability::kDurable) {
    return Wait(
        [&](auto callback) { disk_.Write(offset, data, durability, TrafficClass::kGuest, callback); });
  }

  absl::Status WriteZeroes(ByteRange range) {
    return Wait([&](auto callback) { disk_.WriteZeroes(range, TrafficClass::kGuest, callback); });
  }

  absl::Status Flush() {
    return Wait([&](auto callback) { disk_.Flush(callback); });
  }

 private:
  template <typename Result = absl::Status, typename Start>
  Result Wait(Start start) {
    std::optional<Result> result;
    start([&](Result value) { result = std::move(value); });
    SW_CHECK(!result.has_value());
    run_until_([&] { return result.has_value(); });
    return *result;
  }

  const std::function<void(const std::function<bool()>&)> run_until_;
  Disk& disk_;
};

}  // namespace sidewinder
