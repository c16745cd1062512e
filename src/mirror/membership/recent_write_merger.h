#pragma once

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "mirror/io/partial_read.h"
#include "mirror/mirror_context.h"

namespace sidewinder {

// True if an earlier owner wrote to the current mount of the replica's disk. It checked its marks first, and
// the disk cannot have lost anything since.
bool IsMountVerified(const Replica& replica);
// Returns the sequence up to which the replica's journal has no gap. A record that a mount took for torn may
// have been acknowledged and then damaged. Later writes do not make up for it. The result is at least
// `complete_sequence`, the complete_write_sequence of the highest record.
uint64_t GetIntactSequence(const Replica& replica, uint64_t complete_sequence);
// Returns the sequence up to which the replica's disk, even if it is an old copy, has every write that it has
// acknowledged. That is UINT64_MAX if a mark has verified its mount.
uint64_t GetProvenSequence(const Replica& replica);

// Gives each remounted replica that an attach keeps the latest writes of the other candidates' journals.
//
// Without the previous owner's marks, a write that a journal lacks may have been acknowledged and then lost.
// If each journal lacks another write, no single replica is known to be complete, but their union is.
//
// A write above the target's intact sequence is required. A lower one is optional: the target has stored
// later writes without a gap, so it lacks that one only if they overtook it. It gets kHealthyLatency.
// Guests wait for the merge, so none of its requests is background traffic.
//
// Copies have sequence 0, which leaves the target's sequences and its list of writes as they are. So the next
// attach repeats an interrupted merge.
class RecentWriteMerger {
 public:
  // Plans from the current open replies.
  RecentWriteMerger(MirrorContext& context, ReplicaMask candidate_mask, uint64_t complete_sequence);

  bool IsFor(ReplicaMask candidate_mask) const;
  // Returns the open replicas to keep once they have every write, and until then 0. They are those of
  // `preferred_mask` that work. If none does, they are the others whose missing writes are all listed.
  ReplicaMask Advance(ReplicaMask preferred_mask);
  // Returns the candidates that lack a required write, or may lack an unlisted one.
  ReplicaMask GetIncompleteMask() const;
  std::string DescribeWait() const;

 private:
  struct Copy {
    std::vector<ReplicaId> source_ids;  // Each lists the write. The first one is read next.
    ByteRange range;
    uint64_t sequence;
    bool is_zero;
  };
  struct Candidate {
    uint64_t intact_sequence = 0;
    std::deque<Copy> copies;  // To this replica, and not started.
    int outstanding_count = 0;
    int required_count = 0;                // Of its unfinished copies.
    std::optional<ByteRange> probe_range;  // Holds data. Set until a read of it has succeeded.
    bool needs_probe_range = false;        // It was remounted, and lists no write with data.
    // It was not remounted, and lists no write with data. Its server may answer any read from its cache.
    bool needs_device_read = false;
    bool is_probing = false;
    absl::Status read_error;  // Of its last read.
  };

  // Appends a copy for each part of `range` that a discard in `writes`, from `first_index` on, covers.
  static void ReadOverwrittenZeroes(std::vector<Copy>& writes, size_t first_index, ByteRange range);
  void PlanCopies(const Replica& target, uint64_t complete_sequence);
  ReplicaMask SelectTargets(ReplicaMask preferred_mask) const;
  // Returns true if a replica of `mask` can be read, and otherwise tests them.
  bool ProbeReads(ReplicaMask mask);
  // Selects the first allocated sector. A replica without one needs no test.
  void FetchProbeRange(Replica& replica);
  // Makes the server probe its device, and succeeds if that has completed a read since start_time_.
  void PollDeviceRead(Replica& replica);
  // Returns true once `target` needs no further copy.
  bool StartCopies(const Replica& target);
  // Moves an open source of `copy` to the front, if possible one that is not stalled. Returns false if none
  // is open.
  bool SelectSource(Copy& copy) const;
  void StartCopy(int slot_index, const Copy& copy);
  // Writes the first readable run of `range`, and passes the damage before it on to the next source.
  void HandleSourceData(int slot_index, int source_index, const Copy& copy, ByteRange range,
                        const absl::StatusOr<PartialData>& content);
  void WriteRun(int slot_index, const Copy& copy, ByteRange run, const Buffer& data);
  // Queues the part of `copy` from `end_offset` on, or all of it if `status` requires a retry.
  void FinishCopy(int slot_index, Copy copy, uint64_t end_offset, const absl::Status& status);
  void RecordRead(int slot_index, const absl::Status& status);

  MirrorContext& context_;
  const ReplicaMask candidate_mask_;
  const std::vector<uint64_t> mount_ids_;  // Of the candidates.
  const MonotonicTime start_time_;
  std::array<Candidate, kMaxReplicaCount> candidates_;  // By slot.
  ReplicaMask recent_mask_ = 0;       // The other journals list every write that these replicas may lack.
  ReplicaMask unmergeable_mask_ = 0;  // A truncated list may omit such a write, so they are never kept.
  ReplicaMask target_mask_ = 0;
  ReplicaMask written_mask_ = 0;
  MonotonicTime retry_time_;
  CallbackScope scope_;
};

}  // namespace sidewinder
