#include "controller/storage/fleet_index.h"

#include "controller/storage/stored_format.h"

namespace sidewinder {
namespace {

template <typename Map>
void UpdateMap(Map& map, const typename Map::key_type& key, typename Map::mapped_type value, int sign) {
  if (sign > 0) {
    map.insert_or_assign(key, std::move(value));
  } else {
    map.erase(key);
  }
}

}  // namespace

void FleetIndex::PutEntry(const etcdserverpb::KeyValue& entry) {
  if (!entry.key().starts_with(kKeyPrefix)) return;
  DeleteEntry(entry.key());
  absl::StatusOr<pb::StoredValue> value = DecodeValue(entry.key(), entry.value());
  if (!value.ok()) {
    if (!IsEventKey(entry.key())) decode_errors_[entry.key()] = value.status();
    return;
  }

  Entry& stored = entries_[entry.key()];
  stored = {std::make_shared<pb::StoredValue>(*std::move(value)), entry.create_revision(),
            entry.mod_revision()};
  IndexEntry(entry.key(), stored, 1);
}

void FleetIndex::DeleteEntry(const std::string& key) {
  decode_errors_.erase(key);
  if (const auto removed = entries_.extract(key)) IndexEntry(key, removed.mapped(), -1);
}

void FleetIndex::IndexEntry(const std::string& key, const Entry& entry, int sign) {
  const std::shared_ptr<const pb::StoredValue>& value = entry.value;
  switch (value->record_case()) {
    case pb::StoredValue::kCluster:
      topology_.cluster = sign > 0 ? value->cluster() : pb::ClusterRecord();
      return;
    case pb::StoredValue::kVolume:
      return IndexVolume({value, &value->volume()}, sign);
    case pb::StoredValue::kServer:
      return UpdateMap(topology_.servers, value->server().registration().name(), {value, &value->server()},
                       sign);
    case pb::StoredValue::kHost:
      return UpdateMap(topology_.hosts, value->host().name(), {value, &value->host()}, sign);
    case pb::StoredValue::kTombstone:
      return UpdateMap(tombstones_, key, {value, &value->tombstone()}, sign);
    case pb::StoredValue::kEvent: {
      const auto event = std::make_shared<pb::Event>(value->event());
      event->set_sequence(entry.create_revision);
      return UpdateMap(events_, key, event, sign);
    }
    case pb::StoredValue::kController:
      return UpdateMap(controllers_, key.substr(key.rfind('/') + 1),
                       {entry.create_revision, value->controller()}, sign);
    case pb::StoredValue::kDeletions:
      return;
    case pb::StoredValue::RECORD_NOT_SET:
      return IndexPresence(key, entry.mod_revision, sign);
  }
}

void FleetIndex::IndexVolume(const SharedVolume& volume, int sign) {
  topology_.CountVolume(*volume, sign);
  UpdateMap(volumes_by_name_, volume->layout().name(), volume, sign);
  UpdateMap(volumes_by_id_, volume->layout().volume_id(), volume, sign);
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(*volume))
    UpdateMap(volumes_by_server_[replica->server()], volume->layout().volume_id(), volume, sign);
  for (const std::string& host : {volume->owner_host(), volume->standby_host()}) {
    if (!host.empty()) UpdateMap(volumes_by_host_[host], volume->layout().volume_id(), volume, sign);
  }
}

void FleetIndex::IndexPresence(const std::string& key, int64_t mod_revision, int sign) {
  const std::optional<Identity> node = ParsePresenceKey(key);
  if (!node) return;
  auto& counts =
      node->role == Role::kServer ? topology_.server_presence_counts : topology_.host_presence_counts;
  if ((counts[node->name] += sign) == 0) counts.erase(node->name);
  UpdateMap(presence_keys_by_controller_[key.substr(key.rfind('/') + 1)], key, mod_revision, sign);
}

const FleetIndex::RevisionsByKey& FleetIndex::GetPresenceKeys(const std::string& controller) const {
  static const RevisionsByKey kNoKeys;
  const auto entry = presence_keys_by_controller_.find(controller);
  return entry == presence_keys_by_controller_.end() ? kNoKeys : entry->second;
}

absl::Status FleetIndex::CheckFormat(bool needs_fleet) const {
  for (const auto& [key, error] : decode_errors_) {
    if (needs_fleet || key == MakeClusterKey() || key == MakeFormatKey()) return error;
  }
  return absl::OkStatus();
}

etcdserverpb::KeyValue FleetIndex::GetEntry(const std::string& key) const {
  etcdserverpb::KeyValue result;
  if (const auto entry = entries_.find(key); entry != entries_.end()) {
    result.set_create_revision(entry->second.create_revision);
    result.set_mod_revision(entry->second.mod_revision);
    result.set_value(entry->second.value->SerializeAsString());
  }
  return result;
}

SharedVolume FleetIndex::FindVolumeByName(const std::string& name) const {
  const auto entry = volumes_by_name_.find(name);
  return entry == volumes_by_name_.end() ? nullptr : entry->second;
}

std::vector<SharedVolume> FleetIndex::ListVolumesByPrefix(const std::string& prefix) const {
  std::vector<SharedVolume> volumes;
  for (auto entry = volumes_by_name_.lower_bound(prefix);
       entry != volumes_by_name_.end() && entry->first.starts_with(prefix); ++entry)
    volumes.push_back(entry->second);
  return volumes;
}

SharedVolume FleetIndex::FindVolumeById(VolumeId volume_id) const {
  const auto entry = volumes_by_id_.find(volume_id);
  return entry == volumes_by_id_.end() ? nullptr : entry->second;
}

std::vector<SharedVolume> FleetIndex::ListHostVolumes(const std::string& host) const {
  return ListNodeVolumes(volumes_by_host_, host);
}

std::vector<SharedVolume> FleetIndex::ListServerVolumes(const std::string& server) const {
  return ListNodeVolumes(volumes_by_server_, server);
}

std::vector<SharedVolume> FleetIndex::ListNodeVolumes(const VolumesByNode& index, const std::string& node) {
  std::vector<SharedVolume> volumes;
  if (const auto entry = index.find(node); entry != index.end()) {
    for (const auto& [volume_id, volume] : entry->second) volumes.push_back(volume);
  }
  return volumes;
}

FleetSnapshot FleetIndex::TakeSnapshot() const {
  FleetSnapshot snapshot{.topology = topology_};
  snapshot.volumes.reserve(volumes_by_name_.size());
  for (const auto& [name, volume] : volumes_by_name_) snapshot.volumes.push_back(volume);
  return snapshot;
}

bool FleetIndex::HasFormatKey() const { return entries_.contains(MakeFormatKey()); }

std::string FleetIndex::GetLeader() const {
  const auto leader = std::ranges::min_element(controllers_, {}, [this](const auto& entry) {
    const auto& [create_revision, record] = entry.second;
    const bool is_stopped = HasFormatKey() && (!record.supports_snapshots() || IsRelease30(record));
    return std::pair(is_stopped, create_revision);
  });
  return leader == controllers_.end() ? "" : leader->first;
}

}  // namespace sidewinder
