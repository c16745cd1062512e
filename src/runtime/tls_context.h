#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/types.h"
#include "runtime/tls_session.h"
#include "runtime/transport_options.h"

namespace sidewinder {

// A node's credentials for mutual TLS 1.3. Reads files, so it must stay off the data threads. Not
// thread-safe.
class TlsContext {
 public:
  // Returns null if `options` selects plaintext.
  static absl::StatusOr<std::unique_ptr<TlsContext>> Create(const TransportOptions& options);

  // First reloads the files if they have changed. While they are invalid, as in the middle of a renewal, the
  // previous credentials stay in use. A client passes the name of the server that it expects.
  std::unique_ptr<TlsSession> CreateSession(int socket, bool is_client, const std::string& server_name = "");

 private:
  explicit TlsContext(const TransportOptions& options)
      : paths_(*options.tls), resumption_cache_(options.resumption_cache) {}

  absl::Status ReloadIfChanged();

  const TlsFilePaths paths_;
  const std::shared_ptr<ResumptionCache> resumption_cache_;
  std::string file_versions_;  // Of the last successful load.
  absl::Status reload_status_;
  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace sidewinder
