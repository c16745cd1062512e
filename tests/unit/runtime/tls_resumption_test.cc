#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <sys/socket.h>

#include "base/check.h"
#include "runtime/file_descriptor.h"
#include "runtime/tls_context.h"
#include "tests/unit/runtime/test_authority.h"

namespace sidewinder {
namespace {

// Signs the certificate at `path` again, with the key of the CA in its directory.
void SetRemainingLifetime(const std::filesystem::path& path, Duration lifetime) {
  const auto open_file = [](const std::filesystem::path& file_path, const char* mode) {
    return std::shared_ptr<BIO>(BIO_new_file(file_path.c_str(), mode), BIO_free);
  };
  const std::shared_ptr<X509> certificate(
      PEM_read_bio_X509(open_file(path, "r").get(), nullptr, nullptr, nullptr), X509_free);
  const std::shared_ptr<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(open_file(path.parent_path() / "ca.key", "r").get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), lifetime / 1s);
  SW_CHECK(X509_sign(certificate.get(), key.get(), EVP_sha256()) > 0 &&
           PEM_write_bio_X509(open_file(path, "w").get(), certificate.get()) == 1);
}

class TlsResumptionTest : public testing::Test {
 protected:
  // Returns true if the handshake was resumed.
  bool RunHandshake(const std::string& server_name = "server0") {
    int descriptors[2];
    SW_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors) == 0);
    const FileDescriptor client_socket(descriptors[0]);
    const FileDescriptor server_socket(descriptors[1]);
    const auto client = client_->CreateSession(client_socket.get(), /*is_client=*/true, server_name);
    const auto server = server_->CreateSession(server_socket.get(), /*is_client=*/false);
    do {
      EXPECT_TRUE(client->ContinueHandshake().ok());
    } while (server->ContinueHandshake().value());
    EXPECT_EQ(client->GetPeer().name, "server0");
    EXPECT_EQ(server->GetPeer().name, "host0");
    EXPECT_EQ(server->GetPeer().role, "host");
    EXPECT_EQ(client->IsResumed(), server->IsResumed());
    client->StoreResumptionKey();
    server->StoreResumptionKey();
    return server->IsResumed();
  }

  TestAuthority authority_;
  const TlsFilePaths host_files_ = authority_.IssueCertificate("host0", "host");
  const TlsFilePaths server_files_ = authority_.IssueCertificate("server0", "server");
  std::unique_ptr<TlsContext> client_ = TlsContext::Create({.tls = host_files_}).value();
  std::unique_ptr<TlsContext> server_ = TlsContext::Create({.tls = server_files_}).value();
};

TEST_F(TlsResumptionTest, KeyAppliesOnlyToItsServer) {
  EXPECT_FALSE(RunHandshake());
  EXPECT_TRUE(RunHandshake());
  EXPECT_TRUE(RunHandshake());
  EXPECT_FALSE(RunHandshake("server1"));
}

TEST_F(TlsResumptionTest, RestartedServerVerifiesTheCertificateAgain) {
  RunHandshake();
  server_ = TlsContext::Create({.tls = server_files_}).value();
  EXPECT_FALSE(RunHandshake());
  EXPECT_TRUE(RunHandshake());
}

TEST_F(TlsResumptionTest, ChangedCredentialsOfEitherSideEndTheKey) {
  RunHandshake();
  for (const TlsFilePaths& files : {host_files_, server_files_}) {
    const std::filesystem::path copy_path = files.certificate.string() + ".new";
    std::filesystem::copy_file(files.certificate, copy_path);
    std::filesystem::rename(copy_path, files.certificate);
    EXPECT_FALSE(RunHandshake());
    EXPECT_TRUE(RunHandshake());
  }
}

TEST_F(TlsResumptionTest, NoKeyOutlastsACertificateOrTheCa) {
  for (const auto& path : {host_files_.certificate, server_files_.certificate, host_files_.ca_certificate}) {
    SetRemainingLifetime(path, ResumptionCache::kKeyLifetime);
    EXPECT_FALSE(RunHandshake());
    EXPECT_FALSE(RunHandshake()) << path;
    SetRemainingLifetime(path, 3600s);
    EXPECT_FALSE(RunHandshake());
    EXPECT_TRUE(RunHandshake());
  }
}

TEST(ResumptionCacheTest, KeyStaysUntilItExpiresOrIsRefused) {
  ResumptionCache cache;
  const MonotonicTime start_time(100s);
  cache.StoreKey("name", {.identity = "first"}, nullptr, start_time);
  cache.StoreKey("name", {.identity = "concurrent"}, nullptr, start_time);
  const auto first_key = cache.FindKey("name", start_time);
  EXPECT_EQ(first_key->identity, "first");
  cache.StoreKey("name", {.identity = "second"}, first_key.get(), start_time + 1s);
  EXPECT_EQ(cache.FindKey("name", start_time + ResumptionCache::kKeyLifetime)->identity, "second");
  EXPECT_EQ(cache.FindKey("name", start_time + 1s + ResumptionCache::kKeyLifetime), nullptr);
}

}  // namespace
}  // namespace sidewinder
