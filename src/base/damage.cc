#include "base/damage.h"

#include "absl/strings/cord.h"
#include "fmt/core.h"

namespace sidewinder {
namespace {

constexpr char kDamagePayloadType[] = "sidewinder/damage";
constexpr char kTemporaryDamagePayloadType[] = "sidewinder/temporary-damage";
constexpr char kLostChecksumsPayloadType[] = "sidewinder/lost-checksums";

template <typename Element>
void SetArrayPayload(absl::Status& status, absl::string_view type, std::span<const Element> elements) {
  const absl::string_view bytes(reinterpret_cast<const char*>(elements.data()), elements.size_bytes());
  status.SetPayload(type, absl::Cord(bytes));
}

template <typename Element>
std::vector<Element> GetArrayPayload(const absl::Status& status, absl::string_view type) {
  const std::string bytes(status.GetPayload(type).value_or(absl::Cord()));
  std::vector<Element> elements(bytes.size() / sizeof(Element));
  bytes.copy(reinterpret_cast<char*>(elements.data()), bytes.size());
  return elements;
}

}  // namespace

absl::Status MakeDamageError(std::span<const ByteRange> ranges, bool may_be_temporary,
                             std::span<const uint32_t> lost_checksums) {
  absl::Status error =
      absl::DataLossError(fmt::format("the data at offset={} length={} is damaged (range_count={})",
                                      ranges.front().offset, ranges.front().length, ranges.size()));
  SetArrayPayload(error, kDamagePayloadType, ranges);
  if (!lost_checksums.empty()) SetArrayPayload(error, kLostChecksumsPayloadType, lost_checksums);
  if (may_be_temporary) error.SetPayload(kTemporaryDamagePayloadType, absl::Cord());
  return error;
}

bool MayDamageBeTemporary(const absl::Status& status) {
  return status.GetPayload(kTemporaryDamagePayloadType).has_value();
}

std::vector<ByteRange> GetDamagedRanges(const absl::Status& status) {
  return GetArrayPayload<ByteRange>(status, kDamagePayloadType);
}

std::vector<uint32_t> GetLostChecksums(const absl::Status& status) {
  return GetArrayPayload<uint32_t>(status, kLostChecksumsPayloadType);
}

}  // namespace sidewinder
