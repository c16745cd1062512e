#include "runtime/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

#include <algorithm>

#include "base/check.h"

namespace sidewinder {
namespace {

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) : context_(EVP_CIPHER_CTX_new()) {
    SW_CHECK(context_ != nullptr && EVP_EncryptInit(context_, EVP_aes_128_gcm(), key.data(), nullptr) == 1);
  }
  ~OpenSslAesGcm() override { EVP_CIPHER_CTX_free(context_); }

  void Encrypt(const Nonce& nonce, std::span<const uint8_t> associated_data, std::span<const uint8_t> prefix,
               std::span<uint8_t> data, uint8_t* tag) override {
    std::ranges::copy(prefix, data.begin());
    Transform(/*is_encrypting=*/true, nonce, associated_data, data, data.data());
    SW_CHECK(Finish() && EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1);
  }

  bool Decrypt(const Nonce& nonce, std::span<const uint8_t> associated_data,
               std::span<const uint8_t> ciphertext, const uint8_t* tag, uint8_t* plaintext) override {
    Transform(/*is_encrypting=*/false, nonce, associated_data, ciphertext, plaintext);
    return EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kTagSize, const_cast<uint8_t*>(tag)) == 1 &&
           Finish();
  }

 private:
  void Transform(bool is_encrypting, const Nonce& nonce, std::span<const uint8_t> associated_data,
                 std::span<const uint8_t> input, uint8_t* output) {
    int size = 0;
    SW_CHECK(EVP_CipherInit_ex(context_, nullptr, nullptr, nullptr, nonce.data(), is_encrypting) == 1);
    SW_CHECK(EVP_CipherUpdate(context_, nullptr, &size, associated_data.data(), associated_data.size()) == 1);
    SW_CHECK(EVP_CipherUpdate(context_, output, &size, input.data(), input.size()) == 1);
  }

  bool Finish() {
    int size = 0;
    return EVP_CipherFinal_ex(context_, nullptr, &size) == 1;
  }

  EVP_CIPHER_CTX* const context_;
};

#ifdef __x86_64__
// Unlike OpenSSL 3.0, Intel's multi-buffer library uses the vector AES instructions.
class IpsecMbAesGcm final : public AesGcm {
 public:
  explicit IpsecMbAesGcm(const Key& key) { IMB_AES128_GCM_PRE(GetManager(), key.data(), &key_); }
  ~IpsecMbAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void Encrypt(const Nonce& nonce, std::span<const uint8_t> associated_data, std::span<const uint8_t> prefix,
               std::span<uint8_t> data, uint8_t* tag) override {
    gcm_context_data context;
    if (prefix.empty()) {
      return IMB_AES128_GCM_ENC(GetManager(), &key_, &context, data.data(), data.data(), data.size(),
                                nonce.data(), associated_data.data(), associated_data.size(), tag, kTagSize);
    }
    const std::span<uint8_t> suffix = data.subspan(prefix.size());
    IMB_AES128_GCM_INIT(GetManager(), &key_, &context, nonce.data(), associated_data.data(),
                        associated_data.size());
    IMB_AES128_GCM_ENC_UPDATE(GetManager(), &key_, &context, data.data(), prefix.data(), prefix.size());
    IMB_AES128_GCM_ENC_UPDATE(GetManager(), &key_, &context, suffix.data(), suffix.data(), suffix.size());
    IMB_AES128_GCM_ENC_FINALIZE(GetManager(), &key_, &context, tag, kTagSize);
  }

  bool Decrypt(const Nonce& nonce, std::span<const uint8_t> associated_data,
               std::span<const uint8_t> ciphertext, const uint8_t* tag, uint8_t* plaintext) override {
    gcm_context_data context;
    uint8_t expected_tag[kTagSize];
    IMB_AES128_GCM_DEC(GetManager(), &key_, &context, plaintext, ciphertext.data(), ciphertext.size(),
                       nonce.data(), associated_data.data(), associated_data.size(), expected_tag, kTagSize);
    return CRYPTO_memcmp(expected_tag, tag, kTagSize) == 0;
  }

 private:
  // The calls above use only its table of functions, so threads can share it.
  static const IMB_MGR* GetManager() {
    static const IMB_MGR* const kManager = [] {
      IMB_MGR* manager = alloc_mb_mgr(0);
      SW_CHECK(manager != nullptr);
      init_mb_mgr_auto(manager, nullptr);
      SW_CHECK(imb_get_errno(manager) == 0);
      return manager;
    }();
    return kManager;
  }

  alignas(64) gcm_key_data key_;
};
#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::Create(const Key& key) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("avx2"))
    return std::make_unique<IpsecMbAesGcm>(key);
#endif
  return CreatePortable(key);
}

std::unique_ptr<AesGcm> AesGcm::CreatePortable(const Key& key) {
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace sidewinder
