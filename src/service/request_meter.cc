#include "service/request_meter.h"

#include <dlfcn.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <mutex>
#include <utility>

#include "base/peer_certificate.h"

namespace sidewinder {
namespace {

// RFC 9113, sections 4.1 and 6.
constexpr size_t kFrameHeaderSize = 9;
constexpr uint32_t kDataFrame = 0;
constexpr uint32_t kHeadersFrame = 1;
constexpr uint32_t kResetFrame = 3;
constexpr uint32_t kEndStreamFlag = 1;
constexpr uint32_t kStreamIdMask = 0x7fffffff;

uint32_t DecodeFrameField(std::string_view bytes) {
  uint32_t value = 0;
  for (const unsigned char byte : bytes) value = (value << 8) | byte;
  return value;
}

// The CA bounds the number of entries. They are never destroyed, since gRPC's threads outlive main.
std::atomic<size_t>& GetCallerBytes(const X509& certificate) {
  static std::mutex mutex;
  static auto& bytes_by_caller = *new std::map<std::pair<std::string, std::string>, std::atomic<size_t>>();
  const PeerCertificate peer = DescribeCertificate(certificate);
  const std::lock_guard lock(mutex);
  return bytes_by_caller[{peer.role, peer.name}];
}

// Returns null unless `ssl` is of a gRPC server. Only gRPC passes the encrypted data through memory.
RequestMeter* GetRequestMeter(SSL* ssl) {
  static const int kIndex = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr,
                                                 [](void*, void* meter, CRYPTO_EX_DATA*, int, long, void*) {
                                                   delete static_cast<RequestMeter*>(meter);
                                                 });
  X509* certificate = SSL_get0_peer_certificate(ssl);
  if (SSL_is_server(ssl) == 0 || SSL_get_fd(ssl) >= 0 || certificate == nullptr) return nullptr;
  if (SSL_get_ex_data(ssl, kIndex) == nullptr)
    SSL_set_ex_data(ssl, kIndex, new RequestMeter(GetCallerBytes(*certificate)));
  return static_cast<RequestMeter*>(SSL_get_ex_data(ssl, kIndex));
}

}  // namespace

RequestMeter::~RequestMeter() {
  caller_bytes_ -= kConnectionBytes;
  for (const auto& [stream_id, byte_count] : bytes_by_stream_) caller_bytes_ -= byte_count;
}

bool RequestMeter::CountBytes(std::string_view bytes) {
  if (std::exchange(is_new_, false) && caller_bytes_ > kMaxCallerBytes) return false;
  while (true) {
    const size_t payload_size = std::min(remaining_payload_size_, bytes.size());
    bytes.remove_prefix(payload_size);
    remaining_payload_size_ -= payload_size;
    if (remaining_payload_size_ == 0) EndFrame();
    if (bytes.empty()) return true;
    const std::string_view header_part = bytes.substr(0, kFrameHeaderSize - frame_header_.size());
    bytes.remove_prefix(header_part.size());
    frame_header_ += header_part;
    if (frame_header_.size() == kFrameHeaderSize && !BeginFrame()) return false;
  }
}

bool RequestMeter::BeginFrame() {
  const std::string header = std::exchange(frame_header_, {});
  remaining_payload_size_ = DecodeFrameField(header.substr(0, 3));
  const uint32_t type = DecodeFrameField(header.substr(3, 1));
  const uint32_t flags = DecodeFrameField(header.substr(4, 1));
  const uint32_t stream_id = DecodeFrameField(header.substr(5)) & kStreamIdMask;
  if (type == kResetFrame) ending_stream_id_ = stream_id;
  if (type != kDataFrame && type != kHeadersFrame) return true;
  if ((flags & kEndStreamFlag) != 0) ending_stream_id_ = stream_id;
  const auto [entry, is_new] = bytes_by_stream_.try_emplace(stream_id);
  const size_t byte_count = remaining_payload_size_ + (is_new ? kStreamBytes : 0);
  entry->second += byte_count;
  return (caller_bytes_ += byte_count) <= kMaxCallerBytes;
}

void RequestMeter::EndFrame() {
  if (const auto stream = bytes_by_stream_.extract(std::exchange(ending_stream_id_, 0)))
    caller_bytes_ -= stream.mapped();
}

}  // namespace sidewinder

// Overrides the library's definition, since gRPC has no hook between decryption and buffering. It closes the
// connection after an error.
int SSL_read(SSL* ssl, void* buf, int num) {
  static const auto read_plaintext = reinterpret_cast<decltype(&SSL_read)>(dlsym(RTLD_NEXT, "SSL_read"));
  const int size = read_plaintext(ssl, buf, num);
  sidewinder::RequestMeter* meter = size > 0 ? sidewinder::GetRequestMeter(ssl) : nullptr;
  if (meter == nullptr || meter->CountBytes({static_cast<const char*>(buf), static_cast<size_t>(size)}))
    return size;
  ERR_raise(ERR_LIB_SSL, SSL_R_EXCESSIVE_MESSAGE_SIZE);
  return -1;
}
