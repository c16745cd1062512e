#include "base/units.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <optional>

#include "absl/numeric/int128.h"
#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"

namespace sidewinder {
namespace {

constexpr std::string_view kSizePrefixes = "KMGTPE";
constexpr Duration kMaxDuration = 3650 * 24h;

// The exact value numerator / denominator, followed by `unit`.
struct Quantity {
  absl::uint128 numerator = 0;
  absl::uint128 denominator = 1;
  std::string unit;
};

std::string Quote(std::string_view text) { return '"' + absl::Utf8SafeCHexEscape(std::string(text)) + '"'; }

std::optional<Quantity> ParseQuantity(std::string_view text) {
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  // 20 digits times the largest unit fit in 128 bits.
  if (number.empty() || number.size() > 20 || number.front() == '.' || number.back() == '.' ||
      std::ranges::count(number, '.') > 1) {
    return std::nullopt;
  }
  Quantity quantity{.unit = std::string(text.substr(number.size()))};
  if (quantity.unit.size() > 1 && quantity.unit.front() == ' ') quantity.unit.erase(0, 1);
  bool in_fraction = false;
  for (const char character : number) {
    if (character == '.') {
      in_fraction = true;
      continue;
    }
    quantity.numerator = quantity.numerator * 10 + (character - '0');
    if (in_fraction) quantity.denominator *= 10;
  }
  return quantity;
}

std::optional<uint64_t> GetSizeMultiplier(const std::string& unit) {
  const std::string upper = absl::AsciiStrToUpper(unit);
  if (upper.empty() || upper == "B") return 1;
  const size_t index = kSizePrefixes.find(upper.front());
  const std::string suffix = upper.substr(1);
  if (index == std::string_view::npos || !(suffix.empty() || suffix == "B" || suffix == "IB")) {
    return std::nullopt;
  }
  return uint64_t{1} << (10 * (index + 1));
}

// For "bit" in any case, and for "b" after an upper-case prefix. Prefixes without "i" are decimal, as for
// links.
std::optional<uint64_t> GetBitMultiplier(const std::string& unit) {
  const std::string upper = absl::AsciiStrToUpper(unit);
  const std::string prefix = upper.substr(0, upper.find('B'));
  const std::string suffix = upper.substr(prefix.size());
  if (suffix != "BIT" && suffix != "BITS" &&
      !(unit.ends_with('b') && suffix == "B" && absl::ascii_isupper(unit.front())))
    return std::nullopt;
  if (prefix.empty() || prefix.ends_with('I')) return GetSizeMultiplier(prefix + "B");
  const size_t index = kSizePrefixes.find(prefix);
  if (prefix.size() != 1 || index == std::string_view::npos) return std::nullopt;
  uint64_t multiplier = 1000;
  for (size_t power = 0; power < index; ++power) multiplier *= 1000;
  return multiplier;
}

std::optional<Duration> GetDurationUnit(std::string_view unit) {
  constexpr std::pair<std::string_view, Duration> kUnits[] = {
      {"ns", 1ns}, {"us", 1us}, {"ms", 1ms}, {"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}};
  for (const auto& [name, duration] : kUnits) {
    if (name == unit) return duration;
  }
  return std::nullopt;
}

absl::Status MakeParseError(std::string_view text, std::string_view reason) {
  return absl::InvalidArgumentError(fmt::format("{} {}", Quote(text), reason));
}

absl::StatusOr<uint64_t> ConvertToByteCount(std::string_view text, absl::uint128 bytes) {
  if (bytes > std::numeric_limits<int64_t>::max()) return MakeParseError(text, "is not below 8 EiB");
  return static_cast<uint64_t>(bytes);
}

}  // namespace

absl::StatusOr<uint64_t> ParseSize(std::string_view text) {
  const std::optional<Quantity> quantity = ParseQuantity(text);
  const std::optional<uint64_t> multiplier = quantity ? GetSizeMultiplier(quantity->unit) : std::nullopt;
  if (!multiplier) return MakeParseError(text, "is not a size; use a value such as 4096, 64K or 50GiB");
  const absl::uint128 scaled = quantity->numerator * *multiplier;
  if (scaled % quantity->denominator != 0) {
    return MakeParseError(text, "is not a whole number of bytes; use a smaller unit");
  }
  return ConvertToByteCount(text, scaled / quantity->denominator);
}

absl::StatusOr<uint64_t> ParseRate(std::string_view text) {
  std::string_view size_text = text;
  if (text.ends_with("/s") || text.ends_with("ps")) size_text.remove_suffix(2);
  const std::optional<Quantity> quantity = ParseQuantity(size_text);
  if (!quantity) return MakeParseError(text, "is not a rate; use a value such as 100MiB/s or 10Gbit/s");
  const std::optional<uint64_t> bit_count = GetBitMultiplier(quantity->unit);
  if (!bit_count) {
    if (!quantity->unit.ends_with('b')) return ParseSize(size_text);
    return MakeParseError(text,
                          "may mean bits or bytes; use a unit such as MiB/s for bytes or Mbit/s for bits");
  }
  const absl::uint128 bytes = quantity->numerator * *bit_count / quantity->denominator / 8;
  if (bytes == 0 && quantity->numerator != 0) return MakeParseError(text, "is below 1 byte per second");
  return ConvertToByteCount(text, bytes);
}

absl::StatusOr<Duration> ParseDuration(std::string_view text) {
  const std::optional<Quantity> quantity = ParseQuantity(text);
  const std::optional<Duration> unit = quantity ? GetDurationUnit(quantity->unit) : std::nullopt;
  if (!unit) return MakeParseError(text, "is not a duration; use a unit, as in 300ms, 60s, 10m, 12h or 7d");
  const absl::uint128 nanoseconds = quantity->numerator * unit->count() / quantity->denominator;
  if (nanoseconds > kMaxDuration.count()) return MakeParseError(text, "is longer than 3650d");
  return Duration(static_cast<int64_t>(nanoseconds));
}

std::string FormatSize(uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  double value = static_cast<double>(bytes) / 1024;
  size_t prefix_index = 0;
  for (; value >= 1023.95; ++prefix_index) value /= 1024;
  std::string number = fmt::format("{:.1f}", value);
  if (number.ends_with(".0")) number.resize(number.size() - 2);
  return fmt::format("{} {}iB", number, kSizePrefixes[prefix_index]);
}

std::string FormatRate(uint64_t bytes_per_second) { return FormatSize(bytes_per_second) + "/s"; }

std::string FormatDuration(Duration duration) {
  if (duration < 0ns) return "-" + FormatDuration(-std::max(duration, -Duration::max()));
  if (duration == 0ns) return "0s";
  if (duration < 1us) return fmt::format("{}ns", duration.count());
  if (duration < 1ms) return fmt::format("{}us", duration / 1us);
  if (duration < 100ms) return fmt::format("{:.3g}ms", ToMilliseconds(duration));
  if (duration < 1s) return fmt::format("{}ms", duration / 1ms);
  if (duration < 1min) return fmt::format("{:.3g}s", ToSeconds(duration));
  if (duration < 1h) return fmt::format("{}m{:02}s", duration / 1min, duration % 1min / 1s);
  if (duration < 24h) return fmt::format("{}h{:02}m", duration / 1h, duration % 1h / 1min);
  return fmt::format("{}d{:02}h", duration / 24h, duration % 24h / 1h);
}

absl::Status ValidateName(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "{} name {} is invalid; use 1 to {} letters, digits, '.', '_' or '-', starting with a letter or digit",
      kind, Quote(name.substr(0, 4 * kMaxNameLength)), kMaxNameLength));
}

}  // namespace sidewinder
