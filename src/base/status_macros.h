#pragma once

#include <utility>

#include "absl/status/status.h"

// Returns the absl::Status `expression` from the enclosing function unless it is OK.
#define SW_RETURN_IF_ERROR(expression)                                            \
  do {                                                                            \
    if (absl::Status sw_status = (expression); !sw_status.ok()) return sw_status; \
  } while (false)

// Assigns the value of an absl::StatusOr to `target`, which may be a declaration, or returns its error.
// Expands to several statements.
#define SW_ASSIGN_OR_RETURN(target, ...) \
  SW_ASSIGN_OR_RETURN_WITH(SW_CONCATENATE(sw_result_, __LINE__), target, __VA_ARGS__)

#define SW_ASSIGN_OR_RETURN_WITH(result, target, ...) \
  auto result = (__VA_ARGS__);                        \
  if (!result.ok()) return result.status();           \
  target = *std::move(result)
#define SW_CONCATENATE(left, right) SW_CONCATENATE_EXPANDED(left, right)
#define SW_CONCATENATE_EXPANDED(left, right) left##right
