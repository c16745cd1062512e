#include "runtime/tls_record_layer.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/status_macros.h"

namespace sidewinder {
namespace {

constexpr size_t kHeaderSize = TlsRecordLayer::kHeaderSize;
constexpr size_t kMaxContentSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::array<uint8_t, 3> kHeaderPrefix = {SSL3_RT_APPLICATION_DATA, 3, 3};
// With update_not_requested. Each side updates its own key, so the other form is refused.
constexpr std::array<uint8_t, 5> kKeyUpdateMessage = {SSL3_MT_KEY_UPDATE, 0, 0, 1, 0};

// HKDF-Expand-Label of section 7.1 with an empty context. An output of at most one hash is a single HMAC.
template <typename Output>
Output ExpandLabel(const TrafficSecret& secret, std::string_view label) {
  Output output;
  const std::string full_label = fmt::format("tls13 {}", label);
  const std::string input = std::string{0, sizeof(output), static_cast<char>(full_label.size())} +
                            full_label + std::string{/*context size*/ 0, /*block number*/ 1};
  TrafficSecret block;
  SW_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(), reinterpret_cast<const uint8_t*>(input.data()),
                input.size(), block.data(), nullptr) != nullptr);
  std::copy_n(block.begin(), output.size(), output.begin());
  return output;
}

// Returns the size of the record that starts `bytes`, or kHeaderSize if its header is incomplete.
absl::StatusOr<size_t> GetRequiredSize(std::span<const uint8_t> bytes) {
  if (bytes.size() < kHeaderSize) return kHeaderSize;
  const size_t length = bytes[3] << 8 | bytes[4];
  if (length > AesGcm::kTagSize && length <= kMaxContentSize + 1 + AesGcm::kTagSize)
    return kHeaderSize + length;
  return absl::InvalidArgumentError(fmt::format("TLS record has invalid length={}", length));
}

}  // namespace

void TlsRecordLayer::Direction::SetSecret(const TrafficSecret& new_secret) {
  secret = new_secret;
  cipher = AesGcm::Create(ExpandLabel<AesGcm::Key>(secret, "key"));
  initialization_vector = ExpandLabel<AesGcm::Nonce>(secret, "iv");
  sequence = 0;
}

void TlsRecordLayer::Direction::UpdateSecret() {
  SetSecret(ExpandLabel<TrafficSecret>(secret, "traffic upd"));
}

AesGcm::Nonce TlsRecordLayer::Direction::TakeNonce() {
  AesGcm::Nonce nonce = initialization_vector;
  for (size_t index = 0; index < sizeof(sequence); ++index) nonce.rbegin()[index] ^= sequence >> (8 * index);
  ++sequence;
  return nonce;
}

TlsRecordLayer::TlsRecordLayer(const TrafficSecret& send_secret, const TrafficSecret& receive_secret,
                               uint64_t records_per_key)
    : records_per_key_(records_per_key) {
  sender_.SetSecret(send_secret);
  receiver_.SetSecret(receive_secret);
}

size_t TlsRecordLayer::SealRecord(uint8_t* record, size_t content_size, uint8_t content_type,
                                  std::span<const uint8_t> source) {
  const std::span<uint8_t> inner_plaintext(record + kHeaderSize, content_size + 1);
  inner_plaintext.back() = content_type;
  const size_t length = inner_plaintext.size() + AesGcm::kTagSize;
  std::ranges::copy(kHeaderPrefix, record);
  record[3] = length >> 8;
  record[4] = length;
  sender_.cipher->Encrypt(sender_.TakeNonce(), {record, kHeaderSize}, source, inner_plaintext,
                          &inner_plaintext.back() + 1);
  return kHeaderSize + length;
}

std::span<uint8_t> TlsRecordLayer::Encrypt(std::span<const iovec> plaintext, std::span<uint8_t> output) {
  size_t record_offset = 0;
  size_t content_size = 0;
  std::span<const uint8_t> source;  // The content, if one vector has all of it.
  const auto append_content = [&](std::span<const uint8_t> bytes) {
    SW_CHECK(record_offset + kRecordOverhead + content_size + bytes.size() <= output.size());
    if (bytes.size() == kMaxContentSize) {
      source = bytes;
    } else {
      std::memcpy(&output[record_offset + kHeaderSize + content_size], bytes.data(), bytes.size());
    }
    content_size += bytes.size();
  };
  const auto finish_record = [&] {
    record_offset += SealRecord(&output[record_offset], std::exchange(content_size, 0),
                                SSL3_RT_APPLICATION_DATA, std::exchange(source, {}));
    if (sender_.sequence < records_per_key_) return;
    append_content(kKeyUpdateMessage);
    record_offset += SealRecord(&output[record_offset], std::exchange(content_size, 0), SSL3_RT_HANDSHAKE);
    sender_.UpdateSecret();
  };
  for (const iovec& vector : plaintext) {
    for (std::span bytes(static_cast<const uint8_t*>(vector.iov_base), vector.iov_len); !bytes.empty();) {
      const size_t size = std::min(bytes.size(), kMaxContentSize - content_size);
      append_content(bytes.first(size));
      bytes = bytes.subspan(size);
      if (content_size == kMaxContentSize) finish_record();
    }
  }
  if (content_size > 0) finish_record();
  return output.first(record_offset);
}

absl::StatusOr<std::span<uint8_t>> TlsRecordLayer::Decrypt(std::span<const uint8_t> ciphertext,
                                                           std::span<uint8_t> output) {
  size_t output_size = 0;
  while (!ciphertext.empty()) {
    SW_ASSIGN_OR_RETURN(const std::span<const uint8_t> record, TakeRecord(ciphertext));
    if (record.empty()) continue;
    SW_ASSIGN_OR_RETURN(const size_t content_size, OpenRecord(record, output.subspan(output_size)));
    output_size += content_size;
    partial_record_ = std::vector<uint8_t>();
  }
  return output.first(output_size);
}

absl::StatusOr<std::span<const uint8_t>> TlsRecordLayer::TakeRecord(std::span<const uint8_t>& input) {
  SW_ASSIGN_OR_RETURN(const size_t required_size,
                      GetRequiredSize(partial_record_.empty() ? input : partial_record_));
  std::span<const uint8_t> record =
      input.first(std::min(input.size(), required_size - partial_record_.size()));
  input = input.subspan(record.size());
  if (record.size() < required_size) {
    partial_record_.reserve(required_size);
    partial_record_.insert(partial_record_.end(), record.begin(), record.end());
    record = partial_record_;
  }
  return record.size() == required_size && required_size > kHeaderSize ? record : std::span<const uint8_t>();
}

absl::StatusOr<size_t> TlsRecordLayer::OpenRecord(std::span<const uint8_t> record,
                                                  std::span<uint8_t> output) {
  size_t size = record.size() - kHeaderSize - AesGcm::kTagSize;
  SW_CHECK(size <= output.size());
  if (!receiver_.cipher->Decrypt(receiver_.TakeNonce(), record.first(kHeaderSize),
                                 record.subspan(kHeaderSize, size), &record[kHeaderSize + size],
                                 output.data()))
    return absl::DataLossError("TLS record failed authentication");
  while (size > 1 && output[size - 1] == 0) --size;  // Padding.
  const uint8_t content_type = output[--size];
  if (content_type == SSL3_RT_APPLICATION_DATA) return size;
  SW_RETURN_IF_ERROR(HandleControlRecord(content_type, output.first(size)));
  return 0;
}

absl::Status TlsRecordLayer::HandleControlRecord(uint8_t content_type, std::span<const uint8_t> content) {
  if (content_type == SSL3_RT_HANDSHAKE && std::ranges::equal(content, kKeyUpdateMessage)) {
    receiver_.UpdateSecret();
    return absl::OkStatus();
  }
  if (content_type == SSL3_RT_ALERT && content.size() == 2)
    return absl::UnavailableError(
        fmt::format("peer sent TLS alert={} ({})", content[1], SSL_alert_desc_string_long(content[1])));
  return absl::InvalidArgumentError(fmt::format("unexpected TLS record with content_type={}", content_type));
}

}  // namespace sidewinder
