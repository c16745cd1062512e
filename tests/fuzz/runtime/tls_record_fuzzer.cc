// Decrypts a stream of valid records mixed with arbitrary bytes, in arbitrary fragments. The output must be a
// prefix of what was encrypted, and all of it if nothing was inserted.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "runtime/tls_record_layer.h"

using sidewinder::TlsRecordLayer;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr size_t kMaxPartSize = 40000;
  static std::vector<uint8_t> output(kMaxPartSize + TlsRecordLayer::kMaxExpansion);
  FuzzedDataProvider input(data, size);
  TlsRecordLayer sender({1}, {2}, /*records_per_key=*/2);
  std::string plaintext;
  std::vector<uint8_t> stream;
  for (char value = 0; value < 4; ++value) {
    std::string part(input.ConsumeIntegralInRange<size_t>(0, kMaxPartSize), value);
    const std::span<uint8_t> records = sender.Encrypt(std::array{iovec{part.data(), part.size()}}, output);
    stream.insert(stream.end(), records.begin(), records.end());
    plaintext += part;
  }
  const std::string insertion = input.ConsumeRandomLengthString();
  stream.insert(stream.begin() + input.ConsumeIntegralInRange<size_t>(0, stream.size()), insertion.begin(),
                insertion.end());

  TlsRecordLayer receiver({2}, {1});
  std::string received;
  for (std::span<uint8_t> remainder = stream; !remainder.empty();) {
    const size_t max_size = std::min(remainder.size(), kMaxPartSize);
    const size_t fragment_size = max_size - input.ConsumeIntegralInRange<size_t>(0, max_size - 1);
    const auto part = receiver.Decrypt(remainder.first(fragment_size), output);
    if (!part.ok()) break;
    received.append(reinterpret_cast<const char*>(part->data()), part->size());
    remainder = remainder.subspan(fragment_size);
  }
  SW_CHECK(insertion.empty() ? plaintext == received : plaintext.starts_with(received));
  return 0;
}
