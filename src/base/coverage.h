#pragma once

namespace sidewinder {

// Set by the simulator to count how often each rare branch runs. Null in the product.
inline thread_local void (*rare_branch_hook)(const char* name) = nullptr;

// `name` is a string literal of the form "component.branch".
inline void CountRareBranch(const char* name) {
  if (rare_branch_hook != nullptr) rare_branch_hook(name);
}

}  // namespace sidewinder
