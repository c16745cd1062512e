#pragma once

#include <map>

#include "policy/topology.h"
#include "proto/etcd.pb.h"

namespace sidewinder {

inline bool IsRelease30(const pb::ControllerRecord& controller) {
  return controller.version().starts_with("3.0.");
}

// A parsed and indexed copy of etcd's keys. Not thread-safe.
class FleetIndex {
 public:
  struct Controller {
    int64_t create_revision = 0;
    pb::ControllerRecord record;
  };
  template <typename Record>
  using RecordsByKey = absl::btree_map<std::string, std::shared_ptr<const Record>>;
  using RevisionsByKey = absl::btree_map<std::string, int64_t>;

  // Both ignore the keys of other applications.
  void PutEntry(const etcdserverpb::KeyValue& entry);
  void DeleteEntry(const std::string& key);

  // Fails while any value cannot be decoded, since every view of the fleet is then incomplete. Without
  // `needs_fleet`, only the values that the cluster's record depends on count.
  absl::Status CheckFormat(bool needs_fleet = true) const;
  bool HasFormatKey() const;

  // Returns an empty entry for an absent key.
  etcdserverpb::KeyValue GetEntry(const std::string& key) const;
  // Both return null for an unknown volume.
  SharedVolume FindVolumeByName(const std::string& name) const;
  SharedVolume FindVolumeById(VolumeId volume_id) const;
  std::vector<SharedVolume> ListVolumesByPrefix(const std::string& prefix) const;
  // The volumes of which `host` is the owner or the standby.
  std::vector<SharedVolume> ListHostVolumes(const std::string& host) const;
  // The volumes with a replica on `server`, in the layout or kept outside it, sorted by id.
  std::vector<SharedVolume> ListServerVolumes(const std::string& server) const;
  // Returns the `mod_revision` of each presence key of `controller`.
  const RevisionsByKey& GetPresenceKeys(const std::string& controller) const;
  FleetSnapshot TakeSnapshot() const;
  // The controller that has been registered for longest, or "". One that the format key stops comes last.
  std::string GetLeader() const;

  const Topology& topology() const { return topology_; }
  const RecordsByKey<pb::Tombstone>& tombstones() const { return tombstones_; }
  const RecordsByKey<pb::Event>& events() const { return events_; }
  const std::map<std::string, Controller>& controllers() const { return controllers_; }

 private:
  struct Entry {
    std::shared_ptr<const pb::StoredValue> value;
    int64_t create_revision = 0;
    int64_t mod_revision = 0;
  };

  using VolumesByNode = absl::flat_hash_map<std::string, absl::btree_map<VolumeId, SharedVolume>>;

  static std::vector<SharedVolume> ListNodeVolumes(const VolumesByNode& index, const std::string& node);

  // `sign` is 1 to add the entry to the indexes and -1 to remove it.
  void IndexEntry(const std::string& key, const Entry& entry, int sign);
  void IndexVolume(const SharedVolume& volume, int sign);
  void IndexPresence(const std::string& key, int64_t mod_revision, int sign);

  absl::flat_hash_map<std::string, Entry> entries_;
  std::map<std::string, absl::Status> decode_errors_;
  Topology topology_;
  absl::btree_map<std::string, SharedVolume> volumes_by_name_;
  absl::flat_hash_map<VolumeId, SharedVolume> volumes_by_id_;
  VolumesByNode volumes_by_host_;
  VolumesByNode volumes_by_server_;
  RecordsByKey<pb::Tombstone> tombstones_;
  RecordsByKey<pb::Event> events_;
  std::map<std::string, Controller> controllers_;
  std::map<std::string, RevisionsByKey> presence_keys_by_controller_;
};

}  // namespace sidewinder
