#pragma once

#include "tests/simulation/world/world.h"

namespace sidewinder {

// Creates and deletes volumes of one name, which no guest uses, and checks the results.
class ScratchVolume {
 public:
  explicit ScratchVolume(World& world) : world_(world) {}

  // Creates the volume, or deletes it if etcd has it. Returns false while the previous call is in progress.
  bool ToggleExistence();
  // Requires that the faults have ended. Checks that a confirmed creation has survived with its name, deletes
  // the volume, and checks that the replicas are reclaimed.
  void CheckAndDelete();

 private:
  // Returns null if no volume has the name.
  const pb::VolumeRecord* FindRecord() const;
  void CheckCreatedVolume();
  // Returns true if only the volumes of guests are left.
  bool DeleteUnusedVolumes();
  void StartDeletion(const std::string& name);

  World& world_;
  bool was_used_ = false;
  std::weak_ptr<const void> last_call_;
  std::optional<pb::VolumeLayout> created_layout_;  // From a confirmed creation until a deletion starts.
  CallbackScope scope_;
};

}  // namespace sidewinder
