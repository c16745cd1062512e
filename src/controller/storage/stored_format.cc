#include "controller/storage/stored_format.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "absl/strings/str_split.h"

namespace sidewinder {
namespace {

std::string MakeKey(const char* directory, const std::string& name) {
  return fmt::format("{}{}/{}", kKeyPrefix, directory, name);
}

}  // namespace

std::string MakeClusterKey() { return fmt::format("{}cluster", kKeyPrefix); }
std::string MakeVolumeKey(const std::string& name) { return MakeKey("volumes", name); }
std::string MakeServerKey(const std::string& name) { return MakeKey("servers", name); }
std::string MakeHostKey(const std::string& name) { return MakeKey("hosts", name); }
std::string MakeControllerKey(const std::string& name) { return MakeKey("controllers", name); }

std::string MakeDeletionLogKey(const std::string& volume_name) {
  return MakeKey("deletions",
                 fmt::format("{:02x}", XXH3_64bits(volume_name.data(), volume_name.size()) % 256));
}

std::string MakeTombstoneKey(const pb::Tombstone& tombstone) {
  return MakeKey("tombstones", fmt::format("{:016x}", tombstone.replica().replica_id()));
}

std::string MakeEventKey(const pb::Event& event) {
  return MakeKey("events", fmt::format("{:020}-{:016x}", event.unix_microseconds(), event.id()));
}

std::string MakePresenceKey(const Identity& node, const std::string& controller) {
  return MakeKey("presence", fmt::format("{}/{}/{}", GetRoleName(node.role), node.name, controller));
}

std::optional<Identity> ParsePresenceKey(const std::string& key) {
  const std::string prefix = MakeKey("presence", "");
  if (!key.starts_with(prefix)) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(key.substr(prefix.size()), '/');
  const std::optional<Role> role = fields.size() == 3 ? ParseRole(fields[0]) : std::nullopt;
  if (!role) return std::nullopt;
  return Identity{fields[1], *role};
}

std::string EncodeValue(pb::StoredValue value) {
  value.set_format_version(kStoredFormatVersion);
  return value.SerializeAsString();
}

absl::StatusOr<pb::StoredValue> DecodeValue(const std::string& key, const std::string& bytes) {
  pb::StoredValue value;
  // Unavailable sends the caller to another controller, which may be of a newer release.
  if (!value.ParseFromString(bytes))
    return absl::UnavailableError(fmt::format("etcd key {} is corrupt", key));
  if (value.format_version() != kStoredFormatVersion) {
    return absl::UnavailableError(
        fmt::format("etcd key {} has format_version={}, and this controller supports only {}", key,
                    value.format_version(), kStoredFormatVersion));
  }
  return value;
}

}  // namespace sidewinder
