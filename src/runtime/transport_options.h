#pragma once

#include <filesystem>
#include <optional>

#include "base/time.h"
#include "runtime/address_cache.h"
#include "runtime/resumption_cache.h"

namespace sidewinder {

// PEM files. They are read again when they change, so a renewed certificate needs no restart.
struct TlsFilePaths {
  std::filesystem::path ca_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

struct TransportOptions {
  std::optional<TlsFilePaths> tls;  // Plaintext if empty.
  // Covers name resolution, the TCP and TLS handshakes, and the disk id.
  Duration handshake_timeout = 10s;
  std::shared_ptr<AddressCache> address_cache = std::make_shared<AddressCache>();  // For a client.
  std::shared_ptr<ResumptionCache> resumption_cache = std::make_shared<ResumptionCache>();
};

}  // namespace sidewinder
