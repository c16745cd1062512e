#pragma once

#include "proto/records.pb.h"

// Decides, without a clock, whether etcd's history includes a position that a node has seen. After a restore,
// new writes reuse the lost revisions. But a controller first begins a term, so they belong to another term
// than the lost ones.
namespace sidewinder {

// Returns the id of the new term. A restore also makes it the restore id, which therefore increases, and
// differs between two restores of one snapshot. Ids follow the clock, which orders the terms of two
// histories.
uint64_t BeginTerm(pb::ClusterRecord& cluster, bool is_restore, uint64_t random,
                   uint64_t unix_milliseconds = 0);
// `revision` is that of the transaction that began `term_id`. Also covers earlier terms that lack theirs.
void SetTermStart(pb::ClusterRecord& cluster, uint64_t term_id, int64_t revision);
// `revision` is the highest one of any key but the cluster's, as read after `term_id` began. The expiry of
// leases in an old copy of etcd's data reuses lost revisions before a term begins, but does not raise this
// one.
void SetLastWriteRevision(pb::ClusterRecord& cluster, uint64_t term_id, int64_t revision);

// `cluster` must be at least as recent as `revision`.
pb::EtcdPosition MakeEtcdPosition(const pb::ClusterRecord& cluster, int64_t revision);
// The position of any `revision` that etcd has. Its term is 0 if that is no longer stored.
pb::EtcdPosition FindPastPosition(const pb::ClusterRecord& cluster, int64_t revision);
// True if etcd's history up to `revision` does not include `position`. Conclusive only if `cluster` and
// `revision` were read after `position` arrived.
bool IsPositionLost(const pb::EtcdPosition& position, const pb::ClusterRecord& cluster, int64_t revision);
// The same, unless a restore was recorded since the last start of a controller, or after the term of
// `position` began.
bool ShowsUnrecordedRestore(const pb::EtcdPosition& position, const pb::ClusterRecord& cluster,
                            int64_t revision);
// True if the term of `position`, at which a volume's record was written, had no such write that late.
bool FollowsLastWrite(const pb::EtcdPosition& position, const pb::ClusterRecord& cluster);
// True if a label's `position` is from a term that etcd lacks, or from the lost end of one.
bool IsLabelPositionLost(const pb::EtcdPosition& position, const pb::ClusterRecord& cluster);
// True if a generation, assignment sequence or layout revision was issued before the restore `restore_id`,
// which then explains that etcd lacks it. Both values follow the clock.
bool PrecedesRestore(uint64_t counter, uint64_t restore_id);

}  // namespace sidewinder
