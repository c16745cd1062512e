#include "policy/etcd_history.h"

#include <algorithm>

namespace sidewinder {
namespace {

using Term = pb::ClusterRecord::Term;

constexpr int kMaxTermCount = 256;
constexpr uint64_t kRandomMask = 0xffffffff;

uint64_t GetCurrentTermId(const pb::ClusterRecord& cluster) {
  return cluster.terms().empty() ? 0 : cluster.terms().rbegin()->id();
}

}  // namespace

uint64_t BeginTerm(pb::ClusterRecord& cluster, bool is_restore, uint64_t random, uint64_t unix_milliseconds) {
  const uint64_t previous_id = std::max(GetCurrentTermId(cluster), cluster.restore_id());
  const uint64_t term_id =
      std::max((previous_id | kRandomMask) + 1, (unix_milliseconds / 1000) << 32) + (random & kRandomMask);
  auto& terms = *cluster.mutable_terms();
  if (terms.size() >= kMaxTermCount) terms.erase(terms.begin());
  terms.Add()->set_id(term_id);
  if (is_restore) cluster.set_restore_id(term_id);
  return term_id;
}

void SetTermStart(pb::ClusterRecord& cluster, uint64_t term_id, int64_t revision) {
  for (Term& term : *cluster.mutable_terms()) {
    if (term.id() == term_id || (term.id() < term_id && term.start_revision() == 0))
      term.set_start_revision(revision);
  }
}

void SetLastWriteRevision(pb::ClusterRecord& cluster, uint64_t term_id, int64_t revision) {
  for (Term& term : *cluster.mutable_terms()) {
    const int64_t known_revision =
        term.last_write_revision() != 0 ? term.last_write_revision() : term.start_revision() - 1;
    if (term.id() <= term_id && revision < known_revision) term.set_last_write_revision(revision);
  }
}

pb::EtcdPosition MakeEtcdPosition(const pb::ClusterRecord& cluster, int64_t revision) {
  pb::EtcdPosition position;
  position.set_revision(revision);
  position.set_term_id(GetCurrentTermId(cluster));
  return position;
}

pb::EtcdPosition FindPastPosition(const pb::ClusterRecord& cluster, int64_t revision) {
  pb::EtcdPosition position;
  position.set_revision(revision);
  for (const Term& term : cluster.terms()) {
    if (term.start_revision() != 0 && term.start_revision() <= revision) position.set_term_id(term.id());
  }
  return position;
}

bool IsPositionLost(const pb::EtcdPosition& position, const pb::ClusterRecord& cluster, int64_t revision) {
  const auto& terms = cluster.terms();
  const auto next_term = std::ranges::upper_bound(terms, position.term_id(), {}, &Term::id);
  const bool is_term_known = next_term == terms.begin()
                                 ? position.term_id() == 0 || terms.size() >= kMaxTermCount
                                 : std::prev(next_term)->id() == position.term_id();
  // A controller of release 1.0.0 names no term, and may run during any of them.
  const bool has_term_ended =
      position.term_id() != 0 && next_term != terms.end() && next_term->start_revision() != 0;
  return !is_term_known ||
         position.revision() > (has_term_ended ? next_term->start_revision() - 1 : revision);
}

bool ShowsUnrecordedRestore(const pb::EtcdPosition& position, const pb::ClusterRecord& cluster,
                            int64_t revision) {
  const bool is_recorded = cluster.restore_id() != 0 && cluster.restore_id() >= GetCurrentTermId(cluster);
  const bool precedes_restore = position.term_id() != 0 && position.term_id() < cluster.restore_id();
  return !is_recorded && !precedes_restore && IsPositionLost(position, cluster, revision);
}

bool FollowsLastWrite(const pb::EtcdPosition& position, const pb::ClusterRecord& cluster) {
  const auto& terms = cluster.terms();
  const auto term = std::ranges::find(terms, position.term_id(), &Term::id);
  if (term == terms.end() || term + 1 == terms.end()) return false;
  const int64_t revision = (term + 1)->last_write_revision();
  return revision != 0 && position.revision() > revision;
}

bool IsLabelPositionLost(const pb::EtcdPosition& position, const pb::ClusterRecord& cluster) {
  return IsPositionLost(position, cluster, INT64_MAX) || FollowsLastWrite(position, cluster);
}

bool PrecedesRestore(uint64_t counter, uint64_t restore_id) { return counter / 1000 < restore_id >> 32; }

}  // namespace sidewinder
