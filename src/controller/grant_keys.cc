#include "controller/grant_keys.h"

#include "base/status_macros.h"
#include "service/grant_signature.h"

namespace sidewinder {
namespace {

class TlsGrantKeys final : public GrantKeys {
 public:
  explicit TlsGrantKeys(const TlsConfig& tls) : signer_(tls), verifier_(tls.ca_file) {}

  absl::Status LoadFiles() override {
    SW_RETURN_IF_ERROR(verifier_.LoadFiles());
    return signer_.LoadFiles();
  }
  uint64_t GetSignerId() const override { return signer_.GetSignerId(); }
  std::string SignGrant(const pb::AccessGrant& grant) const override { return signer_.SignGrant(grant); }
  std::optional<pb::AccessGrant> VerifyGrant(const std::string& signed_grant,
                                             const std::string& host) override {
    return verifier_.VerifyGrant(signed_grant, host);
  }

 private:
  GrantSigner signer_;
  GrantVerifier verifier_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<GrantKeys>> LoadGrantKeys(const std::optional<TlsConfig>& tls) {
  if (!tls) return nullptr;
  auto keys = std::make_unique<TlsGrantKeys>(*tls);
  SW_RETURN_IF_ERROR(keys->LoadFiles());
  return keys;
}

}  // namespace sidewinder
