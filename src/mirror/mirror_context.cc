#include "mirror/mirror_context.h"

#include "protocol/messages.h"

namespace sidewinder {

MirrorContext::MirrorContext(const MirrorConfig& mirror_config, pb::VolumeLayout layout,
                             MirrorEnvironment mirror_environment, ComponentObserver& component_observer,
                             Task advance)
    : config(mirror_config),
      environment(std::move(mirror_environment)),
      observer(component_observer),
      clock(environment.loop, std::move(advance)),
      layout_(std::move(layout)) {}

bool MirrorContext::AdoptLayout(const pb::VolumeLayout& new_layout) {
  const bool is_later = new_layout.revision() > layout_.revision() || layout_.replicas().empty();
  if (is_later) {
    if (new_layout.mismatched().SerializeAsString() != layout_.mismatched().SerializeAsString())
      divergence.ForgetOverwrites();
    layout_ = MergeLayouts(layout_, new_layout);
    clock.WakeNow();
  }
  replicas.ApplyLayout(*this);
  return is_later;
}

Duration MirrorContext::AddJitter(Duration delay) const {
  return delay - Duration(environment.loop.GenerateRandom() % (delay.count() / 2 + 1));
}

void MirrorContext::EmitEvent(MirrorEvent::Kind kind, const Replica* replica, std::string detail) {
  MirrorEvent event{.kind = kind, .detail = std::move(detail)};
  if (replica != nullptr) {
    event.replica_id = replica->id();
    event.server = replica->location().server();
  }
  environment.handle_event(event);
}

}  // namespace sidewinder
