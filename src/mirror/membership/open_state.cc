#include "mirror/membership/open_state.h"

#include "base/check.h"
#include "protocol/messages.h"

namespace sidewinder {

bool OpenState::NamesCurrentMount(const MarkList& marks) const {
  return FindMark(marks, replica_id_).value_or(WriteMark{}).mount_id == mount_history_.back().mount_id;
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
