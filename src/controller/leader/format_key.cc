#include "controller/leader/format_key.h"

#include "protocol/messages.h"

namespace sidewinder {

bool IsFormatKeyDue(const FleetIndex& index, const FleetSnapshot& fleet) {
  const auto uses_later_feature = [](const SharedVolume& volume) {
    const pb::VolumeLayout& layout = volume->layout();
    return !volume->catalog().snapshots().empty() || GetReplicaCount(layout) > kDefaultReplicaCount ||
           layout.is_quorum_requested() || layout.has_export_source() || !volume->device_hosts().empty();
  };
  const auto is_release_30 = [](const auto& entry) { return IsRelease30(entry.second.record); };
  return !index.HasFormatKey() && std::ranges::none_of(index.controllers(), is_release_30) &&
         std::ranges::any_of(fleet.volumes, uses_later_feature);
}

absl::Status StoreFormatKey(const ControllerContext& context) {
  pb::StoredValue value;
  value.set_format_version(kFormatKeyVersion);
  return context.store.ApplyOperations({MakePutOperation(MakeFormatKey(), value)});
}

}  // namespace sidewinder
