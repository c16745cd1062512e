#pragma once

#include <optional>
#include <string>

#include "base/types.h"
#include "proto/records.pb.h"
#include "service/identity.h"

// The keys and values in etcd; see docs/api.md.
namespace sidewinder {

inline constexpr uint32_t kStoredFormatVersion = 1;
// Of the value of MakeFormatKey, which stops the controllers of release 3.0.0 and earlier ones.
inline constexpr uint32_t kFormatKeyVersion = 2;
inline constexpr char kKeyPrefix[] = "/sidewinder/";

std::string MakeClusterKey();
std::string MakeFormatKey();
std::string MakeVolumeKey(const std::string& name);
std::string MakeDeletionLogKey(const std::string& volume_name);
std::string MakeServerKey(const std::string& name);
std::string MakeHostKey(const std::string& name);
std::string MakeControllerKey(const std::string& name);
std::string MakeTombstoneKey(const pb::Tombstone& tombstone);
// Sorts by time.
std::string MakeEventKey(const pb::Event& event);
bool IsEventKey(const std::string& key);
// Exists while `controller` receives the heartbeats of `node`.
std::string MakePresenceKey(const Identity& node, const std::string& controller);
// Returns nothing for any other key.
std::optional<Identity> ParsePresenceKey(const std::string& key);

// The result can always be decoded: invalid text is replaced.
std::string EncodeValue(pb::StoredValue value);
// Fails for an unknown format version or a corrupt value. `key` is for the error message.
absl::StatusOr<pb::StoredValue> DecodeValue(const std::string& key, const std::string& bytes);

}  // namespace sidewinder
