#include "service/certificates.h"

#include <gmock/gmock.h>

#include "service/files.h"
#include "tests/unit/service/test_credentials.h"

namespace sidewinder {
namespace {

using testing::HasSubstr;

const Identity kHost = {"host0", Role::kHost};

TEST(CertificatesTest, VerifiesIdentityKeyChainAndExpiry) {
  const TestAuthority authority;
  const TestAuthority other_authority;
  const TlsConfig tls = authority.IssueFiles(kHost);
  const TlsConfig other = other_authority.IssueFiles(kHost);
  EXPECT_EQ(VerifyCredentials(tls, kHost), absl::OkStatus());
  EXPECT_THAT(VerifyCredentials(tls, Identity{"host0", Role::kServer}).ToString(),
              HasSubstr("not server host0"));
  EXPECT_THAT(VerifyCredentials({other.ca_file, tls.certificate_file, tls.key_file}, kHost).ToString(),
              HasSubstr("is not valid under the CA"));
  EXPECT_THAT(VerifyCredentials({tls.ca_file, tls.certificate_file, other.key_file}, kHost).ToString(),
              HasSubstr("private key"));
  EXPECT_THAT(VerifyCredentials(authority.IssueFiles(kHost, -1min), kHost).ToString(), HasSubstr("expired"));
}

TEST(CertificatesTest, RenewsWithSameKeyAndOnlyOwnCertificates) {
  const TestAuthority authority;
  const TlsConfig tls = authority.IssueFiles(kHost, -1min);
  const std::string expired_pem = ReadFile(tls.certificate_file).value();
  EXPECT_FALSE(RenewCertificate(TestAuthority().credentials(), expired_pem, 1h).ok());
  ASSERT_TRUE(
      ReplaceFile(tls.certificate_file, RenewCertificate(authority.credentials(), expired_pem, 1h).value())
          .ok());
  EXPECT_EQ(VerifyCredentials(tls, kHost), absl::OkStatus());
}

TEST(CertificatesTest, RefusesNamesThatImplyAnotherRole) {
  const Credentials authority = CreateCertificateAuthority(1h);
  EXPECT_TRUE(IssueCertificate(authority, kHost, {"::1", "192.0.2.1", "a.example"}, 1h).ok());
  EXPECT_FALSE(IssueCertificate(authority, {"Controller.Sidewinder", Role::kHost}, {}, 1h).ok());
  for (const char* address : {"etcd.sidewinder", "etcd.sidewinder.", "a,DNS:b", "*.example", ""}) {
    EXPECT_FALSE(IssueCertificate(authority, kHost, {address}, 1h).ok()) << address;
  }
}

}  // namespace
}  // namespace sidewinder
