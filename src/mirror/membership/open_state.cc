#include "mirror/membership/open_state.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/messages.h"

namespace sidewinder {

bool OpenState::NamesCurrentMount(const MarkList& marks) const {
  return FindMark(marks, replica_id_).value_or(WriteMark{}).mount_id == mount_history_.back().mount_id;
}

// A read-only mount may have found a checkpoint or journal records that only the disk's cache holds. They
// count only if they include writes to this replica, since a guest that reads those must not lose them.
WriteMark OpenState::GetOpenMark() const {
  if (!EndsWithReadOnlyMount(mount_history_)) return mount_history_.back();
  if (reply_.replayed_writes().writes().empty() && !reply_.replayed_writes().is_truncated()) return {};
  const auto mark = std::find_if(mount_history_.rbegin(), mount_history_.rend(),
                                 [](const WriteMark& last_mark) { return last_mark.sequence != 0; });
  return mark == mount_history_.rend() ? WriteMark{} : *mark;
}

void OpenState::RecordOpen(pb::OpenReply reply) {
  SW_CHECK(!reply.mount_history().empty());
  reply_ = std::move(reply);
  reply_.clear_intent_ranges();
  mount_history_.clear();
  for (const pb::WriteMark& last_mark : reply_.mount_history())
    mount_history_.push_back(DecodeMark(last_mark));
}

}  // namespace sidewinder
