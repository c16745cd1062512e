#pragma once

#include <cstdint>
#include <span>

namespace sidewinder {

// A point in one disk's write history, used to detect a disk that returns without writes that it
// acknowledged. Acknowledgements and heartbeats carry the current mark; their receivers later check that the
// disk covers it.
struct WriteMark {
  // The disk's mount count in the upper 32 bits and a random number in the lower 32, so a rolled-back disk
  // does not repeat an id. 0 means "no mark".
  uint64_t mount_id = 0;
  // Increases with each durable write of that mount.
  uint64_t sequence = 0;

  bool operator==(const WriteMark&) const = default;
};

constexpr uint64_t GetMountCount(uint64_t mount_id) { return mount_id >> 32; }
constexpr uint64_t MakeMountId(uint64_t mount_count, uint64_t random) {
  return mount_count << 32 | (random & 0xffffffff);
}

// `mount_history` holds the last mark of each recent mount, oldest first, and ends with the current mark.
// A mark that is older than the whole history counts as covered.
bool IsMarkCovered(WriteMark mark, std::span<const WriteMark> mount_history);

}  // namespace sidewinder
