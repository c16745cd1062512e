#pragma once

#include <sys/uio.h>

#include <vector>

#include "base/types.h"
#include "runtime/aes_gcm.h"

namespace sidewinder {

using TrafficSecret = std::array<uint8_t, 32>;

// The TLS 1.3 record layer (RFC 8446, section 5) for TLS_AES_128_GCM_SHA256. Like kernel TLS, it takes over
// once OpenSSL has finished the handshake. Performs no I/O.
class TlsRecordLayer {
 public:
  static constexpr size_t kHeaderSize = 5;
  static constexpr size_t kRecordOverhead = kHeaderSize + 1 + AesGcm::kTagSize;
  // Encrypt and Decrypt never write more than this beyond the size of an input of up to 1 MiB.
  static constexpr size_t kMaxExpansion = 32 * kKiB;
  // Section 5.5 allows 2^24.5.
  static constexpr uint64_t kMaxRecordsPerKey = 1 << 24;

  TlsRecordLayer(const TrafficSecret& send_secret, const TrafficSecret& receive_secret,
                 uint64_t records_per_key = kMaxRecordsPerKey);

  // Packs `plaintext` into as few records as possible. Returns the filled prefix of `output`.
  std::span<uint8_t> Encrypt(std::span<const iovec> plaintext, std::span<uint8_t> output);
  // Keeps an incomplete record for the next call. Returns the filled prefix of `output`. An error is final.
  absl::StatusOr<std::span<uint8_t>> Decrypt(std::span<const uint8_t> ciphertext, std::span<uint8_t> output);

 private:
  struct Direction {
    void SetSecret(const TrafficSecret& new_secret);
    void UpdateSecret();
    AesGcm::Nonce TakeNonce();

    TrafficSecret secret;
    std::unique_ptr<AesGcm> cipher;
    AesGcm::Nonce initialization_vector;
    uint64_t sequence = 0;
  };

  // Turns the content at offset kHeaderSize of `record` into a record, and returns its size. If
  // `source` is not empty, the content is there instead.
  size_t SealRecord(uint8_t* record, size_t content_size, uint8_t content_type,
                    std::span<const uint8_t> source = {});
  // Returns the size of the application data written to `output`.
  absl::StatusOr<size_t> OpenRecord(std::span<const uint8_t> record, std::span<uint8_t> output);
  absl::Status HandleControlRecord(uint8_t content_type, std::span<const uint8_t> content);
  // Consumes `input` up to the end of the next record. Returns that record, or nothing if it is incomplete.
  absl::StatusOr<std::span<const uint8_t>> TakeRecord(std::span<const uint8_t>& input);

  const uint64_t records_per_key_;
  Direction sender_;
  Direction receiver_;
  std::vector<uint8_t> partial_record_;
};

}  // namespace sidewinder
