#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <type_traits>

#include "absl/container/flat_hash_set.h"

namespace sidewinder {

// A breadth-first search that remembers how it reached each state, so that it reports a shortest
// counterexample.
template <typename State>
class StateSearch {
  static_assert(std::has_unique_object_representations_v<State>, "states are compared by their bytes");

 public:
  virtual ~StateSearch() = default;

  // Returns the steps that lead to a violation, or an empty string.
  std::string FindViolation() {
    for (; !queue_.empty(); queue_.pop_front(), ++current_index_) {
      if (IsViolation(queue_.front())) return DescribeSteps();
      ExploreSteps(queue_.front());
    }
    return "";
  }

  size_t GetStateCount() const { return steps_.size(); }

 protected:
  static constexpr int kNoArgument = -1;

  virtual bool IsViolation(const State& state) const = 0;
  // Calls AddStep for each step that `state` enables.
  virtual void ExploreSteps(const State& state) = 0;
  // Of states with the same result, only the first is explored.
  virtual State GetCanonicalState(const State& state) const { return state; }

  void AddInitialState(const State& state, int argument) { AddState(state, {"start", argument, kNoParent}); }

  // Adds the state that `apply_step` makes of the current one. `name` and `argument` describe the step.
  template <typename Function>
  void AddStep(bool is_enabled, const char* name, int argument, Function apply_step) {
    if (!is_enabled) return;
    State next = queue_.front();
    apply_step(next);
    AddState(next, {name, argument, current_index_});
  }

 private:
  static constexpr uint32_t kNoParent = UINT32_MAX;

  struct Step {
    const char* name;
    int argument;
    uint32_t parent_index;
  };

  void AddState(const State& state, const Step& step) {
    const State canonical_state = GetCanonicalState(state);
    const std::string_view bytes(reinterpret_cast<const char*>(&canonical_state), sizeof(State));
    if (!fingerprints_.insert(std::hash<std::string_view>()(bytes)).second) return;
    queue_.push_back(state);
    steps_.push_back(step);
  }

  std::string DescribeSteps() const {
    std::string text;
    for (uint32_t index = current_index_; index != kNoParent; index = steps_[index].parent_index) {
      const Step& step = steps_[index];
      const std::string argument = step.argument == kNoArgument ? "" : " " + std::to_string(step.argument);
      text.insert(0, step.name + argument + "; ");
    }
    return text;
  }

  std::deque<State> queue_;
  std::deque<Step> steps_;  // The first step to each state, in the order of the queue.
  absl::flat_hash_set<uint64_t> fingerprints_;
  uint32_t current_index_ = 0;
};

}  // namespace sidewinder
