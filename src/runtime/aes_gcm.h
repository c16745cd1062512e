#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

namespace sidewinder {

// AES-128-GCM under one key. Not thread-safe.
class AesGcm {
 public:
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  static constexpr size_t kTagSize = 16;

  // Returns the fastest implementation for this processor; see journal/tls-data-path.md.
  static std::unique_ptr<AesGcm> Create(const Key& key);
  static std::unique_ptr<AesGcm> CreatePortable(const Key& key);

  virtual ~AesGcm() = default;

  // Encrypts `data` in place and writes kTagSize bytes to `tag`. `prefix` stands for the start of `data`,
  // which saves a copy.
  virtual void Encrypt(const Nonce& nonce, std::span<const uint8_t> associated_data,
                       std::span<const uint8_t> prefix, std::span<uint8_t> data, uint8_t* tag) = 0;
  // Returns false if `tag` is wrong; `plaintext` must then be discarded.
  [[nodiscard]] virtual bool Decrypt(const Nonce& nonce, std::span<const uint8_t> associated_data,
                                     std::span<const uint8_t> ciphertext, const uint8_t* tag,
                                     uint8_t* plaintext) = 0;
};

}  // namespace sidewinder
