#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/time.h"

// Text forms of sizes, rates, durations and names. Errors are InvalidArgument and quote the text; the caller
// adds the name of the option or key.
namespace sidewinder {

inline constexpr size_t kMaxNameLength = 63;

// Binary units: "4096", "64K", "1.5T", "50GiB". The result is a whole number of bytes below 2^63.
absl::StatusOr<uint64_t> ParseSize(std::string_view text);
// Returns bytes per second, from a size ("100M", "100MiB/s") or from bits ("10Gbit/s", "10Gb/s", "10Gbps").
// Refuses units such as "gb/s", which may mean either.
absl::StatusOr<uint64_t> ParseRate(std::string_view text);
// Requires a unit (ns, us, ms, s, m, h or d): "300ms", "1.5s". At most 10 years.
absl::StatusOr<Duration> ParseDuration(std::string_view text);

// Rounded for display: "1.5 GiB", "100 MiB/s", "300ms", "1.7s", "2m05s".
std::string FormatSize(uint64_t bytes);
std::string FormatRate(uint64_t bytes_per_second);
std::string FormatDuration(Duration duration);

// Accepts 1 to kMaxNameLength letters, digits, '.', '_' and '-' that start with a letter or digit, so a valid
// name is safe in a path, a URI and an etcd key. `kind` starts the error message, as in "volume".
absl::Status ValidateName(std::string_view kind, std::string_view name);

}  // namespace sidewinder
