#include "runtime/tls_context.h"

#include <fmt/format.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/check.h"
#include "base/status_macros.h"

namespace sidewinder {
namespace {

// Changes whenever the file is modified or replaced.
std::string GetFileVersion(const std::filesystem::path& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  return fmt::format("{},{},{},{};", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                     status.st_ctim.tv_nsec);
}

absl::Status CreateLoadError(std::string_view parameter, const std::filesystem::path& path) {
  return absl::InvalidArgumentError(
      fmt::format("cannot load {}={}: {}", parameter, path.string(), TakeOpenSslError()));
}

absl::StatusOr<std::shared_ptr<SSL_CTX>> LoadContext(const TlsFilePaths& paths) {
  const std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  SW_CHECK(context != nullptr);
  TlsSession::ConfigureContext(*context);
  // Not left to the system configuration: P-384 or P-521 would multiply the CPU time of a handshake.
  SW_CHECK(SSL_CTX_set1_groups_list(context, "X25519") == 1);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // The peer has the CA certificate already, and parsing it is a large part of a handshake.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  if (SSL_CTX_load_verify_file(context, paths.ca_certificate.c_str()) != 1)
    return CreateLoadError("ca_certificate", paths.ca_certificate);
  if (SSL_CTX_use_certificate_chain_file(context, paths.certificate.c_str()) != 1)
    return CreateLoadError("certificate", paths.certificate);
  if (SSL_CTX_use_PrivateKey_file(context, paths.private_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1)
    return CreateLoadError("private_key", paths.private_key);
  return owner;
}

}  // namespace

absl::StatusOr<std::unique_ptr<TlsContext>> TlsContext::Create(const TransportOptions& options) {
  if (!options.tls) return nullptr;
  std::unique_ptr<TlsContext> context(new TlsContext(options));
  SW_RETURN_IF_ERROR(context->ReloadIfChanged());
  return context;
}

absl::Status TlsContext::ReloadIfChanged() {
  const std::string versions = GetFileVersion(paths_.ca_certificate) + GetFileVersion(paths_.certificate) +
                               GetFileVersion(paths_.private_key);
  if (versions == file_versions_) return absl::OkStatus();
  SW_ASSIGN_OR_RETURN(context_, LoadContext(paths_));
  file_versions_ = versions;
  return absl::OkStatus();
}

std::unique_ptr<TlsSession> TlsContext::CreateSession(int socket, bool is_client,
                                                      const std::string& server_name) {
  const absl::Status status = ReloadIfChanged();
  if (!status.ok() && status != reload_status_)
    spdlog::warn("keeping the previous TLS credentials: {}", std::string(status.message()));
  reload_status_ = status;
  return std::make_unique<TlsSession>(
      *context_, socket, is_client,
      TlsSession::Resumption{resumption_cache_.get(), file_versions_, server_name});
}

}  // namespace sidewinder
