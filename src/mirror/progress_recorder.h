#pragma once

#include <optional>

#include "mirror/write_path.h"

namespace sidewinder {

// Tells the servers of a resync's target and of one source how far the two replicas are equal, so that a
// later owner need not compare that part. Each server then tracks what is written to its replica afterwards.
// See journal/resync-ordering.md.
class ProgressRecorder {
 public:
  // Must not outlive the stream of `target`.
  ProgressRecorder(MirrorContext& context, const WritePath& write_path, Replica& target)
      : context_(context), write_path_(write_path), target_(target) {}

  void Advance();

 private:
  // Progress that holds once the target has stored everything that was sent to it by `time`.
  struct Candidate {
    pb::ResyncProgress progress;
    MonotonicTime time;
    uint64_t source_stream_number;
  };

  void CreateCandidate();
  void SendCandidate(const Candidate& candidate);

  MirrorContext& context_;
  const WritePath& write_path_;
  Replica& target_;
  std::optional<MonotonicTime> next_candidate_time_;
  std::optional<Candidate> candidate_;
  uint64_t recorded_offset_ = 0;
  int outstanding_count_ = 0;
  CallbackScope scope_;
};

// Returns the blocks in which two replicas were equal when they were opened, judging by their reports. It is
// empty unless both hold the same progress.
BlockSet FindResyncedBlocks(const pb::ResyncProgressReport& source_report,
                            const pb::ResyncProgressReport& target_report);

}  // namespace sidewinder
