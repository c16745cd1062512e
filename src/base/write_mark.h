#pragma once

#include <bitset>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace sidewinder {

// Bit i is set if the journal record i positions below the highest durable one is not durable.
using HoleBitmap = std::bitset<256>;

// The stored form is little-endian, without trailing zero bytes. Decoding ignores excess bytes.
std::string EncodeHoleBitmap(const HoleBitmap& holes);
HoleBitmap DecodeHoleBitmap(std::string_view bytes);

// A point in one disk's write history, used to detect a disk that returns without writes that it
// acknowledged. Acknowledgements and heartbeats carry the current mark; their receivers later check that the
// disk covers it.
struct WriteMark {
  // The disk's mount count in the upper 32 bits and a random number in the lower 32, so a rolled-back disk
  // does not repeat an id. 0 means "no mark". The count exceeds that of each mount in the disk's history.
  // It also skips ahead to the Unix time in seconds, and so normally exceeds those that a rollback has lost.
  uint64_t mount_id = 0;
  // Increases with each durable write of that mount: 65,536 times the highest durable record, minus the
  // number of lower records that are not durable.
  uint64_t sequence = 0;
  HoleBitmap holes{};

  bool operator==(const WriteMark&) const = default;
  // Requires that `other` is not from a later mount.
  bool IsLaterThan(const WriteMark& other) const {
    return mount_id != other.mount_id || sequence > other.sequence;
  }
};

constexpr uint64_t GetMountCount(uint64_t mount_id) { return mount_id >> 32; }
constexpr uint64_t MakeMountId(uint64_t mount_count, uint64_t random) {
  return mount_count << 32 | (random & 0xffffffff);
}

// The id of a read-only mount, which no later mount history lists. It is derived from the last mark that the
// mount found. That mount cannot flush, so `last_mark` may exist only in the disk's cache: the id identifies
// the mount, and must not be stored as a mark. Marks that releases up to 2.0.1 stored are still checked.
uint64_t MakeReadOnlyMountId(const WriteMark& last_mark);
// True if the last entry of `mount_history` is a read-only mount.
bool EndsWithReadOnlyMount(std::span<const WriteMark> mount_history);

// True if `mark` proves that the journal record `record_sequence` of the mount `mount_id` is durable.
bool IsRecordInMark(const WriteMark& mark, uint64_t mount_id, uint64_t record_sequence);
// Returns how many records at the end of `last_mark` must be omitted so that `mark` proves all others
// durable.
uint64_t CountUnprovenRecords(const WriteMark& mark, const WriteMark& last_mark);

// The growing set of one mount's durable journal records, which complete in any order.
class DurableRecordSet {
 public:
  // Starts with the records from 1 to `last_sequence`.
  explicit DurableRecordSet(uint64_t last_sequence = 0)
      : max_sequence_(last_sequence), record_count_(last_sequence) {}

  // Requires that `sequence` is not in the set.
  void AddRecord(uint64_t sequence);
  WriteMark GetMark(uint64_t mount_id) const;

 private:
  uint64_t max_sequence_;
  uint64_t record_count_;
  HoleBitmap window_ = ~HoleBitmap();  // The complement of WriteMark::holes.
};

// Appends a mount without records to `mount_history`, and keeps at most 64 entries. Of a long run of such
// mounts it keeps the first ones, so that no number of restarts evicts the mount in which a copy was taken.
void AppendMount(std::vector<WriteMark>& mount_history, uint64_t mount_id);

// True if the disk has every record of `mark`. Exact for the 256 highest record sequences of the mark's
// mount; lower records are only counted. A crash keeps every durable record, so it uncovers no mark.
//
// `mount_history` holds the last mark of each recent mount, oldest first, and ends with the current mark.
// A mark that is older than the whole history counts as covered, as does one of a mount that AppendMount may
// have omitted.
bool IsMarkCovered(WriteMark mark, std::span<const WriteMark> mount_history);

}  // namespace sidewinder
