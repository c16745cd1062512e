#pragma once

#include "service/certificates.h"
#include "tests/support/temporary_directory.h"

namespace sidewinder {

// A CA that writes the certificates it issues to a temporary directory.
class TestAuthority {
 public:
  TestAuthority() : credentials_(CreateCertificateAuthority(24h)) {}

  const Credentials& credentials() const { return credentials_; }

  TlsConfig IssueFiles(const Identity& identity, Duration validity = 1h) const {
    const Credentials issued = IssueCertificate(credentials_, identity, {}, validity).value();
    return {directory_.WriteFile("ca.crt", credentials_.certificate_pem),
            directory_.WriteFile(identity.name + ".crt", issued.certificate_pem),
            directory_.WriteFile(identity.name + ".key", issued.key_pem)};
  }

 private:
  TemporaryDirectory directory_;
  Credentials credentials_;
};

}  // namespace sidewinder
