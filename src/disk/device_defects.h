#pragma once

#include <vector>

#include "base/time.h"
#include "disk/disk_fault.h"

namespace sidewinder {

// The injected faults that belong to a device instead of an open handle, and therefore outlive a
// FaultInjectingDisk. Not thread-safe.
class DeviceDefects {
 public:
  // Matching operations that overlap `range` fail with EIO. A successful write makes its bytes readable
  // again, as when a drive remaps a sector. Ranges accumulate.
  void AddBadRange(ByteRange range, OperationFilter operations);
  // Every handle that is opened before `return_time` fails all further operations with ENODEV, for good.
  void RemoveDevice(MonotonicTime return_time = MonotonicTime::max());
  // Removes the bad ranges and returns a removed device.
  void Clear();

  bool IsReadable(ByteRange range) const;
  bool IsWritable(ByteRange range) const;
  void RecordWrite(ByteRange range);

  // Returns the value to pass to IsHandleValid.
  uint64_t OpenHandle(MonotonicTime current_time) const { return current_time < return_time_ ? 0 : handle_; }
  bool IsHandleValid(uint64_t handle) const { return handle == handle_; }

 private:
  std::vector<ByteRange> unreadable_ranges_;
  std::vector<ByteRange> unwritable_ranges_;
  MonotonicTime return_time_ = MonotonicTime::min();
  uint64_t handle_ = 1;
};

}  // namespace sidewinder
