#pragma once

#include <string_view>

namespace sidewinder {
[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line,
                                     std::string_view detail = "");
}  // namespace sidewinder

// Aborts on a programmer error, in release builds too. Never use it on input or on operational errors.
#define SW_CHECK(condition)                    \
  (__builtin_expect(!!(condition), 1) ? void() \
                                      : ::sidewinder::AbortOnFailedCheck(#condition, __FILE__, __LINE__))

// As SW_CHECK, and prints the string `detail`, which is evaluated only on a failure.
#define SW_CHECK_THAT(condition, detail) \
  (__builtin_expect(!!(condition), 1)    \
       ? void()                          \
       : ::sidewinder::AbortOnFailedCheck(#condition, __FILE__, __LINE__, detail))
