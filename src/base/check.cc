#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace sidewinder {

void AbortOnFailedCheck(const char* condition, const char* file, int line, std::string_view detail) {
  std::fprintf(stderr, "%s:%d: check failed: %s %.*s\n", file, line, condition,
               static_cast<int>(detail.size()), detail.data());
  std::abort();
}

}  // namespace sidewinder
