#pragma once

#include <array>
#include <string>
#include <thread>

#include "runtime/file_descriptor.h"
#include "service/node_config.h"

namespace sidewinder {

// Keeps the last valid content of a node's TLS files in memory-backed files. Valid files pass
// VerifyCredentials with the identity of the first ones. gRPC reloads credentials only from paths, does not
// validate them, and aborts on an empty certificate or key.
class CredentialSnapshot {
 public:
  // Copies the files of `source` now, and then every 500 ms.
  explicit CredentialSnapshot(TlsConfig source);

  // The paths are valid in this process, until the object is destroyed.
  TlsConfig GetPaths() const;

 private:
  absl::Status CopyValidFiles();
  void WatchFiles(const std::stop_token& stop_token);

  const TlsConfig source_;
  std::optional<Identity> identity_;
  // Both are in the order CA, certificate, key.
  std::array<std::string, 3> contents_;
  std::array<FileDescriptor, 3> files_;
  std::jthread thread_;
};

}  // namespace sidewinder
