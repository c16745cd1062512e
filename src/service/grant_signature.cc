#include "service/grant_signature.h"

#include <openssl/err.h>
#include <xxhash.h>

#include "absl/cleanup/cleanup.h"
#include "base/check.h"
#include "base/revocation_list.h"
#include "base/status_macros.h"
#include "service/files.h"
#include "service/x509.h"

namespace sidewinder {
namespace {

// TLS 1.3 signs only messages that start with 64 spaces, so neither signature can pass for the other.
constexpr char kSignaturePrefix[] = "sidewinder grant\n";
constexpr size_t kMaxCachedSignerCount = 64;

using DigestContext = Owned<EVP_MD_CTX, EVP_MD_CTX_free>;

uint64_t HashCertificate(const std::string& pem) { return XXH3_64bits(pem.data(), pem.size()); }

const uint8_t* GetBytes(const std::string& text) { return reinterpret_cast<const uint8_t*>(text.data()); }

// SHA-256, unless the key prescribes a digest. EdDSA prescribes none, which is null.
const EVP_MD* SelectDigest(EVP_PKEY& key) {
  constexpr int kMandatoryDigest = 2;
  std::array<char, 64> name{};
  const bool is_mandatory =
      EVP_PKEY_get_default_digest_name(&key, name.data(), name.size()) == kMandatoryDigest;
  return is_mandatory ? EVP_get_digestbyname(name.data()) : EVP_sha256();
}

std::optional<std::string> ComputeSignature(EVP_PKEY& key, const std::string& grant) {
  const std::string content = kSignaturePrefix + grant;
  size_t size = EVP_PKEY_get_size(&key);
  std::vector<uint8_t> signature(size);
  const DigestContext context(EVP_MD_CTX_new());
  if (EVP_DigestSignInit(context.get(), nullptr, SelectDigest(key), nullptr, &key) != 1 ||
      EVP_DigestSign(context.get(), signature.data(), &size, GetBytes(content), content.size()) != 1)
    return std::nullopt;
  return std::string(signature.data(), signature.data() + size);
}

bool IsSignatureValid(const pb::SignedGrant& message, const X509& certificate) {
  const std::string content = kSignaturePrefix + message.grant();
  const DigestContext context(EVP_MD_CTX_new());
  EVP_PKEY* key = X509_get0_pubkey(&certificate);
  return key != nullptr &&
         EVP_DigestVerifyInit(context.get(), nullptr, SelectDigest(*key), nullptr, key) == 1 &&
         EVP_DigestVerify(context.get(), GetBytes(message.signature()), message.signature().size(),
                          GetBytes(content), content.size()) == 1;
}

}  // namespace

pb::AccessGrant PeekGrant(const std::string& signed_grant) {
  pb::SignedGrant message;
  pb::AccessGrant grant;
  if (!message.ParseFromString(signed_grant) || !grant.ParseFromString(message.grant())) grant.Clear();
  return grant;
}

uint64_t GetGrantSignerId(const std::string& signed_grant) {
  pb::SignedGrant message;
  return message.ParseFromString(signed_grant) ? HashCertificate(message.certificate_pem()) : 0;
}

absl::Status GrantSigner::LoadFiles() {
  SW_ASSIGN_OR_RETURN(KeyPair pair, ReadKeyPair(tls_));
  if (!ComputeSignature(*pair.key, ""))
    return absl::InvalidArgumentError(tls_.key_file.string() + " is not a key that can sign grants");
  const std::lock_guard lock(mutex_);
  certificate_pem_ = EncodeCertificate(pair.certificate);
  key_ = std::move(pair.key);
  return absl::OkStatus();
}

uint64_t GrantSigner::GetSignerId() const {
  const std::lock_guard lock(mutex_);
  return HashCertificate(certificate_pem_);
}

std::string GrantSigner::SignGrant(const pb::AccessGrant& grant) const {
  pb::SignedGrant message;
  message.set_grant(grant.SerializeAsString());
  std::unique_lock lock(mutex_);
  message.set_certificate_pem(certificate_pem_);
  const std::shared_ptr<EVP_PKEY> key = key_;
  lock.unlock();

  std::optional<std::string> signature = ComputeSignature(*key, message.grant());
  SW_CHECK(signature.has_value());  // LoadFiles has tried the key.
  message.set_signature(*std::move(signature));
  return message.SerializeAsString();
}

absl::Status GrantVerifier::LoadFiles() {
  SW_ASSIGN_OR_RETURN(std::string ca_pem, ReadFile(ca_file_));
  if (const std::lock_guard lock(mutex_); ca_pem == ca_pem_) return absl::OkStatus();
  SW_ASSIGN_OR_RETURN(TrustStore store, ReadTrustStore(ca_file_));
  X509_STORE_set_flags(store.get(), X509_V_FLAG_NO_CHECK_TIME);
  const std::lock_guard lock(mutex_);
  ca_pem_ = std::move(ca_pem);
  trust_store_ = std::move(store);
  signers_by_pem_.clear();
  return absl::OkStatus();
}

std::optional<pb::AccessGrant> GrantVerifier::VerifyGrant(const std::string& signed_grant,
                                                          const std::string& host) {
  // An error that stays in the thread's queue would fail its next TLS operation.
  const absl::Cleanup clear_errors = [] { ERR_clear_error(); };
  pb::SignedGrant message;
  pb::AccessGrant grant;
  if (!message.ParseFromString(signed_grant) || !grant.ParseFromString(message.grant()) ||
      grant.host() != host) {
    return std::nullopt;
  }
  const std::optional<Signer> signer = FindSigner(message.certificate_pem());
  if (!signer || GetRevocationList().IsRevoked(signer->description) ||
      !IsSignatureValid(message, *signer->certificate)) {
    return std::nullopt;
  }
  return grant;
}

std::optional<GrantVerifier::Signer> GrantVerifier::FindSigner(const std::string& certificate_pem) {
  std::unique_lock lock(mutex_);
  if (const auto entry = signers_by_pem_.find(certificate_pem); entry != signers_by_pem_.end()) {
    return entry->second;
  }
  const std::shared_ptr<X509_STORE> store = trust_store_;
  lock.unlock();

  absl::StatusOr<Certificate> certificate = DecodeCertificate(certificate_pem, "the signer");
  if (!store || !certificate.ok() || !VerifyChain(*certificate, *store).ok()) return std::nullopt;
  Signer signer{.description = DescribeCertificate(**certificate)};
  signer.certificate = *std::move(certificate);
  if (signer.description.role != GetRoleName(Role::kController)) return std::nullopt;

  lock.lock();
  if (signers_by_pem_.size() >= kMaxCachedSignerCount) signers_by_pem_.clear();
  if (store == trust_store_) signers_by_pem_.emplace(certificate_pem, signer);
  return signer;
}

}  // namespace sidewinder
