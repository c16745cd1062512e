#include "runtime/tls_record_layer.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <random>

#include "base/status_macros.h"
#include "runtime/tls_context.h"
#include "tests/unit/runtime/test_authority.h"

namespace sidewinder {
namespace {

using Bytes = std::vector<uint8_t>;

constexpr size_t kContentSizes[] = {1, 15, 16, 17, 255, 4152, 16383, 16384, 16385, 50000};

Bytes GenerateBytes(size_t size) {
  Bytes bytes(size);
  std::generate(bytes.begin(), bytes.end(), std::mt19937(size));
  bytes.back() = 0;  // Must not be taken for padding.
  return bytes;
}

Bytes Encrypt(TlsRecordLayer& layer, Bytes plaintext) {
  const size_t split = plaintext.size() / 3;
  const iovec vectors[] = {{plaintext.data(), split}, {&plaintext[split], plaintext.size() - split}};
  Bytes output(plaintext.size() + TlsRecordLayer::kMaxExpansion);
  output.resize(layer.Encrypt(vectors, output).size());
  return output;
}

absl::StatusOr<Bytes> Decrypt(TlsRecordLayer& layer, std::span<const uint8_t> ciphertext,
                              size_t part_size = kKiB) {
  Bytes plaintext;
  Bytes output(part_size + TlsRecordLayer::kMaxExpansion);
  for (size_t offset = 0; offset < ciphertext.size(); offset += part_size) {
    const size_t size = std::min(part_size, ciphertext.size() - offset);
    SW_ASSIGN_OR_RETURN(const auto part, layer.Decrypt(ciphertext.subspan(offset, size), output));
    plaintext.insert(plaintext.end(), part.begin(), part.end());
  }
  return plaintext;
}

TEST(TlsSessionTest, DisablesKernelTlsThatTheSystemConfigurationEnabled) {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX_set_options(context.get(), SSL_OP_ENABLE_KTLS);
  TlsSession::ConfigureContext(*context);
  EXPECT_FALSE(SSL_CTX_get_options(context.get()) & SSL_OP_ENABLE_KTLS);
}

// The peer is an unmodified OpenSSL client.
class OpenSslInteroperabilityTest : public testing::Test {
 protected:
  OpenSslInteroperabilityTest() {
    int descriptors[2];
    SW_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors) == 0);
    socket_ = FileDescriptor(descriptors[0]);
    peer_socket_ = FileDescriptor(descriptors[1]);
    const TestAuthority authority;
    const TlsFilePaths files = authority.IssueCertificate("node", "host");
    SSL_use_certificate_file(peer_.get(), files.certificate.c_str(), SSL_FILETYPE_PEM);
    SSL_use_PrivateKey_file(peer_.get(), files.private_key.c_str(), SSL_FILETYPE_PEM);
    SSL_set_fd(peer_.get(), peer_socket_.get());
    const auto session =
        TlsContext::Create({.tls = files}).value()->CreateSession(socket_.get(), /*is_client=*/false);
    while (session->ContinueHandshake().value()) SSL_connect(peer_.get());
    layer_ = session->TakeRecordLayer(/*records_per_key=*/3);
  }

  Bytes ReceiveCiphertext() {
    Bytes bytes(kMiB);
    bytes.resize(read(socket_.get(), bytes.data(), bytes.size()));
    return bytes;
  }

  FileDescriptor socket_;
  FileDescriptor peer_socket_;
  const std::shared_ptr<SSL_CTX> peer_context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  const std::shared_ptr<SSL> peer_{SSL_new(peer_context_.get()), SSL_free};
  std::unique_ptr<TlsRecordLayer> layer_;
};

TEST_F(OpenSslInteroperabilityTest, OpenSslReadsRecordsAcrossKeyUpdates) {
  int key_update_count = 0;
  SSL_set_msg_callback_arg(peer_.get(), &key_update_count);
  SSL_set_msg_callback(peer_.get(), [](int, int, int content_type, const void*, size_t, SSL*, void* count) {
    *static_cast<int*>(count) += content_type == SSL3_RT_HANDSHAKE;
  });
  for (const size_t size : kContentSizes) {
    const Bytes ciphertext = Encrypt(*layer_, GenerateBytes(size));
    ASSERT_EQ(write(socket_.get(), ciphertext.data(), ciphertext.size()), ciphertext.size());
    Bytes received(size);
    for (size_t offset = 0, read_size = 0; offset < size; offset += read_size)
      ASSERT_EQ(SSL_read_ex(peer_.get(), &received[offset], size - offset, &read_size), 1);
    EXPECT_EQ(received, GenerateBytes(size));
  }
  EXPECT_EQ(key_update_count, 4);
}

TEST_F(OpenSslInteroperabilityTest, ReadsFragmentedPaddedRecordsKeyUpdatesAndAlerts) {
  for (const size_t part_size : {1, 4, 5, 6, 1000, 100000}) {
    for (const size_t size : kContentSizes) {
      ASSERT_EQ(SSL_write(peer_.get(), GenerateBytes(size).data(), size), size);
      ASSERT_EQ(Decrypt(*layer_, ReceiveCiphertext(), part_size).value(), GenerateBytes(size));
    }
    ASSERT_EQ(SSL_key_update(peer_.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    SSL_set_block_padding(peer_.get(), part_size % 2 * 512);
  }
  ASSERT_EQ(SSL_do_handshake(peer_.get()), 1);  // Sends the last key update.
  ASSERT_EQ(SSL_shutdown(peer_.get()), 0);
  EXPECT_EQ(Decrypt(*layer_, ReceiveCiphertext()).status().message(), "peer sent TLS alert=0 (close notify)");
}

TEST(TlsRecordLayerTest, RefusesModifiedReplayedReorderedAndReflectedRecords) {
  const TrafficSecret first_secret{1}, second_secret{2};
  TlsRecordLayer sender(first_secret, second_secret);
  const Bytes first = Encrypt(sender, GenerateBytes(40)), second = Encrypt(sender, GenerateBytes(20000));
  const auto is_accepted = [&](Bytes stream, const Bytes& suffix) {
    stream.insert(stream.end(), suffix.begin(), suffix.end());
    TlsRecordLayer receiver(second_secret, first_secret);
    return Decrypt(receiver, stream).ok();
  };
  EXPECT_TRUE(is_accepted(first, second));
  EXPECT_FALSE(is_accepted(first, first));
  EXPECT_FALSE(is_accepted(second, first));
  EXPECT_FALSE(Decrypt(sender, first).ok());
  for (size_t bit_index = 0; bit_index < 8 * first.size(); ++bit_index) {
    Bytes modified = first;
    modified[bit_index / 8] ^= 1 << (bit_index % 8);
    EXPECT_FALSE(is_accepted(modified, second)) << "bit_index=" << bit_index;
  }
}

TEST(AesGcmTest, ImplementationsAgree) {
  const AesGcm::Key key{1, 2, 3};
  std::unique_ptr<AesGcm> ciphers[] = {AesGcm::Create(key), AesGcm::CreatePortable(key)};
  const Bytes header = GenerateBytes(5);
  for (const size_t size : kContentSizes) {
    for (const uint8_t index : {0, 1}) {
      const AesGcm::Nonce nonce{index, static_cast<uint8_t>(size)};
      Bytes data = GenerateBytes(size), plaintext(size), tag(AesGcm::kTagSize);
      const Bytes prefix(data.begin(), data.begin() + size / 2);
      std::fill_n(data.begin(), prefix.size(), 0);
      ciphers[index]->Encrypt(nonce, header, prefix, data, tag.data());
      EXPECT_TRUE(ciphers[1 - index]->Decrypt(nonce, header, data, tag.data(), plaintext.data()));
      EXPECT_EQ(plaintext, GenerateBytes(size));
      tag.back() ^= 1;
      EXPECT_FALSE(ciphers[1 - index]->Decrypt(nonce, header, data, tag.data(), plaintext.data()));
    }
  }
}

}  // namespace
}  // namespace sidewinder
