#pragma once

#include "proto/records.pb.h"

// Decides, without a clock, whether etcd's history includes a mark that a node has seen. After a restore, new
// writes reuse the lost revisions. But a controller first begins a term, so they belong to another term than
// the lost ones.
namespace sidewinder {

// Returns the id of the new term. A restore also makes it the restore epoch, which therefore increases, and
// differs between two restores of one snapshot.
uint64_t BeginTerm(pb::ClusterRecord& cluster, bool is_restore, uint64_t random);
// `revision` is that of the transaction that began `term_id`. Also covers earlier terms that lack theirs.
void SetTermStart(pb::ClusterRecord& cluster, uint64_t term_id, int64_t revision);

// `cluster` must be at least as recent as `revision`.
pb::ControlMark MakeControlMark(const pb::ClusterRecord& cluster, int64_t revision);
// True if `mark` shows a restore that is not recorded. Conclusive only if `cluster` and `revision` were read
// after `mark` arrived.
bool ShowsUnrecordedRestore(const pb::ControlMark& mark, const pb::ClusterRecord& cluster, int64_t revision);

}  // namespace sidewinder
