#pragma once

#include <memory>
#include <optional>

#include "absl/status/statusor.h"
#include "proto/access.pb.h"

namespace sidewinder {

struct TlsConfig;

// What a controller signs and verifies grants with. service/grant_signature.h has the contracts. Thread-safe.
class GrantKeys {
 public:
  virtual ~GrantKeys() = default;

  virtual absl::Status LoadFiles() = 0;
  virtual uint64_t GetSignerId() const = 0;
  virtual std::string SignGrant(const pb::AccessGrant& grant) const = 0;
  virtual std::optional<pb::AccessGrant> VerifyGrant(const std::string& signed_grant,
                                                     const std::string& host) = 0;
};

// Returns null without `tls`.
absl::StatusOr<std::unique_ptr<GrantKeys>> LoadGrantKeys(const std::optional<TlsConfig>& tls);

}  // namespace sidewinder
