#pragma once

#include <functional>

#include "store/mutation.h"
#include "store/sector_bitmap.h"

namespace sidewinder {

enum class ReadMode : uint8_t {
  kNormal,
  kIncludeUnappliedWrites,
  kReloadChecksums,
  kInherited,  // Ignores the layer's own extents.
  kUnmerged,   // See ReadUnmergedSectors.
};

// Reads a layer. A round takes each sector from the nearest layer that has its unit: from the cache, or from
// the disk together with any missing checksums. Sectors that turn out to have an `inherit` marker take
// another round. That starts at the top again, since a merge may have moved them. The result is the contents
// when the callback runs, with poison in each damaged sector.
class ReplicaReader final : private SplitBlocks::ParentReader {
 public:
  using UnmergedCallback = absl::AnyInvocable<void(absl::StatusOr<Buffer>, const SectorBitmap&)>;

  // `mutations` are those that have not been applied.
  ReplicaReader(EventLoop& loop, StoreState& state, const std::list<Mutation>& mutations)
      : loop_(loop), state_(state), mutations_(mutations) {
    state.split_blocks.SetResolutionHandler(std::bind_front(&ReplicaReader::HandleMarkerResolved, this));
    state.split_blocks.SetParentReader(*this);
  }

  // The read of a head follows its replica to later heads. It may fail with NotFound after a deletion.
  void ReadRange(const Layer& layer, ByteRange range, TrafficClass traffic_class,
                 ResultCallback<Buffer> callback, ReadMode mode = ReadMode::kNormal);
  // A background read of `child` in the valid units of its parent. Also reports the sectors that `child`
  // takes from the parent's own data. Those that both inherit read as zeroes.
  void ReadUnmergedSectors(const Layer& child, ByteRange range, UnmergedCallback callback);
  // The disk may give a read in flight any version of the mutation's sectors, so the read takes them from
  // here.
  void HandleApplied(const Mutation& mutation);
  // Turns the poison in the result of a read at `offset` into a damage error.
  ResultCallback<Buffer> ReportDamage(uint64_t offset, ResultCallback<Buffer> callback) const;

 private:
  // The part of a read that needs the disk in one extent. It pins the extent until the read ends.
  struct Part {
    ByteRange range;       // From the first of `sectors` to the last.
    SectorBitmap sectors;  // Those that are unresolved after the part's round have an `inherit` marker.
    ExtentIndex extent = 0;
    bool is_protected = false;
    bool is_top_layer = false;
    Buffer blocks;
  };
  struct Read {
    // Makes `source` the result for `part`, whatever the disk returns. Null stands for zeroes.
    void ResolveSectors(ByteRange part, const uint8_t* source, bool is_top_layer = true);
    void OverrideSectors(const JournalEntry& entry);
    // Resolves the sectors that the read expects from `extent`, where they have just changed.
    void OverrideParts(ExtentIndex extent, ByteRange source_range, const uint8_t* source);

    ByteRange range;
    LayerNumber layer_number = 0;
    ReplicaNumber replica_number = 0;  // Non-zero if the read follows a replica.
    TrafficClass traffic_class{};
    ReadMode mode{};
    ResultCallback<Buffer> callback;
    std::weak_ptr<void> callback_owner;  // Only in ReadMode::kInherited. Each operation in flight locks it.
    std::shared_ptr<SectorBitmap> parent_sectors;  // Only in ReadMode::kUnmerged.
    absl::InlinedVector<Part, 1> parts;
    size_t finished_part_count = 0;  // Of the earlier rounds.
    Buffer output;  // Empty until something is copied, since most reads return the disk's buffer.
    SectorBitmap unresolved_sectors;
    std::optional<uint64_t> last_page_index;  // The checksum page that this round has requested last.
    absl::Status status;
    int pending_count = 0;
  };
  using ReadMap = std::multimap<std::pair<LayerNumber, uint64_t>, Read>;  // By tree number and offset.

  bool HasInheritedData(ByteRange disk_range) const override;
  void ReadInheritedData(ByteRange disk_range, ResultCallback<Buffer> callback) override;
  // Returns null if the extent at `disk_offset` belongs to no layer.
  const Layer* FindOwnerLayer(uint64_t disk_offset) const;

  // Calls `visit` with each read in flight that may overlap `range`.
  template <typename Visitor>
  void ForEachNearbyRead(LayerNumber tree_number, ByteRange range, Visitor visit);
  // A read in flight may have fetched the block before its write in place, which the block's new entry
  // rejects.
  void HandleMarkerResolved(ByteRange disk_range, const uint8_t* data);

  // The steps of a read.
  ReadMap::iterator AddRead(const Layer& layer, ByteRange range, TrafficClass traffic_class, ReadMode mode,
                            ResultCallback<Buffer> callback);
  void StartFirstRound(ReadMap::iterator position, const Layer& top_layer);
  void StartRound(ReadMap::iterator position, const Layer& top_layer);
  // Removes the sectors that `extent` has, or may have, from `unassigned_sectors`.
  void PlanPart(Read& read, ByteRange range, ExtentIndex extent, const Layer& layer, bool is_top_layer,
                SectorBitmap& unassigned_sectors);
  void AddValidSectors(ByteRange range, ExtentIndex extent, SectorBitmap& sectors) const;
  // Removes the sectors that are known to have an `inherit` marker in `extent`.
  void RemoveInheritedSectors(ExtentIndex extent, SectorBitmap& sectors) const;
  void StartPart(ReadMap::iterator position, Part& part);
  void HandleCompletion(ReadMap::iterator position, const absl::Status& status);
  void FinishPart(Read& read, Part& part);
  // Removes those with an `inherit` marker from `sectors`.
  void VerifyPart(const Part& part, std::span<uint8_t> data, SectorBitmap& sectors) const;
  // Remembers the markers around `part`, whose checksums are still pinned.
  void CacheInheritedBlocks(const Part& part);
  // Returns null if the layer is gone, or no longer has the contents that the read needs.
  const Layer* FindTopLayer(const Read& read) const;
  void FinishRead(ReadMap::iterator position);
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
