#include "controller/storage/stored_format.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "absl/strings/str_split.h"
#include "service/valid_text.h"

namespace sidewinder {
namespace {

std::string MakeKey(const char* directory, const std::string& name) {
  return fmt::format("{}{}/{}", kKeyPrefix, directory, name);
}

}  // namespace

std::string MakeClusterKey() { return fmt::format("{}cluster", kKeyPrefix); }
std::string MakeFormatKey() { return fmt::format("{}format", kKeyPrefix); }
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

bool IsEventKey(const std::string& key) { return key.starts_with(MakeKey("events", "")); }

std::string EncodeValue(pb::StoredValue value) {
  if (value.format_version() != kFormatKeyVersion) value.set_format_version(kStoredFormatVersion);
  std::string bytes = value.SerializeAsString();
  return value.ParseFromString(bytes) ? bytes : RepairStringFields(bytes, *pb::StoredValue::descriptor());
}

absl::StatusOr<pb::StoredValue> DecodeValue(const std::string& key, const std::string& bytes) {
  pb::StoredValue value;
  // Release 3.0.0 has stored a host's error message without a check.
  if (!value.ParseFromString(bytes) &&
      !value.ParseFromString(RepairStringFields(bytes, *pb::StoredValue::descriptor())))
    return absl::UnavailableError(fmt::format("etcd key {} is corrupt", key));
  const uint32_t version = key == MakeFormatKey() ? kFormatKeyVersion : kStoredFormatVersion;
  if (value.format_version() != version) {
    // Unavailable sends the caller to another controller, which may be of a newer release.
    return absl::UnavailableError(
        fmt::format("etcd key {} has format_version={}, and this controller supports only {}", key,
                    value.format_version(), version));
  }
  return value;
}

}  // namespace sidewinder
