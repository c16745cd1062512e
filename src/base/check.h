#pragma once

namespace sidewinder {
[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);
}  // namespace sidewinder

// Aborts on a programmer error, in release builds too. Never use it on input or on operational errors.
#define SW_CHECK(condition)                    \
  (__builtin_expect(!!(condition), 1) ? void() \
                                      : ::sidewinder::AbortOnFailedCheck(#condition, __FILE__, __LINE__))
