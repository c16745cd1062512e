#include "base/damage.h"

#include "absl/strings/cord.h"
#include "fmt/core.h"

namespace sidewinder {
namespace {

constexpr char kDamagePayloadType[] = "sidewinder/damage";
constexpr char kTemporaryDamagePayloadType[] = "sidewinder/temporary-damage";

}  // namespace

absl::Status MakeDamageError(std::span<const ByteRange> ranges, bool may_be_temporary) {
  absl::Status error =
      absl::DataLossError(fmt::format("the data at offset={} length={} is damaged (range_count={})",
                                      ranges.front().offset, ranges.front().length, ranges.size()));
  const absl::string_view bytes(reinterpret_cast<const char*>(ranges.data()), ranges.size_bytes());
  error.SetPayload(kDamagePayloadType, absl::Cord(bytes));
  if (may_be_temporary) error.SetPayload(kTemporaryDamagePayloadType, absl::Cord());
  return error;
}

bool MayDamageBeTemporary(const absl::Status& status) {
  return status.GetPayload(kTemporaryDamagePayloadType).has_value();
}

std::vector<ByteRange> GetDamagedRanges(const absl::Status& status) {
  const std::string bytes(status.GetPayload(kDamagePayloadType).value_or(absl::Cord()));
  std::vector<ByteRange> ranges(bytes.size() / sizeof(ByteRange));
  bytes.copy(reinterpret_cast<char*>(ranges.data()), bytes.size());
  return ranges;
}

}  // namespace sidewinder
