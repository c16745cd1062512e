#pragma once

#include <string>

#include "proto/event.pb.h"
#include "service/identity.h"

namespace sidewinder {

// The leader deletes the oldest events beyond this count.
inline constexpr size_t kMaxStoredEventCount = 10'000;
// The actor of what a controller does unasked.
inline constexpr char kAutomaticActor[] = "controller";

struct EventFields {
  std::string kind;
  std::string volume;
  std::string server;
  std::string host;
  std::string detail;
  std::string actor = kAutomaticActor;
};

// Adds the current time and a new id.
pb::Event MakeEvent(const EventFields& fields);
// Also sets `server` or `host`.
pb::Event MakeNodeEvent(const Identity& node, EventFields fields);

}  // namespace sidewinder
