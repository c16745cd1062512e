#pragma once

#include <functional>

#include "base/network.h"
#include "protocol/messages.h"

namespace sidewinder {

struct ReplyObservers {
  // Takes each kStoreRecord that the server acknowledges.
  std::function<void(const pb::StoreRecordRequest&)> handle_stored_record;
  // Takes each reply to a read, a hash or a write. It has a payload only if its status is kDamaged.
  std::function<void(ReplicaId, const Frame&)> handle_data_reply;
  // Optional. Takes the header of each request.
  std::function<void(const FrameHeader&)> handle_request;
};

// Wraps a server's end of `connection`.
std::unique_ptr<Connection> ObserveReplies(std::unique_ptr<Connection> connection, ReplyObservers observers);

}  // namespace sidewinder
