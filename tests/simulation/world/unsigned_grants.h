#pragma once

#include "controller/grant_keys.h"

namespace sidewinder {

// In the simulator, a signed grant is just the serialized grant.
inline std::optional<pb::AccessGrant> ParseUnsignedGrant(const std::string& bytes) {
  pb::AccessGrant grant;
  return !bytes.empty() && grant.ParseFromString(bytes) ? std::optional(grant) : std::nullopt;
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
