#pragma once

#include "base/types.h"
#include "controller/grant_keys.h"

namespace sidewinder {

// In the simulator, a signed grant is just the serialized grant.
inline std::optional<pb::AccessGrant> ParseUnsignedGrant(const std::string& bytes) {
  pb::AccessGrant grant;
  return !bytes.empty() && grant.ParseFromString(bytes) ? std::optional(grant) : std::nullopt;
}

inline std::string MakeUnsignedOrder(VolumeId volume_id, const pb::SnapshotDescription& description,
                                     bool is_backfill) {
  pb::AccessGrant content;
  pb::SnapshotOrder& order = *content.mutable_snapshot_order();
  order.set_volume_id(volume_id);
  *order.mutable_description() = description;
  order.set_is_backfill(is_backfill);
  return content.SerializeAsString();
}

class UnsignedGrantKeys final : public GrantKeys {
 public:
  static constexpr uint64_t kSignerId = 1;

  absl::Status LoadFiles() override { return absl::OkStatus(); }
  uint64_t GetSignerId() const override { return kSignerId; }
  std::string SignGrant(const pb::AccessGrant& grant) const override { return grant.SerializeAsString(); }
  std::optional<pb::AccessGrant> VerifyGrant(const std::string& signed_grant,
                                             const std::string& host) override {
    const std::optional<pb::AccessGrant> grant = ParseUnsignedGrant(signed_grant);
    return grant && grant->host() == host ? grant : std::nullopt;
  }
};

}  // namespace sidewinder
