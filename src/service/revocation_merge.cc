#include "service/revocation_merge.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/revocation_list.h"

namespace sidewinder {

void SetNodeRevoked(pb::Revocations& list, const std::string& subject, bool is_revoked,
                    uint64_t change_version) {
  const auto entry = std::ranges::find(list.subjects(), subject);
  if (entry == list.subjects().end()) {
    if (is_revoked) list.add_subjects(subject);
  } else if (!is_revoked) {
    list.mutable_subjects()->erase(entry);
  }
  auto& changes = *list.mutable_node_changes();
  const auto position = std::ranges::find(changes, subject, &pb::Revocations::NodeChange::subject);
  pb::Revocations::NodeChange& change = position == changes.end() ? *changes.Add() : *position;
  change.set_subject(subject);
  change.set_version(change_version);
}

bool MergeRevocations(const pb::Revocations& other, pb::Revocations& list) {
  const std::set<std::string> subjects(list.subjects().begin(), list.subjects().end());
  const std::set<std::string> other_subjects(other.subjects().begin(), other.subjects().end());
  std::map<std::string, uint64_t> change_versions;
  for (const auto& change : list.node_changes()) change_versions[change.subject()] = change.version();
  bool has_changed = false;
  for (const std::string& subject : other_subjects) {
    if (!subject.starts_with(MakeKeySubject("")) || subjects.contains(subject)) continue;
    list.add_subjects(subject);
    has_changed = true;
  }
  for (const auto& change : other.node_changes()) {
    if (change.version() <= change_versions[change.subject()]) continue;
    SetNodeRevoked(list, change.subject(), other_subjects.contains(change.subject()), change.version());
    has_changed = true;
  }
  return has_changed;
}

}  // namespace sidewinder
