#pragma once

#include <bitset>
#include <functional>

#include "store/mutation.h"

namespace sidewinder {

enum class ReadMode : uint8_t { kNormal, kIncludeUnappliedWrites, kReloadChecksums };

// Reads a replica in one disk round: the valid units and any missing checksums from the disk, the cached
// sectors on top of them, and zeroes in marked blocks and elsewhere. The result is the replica's contents
// when the callback runs, with poison in each damaged sector.
class ReplicaReader {
 public:
  // `mutations` are those that have not been applied.
  ReplicaReader(EventLoop& loop, StoreState& state, const std::list<Mutation>& mutations)
      : loop_(loop), state_(state), mutations_(mutations) {
    state.split_blocks.SetResolutionHandler(std::bind_front(&ReplicaReader::HandleMarkerResolved, this));
  }

  void ReadRange(ReplicaNumber replica_number, ByteRange range, TrafficClass traffic_class,
                 ResultCallback<Buffer> callback, ReadMode mode = ReadMode::kNormal);
  // The disk may give a read in flight any version of the mutation's sectors, so the read takes them from
  // here.
  void HandleApplied(const Mutation& mutation);

 private:
  // The part of a read that needs the disk in one extent.
  struct Part {
    ByteRange range;  // Starts and ends in valid units.
    ExtentIndex extent = 0;
    uint64_t valid_units = 0;
    bool is_protected = false;
    Buffer blocks;
  };
  struct Read {
    // Where the sectors of `part`, which lies in `range`, belong in the result.
    std::span<uint8_t> GetOutput(ByteRange part);
    // Makes `source` the result for `source_range`, whatever the disk returns. Null stands for zeroes.
    void OverrideSectors(ByteRange source_range, const uint8_t* source);
    void OverrideSectors(const Mutation& mutation);
    bool IsOverridden(uint64_t offset) const {
      return overridden_sectors[(offset - range.offset) / kSectorSize];
    }

    ByteRange range;
    ResultCallback<Buffer> callback;
    absl::InlinedVector<Part, 1> parts;
    Buffer output;  // Empty until something is copied, since most reads return the disk's buffer.
    std::bitset<kMaxTransferSize / kSectorSize> overridden_sectors;
    absl::Status status;
    int pending_count = 0;
    ReadMode mode{};
  };
  using ReadMap = std::multimap<std::pair<ReplicaNumber, uint64_t>, Read>;  // By replica and offset.

  // Calls `visit` with each read in flight that may overlap `range`.
  template <typename Visitor>
  void ForEachNearbyRead(ReplicaNumber replica_number, ByteRange range, Visitor visit);
  // A read in flight may have fetched the ignored data, which the checksums that replace the marker reject.
  void HandleMarkerResolved(ByteRange disk_range, const uint8_t* data);
  void PlanPart(Read& read, ByteRange range, ExtentIndex extent);
  void StartPart(ReadMap::iterator position, Part& part, TrafficClass traffic_class);
  void HandleCompletion(ReadMap::iterator position, const absl::Status& status);
  void VerifyPart(const Part& part, std::span<uint8_t> data) const;
  void CopyPart(Read& read, const Part& part, Buffer data) const;
  // Returns the data that an unapplied direct write has for the sector at `offset` of a part, or null.
  const uint8_t* FindDirectWrite(ExtentIndex extent, uint64_t offset) const;
  ByteRange GetDiskRange(const Part& part) const;

  EventLoop& loop_;
  StoreState& state_;
  const std::list<Mutation>& mutations_;
  ReadMap reads_;
  CallbackScope scope_;
};

}  // namespace sidewinder
