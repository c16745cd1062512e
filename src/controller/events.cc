#include "controller/events.h"

#include "controller/environment.h"

namespace sidewinder {

pb::Event MakeEvent(const EventFields& fields) {
  pb::Event event;
  event.set_unix_microseconds(GetExecutionEnvironment().GetUnixTime() / 1us);
  event.set_id(GetThreadRandom()());
  event.set_kind(fields.kind);
  event.set_volume(fields.volume);
  event.set_server(fields.server);
  event.set_host(fields.host);
  event.set_detail(fields.detail);
  event.set_actor(fields.actor);
  return event;
}

pb::Event MakeNodeEvent(const Identity& node, EventFields fields) {
  (node.role == Role::kServer ? fields.server : fields.host) = node.name;
  return MakeEvent(fields);
}

}  // namespace sidewinder
