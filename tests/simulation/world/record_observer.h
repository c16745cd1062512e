#pragma once

#include <functional>

#include "base/network.h"
#include "protocol/messages.h"

namespace sidewinder {

// Wraps a server's end of `connection`, and calls `observer` with each kStoreRecord that it acknowledges.
std::unique_ptr<Connection> ObserveAcknowledgedRecords(
    std::unique_ptr<Connection> connection, std::function<void(const pb::StoreRecordRequest&)> observer);

}  // namespace sidewinder
