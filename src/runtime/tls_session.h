#pragma once

#include <openssl/types.h>
#include <sys/uio.h>

#include <optional>
#include <span>
#include <string>

#include "base/types.h"
#include "runtime/descriptor_watcher.h"

namespace sidewinder {

// Returns the description of this thread's first OpenSSL error, and clears its error queue.
std::string TakeOpenSslError();

// One TLS connection. Uses its socket during the handshake, and memory after DetachSocket.
class TlsSession {
 public:
  // The outcome of a non-blocking step: what to wait for before repeating it, or nothing once it has
  // finished.
  using StepResult = absl::StatusOr<std::optional<Readiness>>;

  // The output of Encrypt and Decrypt needs this many bytes more than an input of up to 1 MiB.
  static constexpr size_t kMaxExpansion = 32 * kKiB;

  TlsSession(SSL_CTX& context, int socket, bool is_client);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  StepResult ContinueHandshake();
  // Both transfer `bytes` as exactly one record.
  StepResult SendRecord(std::span<const uint8_t> bytes);
  StepResult ReceiveRecord(std::span<uint8_t> bytes);

  // The subject's CN and OU in the verified certificate. Require a finished handshake.
  std::string GetPeerName() const;
  std::string GetPeerRole() const;

  void DetachSocket();

  // Packs `plaintext` into as few records as possible. Returns the filled prefix of `output`.
  absl::StatusOr<std::span<uint8_t>> Encrypt(std::span<const iovec> plaintext, std::span<uint8_t> output);
  // Keeps an incomplete record for the next call. Returns the filled prefix of `output`.
  absl::StatusOr<std::span<uint8_t>> Decrypt(std::span<const uint8_t> ciphertext, std::span<uint8_t> output);

 private:
  static int ReadCiphertext(BIO* bio, char* data, size_t size, size_t* read_size);
  static int WriteCiphertext(BIO* bio, const char* data, size_t size, size_t* written_size);

  StepResult GetStepResult(int return_value) const;

  SSL* const ssl_;
  std::span<const uint8_t> ciphertext_input_;
  std::span<uint8_t> ciphertext_output_;
};

}  // namespace sidewinder
