#pragma once

#include <fmt/format.h>

#include "runtime/transport_options.h"
#include "tests/support/temporary_directory.h"

namespace sidewinder {

// A certificate authority on the openssl command, independent of the product's own.
class TestAuthority {
 public:
  TestAuthority() { CreateCertificate("ca", "-subj /CN=ca"); }

  TlsFilePaths IssueCertificate(const std::string& name, const std::string& role) const {
    const std::string stem = name + "-" + role;
    CreateCertificate(stem, fmt::format("-subj /CN={}/OU={} -CA ca.crt -CAkey ca.key", name, role));
    return {directory_ / "ca.crt", directory_ / (stem + ".crt"), directory_ / (stem + ".key")};
  }

 private:
  void CreateCertificate(const std::string& stem, const std::string& arguments) const {
    const std::string command = fmt::format(
        "cd '{0}' && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -out {1}.crt "
        "-keyout {1}.key {2} 2>/dev/null",
        (directory_ / ".").string(), stem, arguments);
    SW_CHECK(std::system(command.c_str()) == 0);
  }

  TemporaryDirectory directory_;
};

}  // namespace sidewinder
