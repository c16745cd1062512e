#include "tests/simulation/overload/work_counts.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace sidewinder {
namespace {

constexpr double kMaxWorkRatio = 1.1;
constexpr double kWorkMargin = 0.02;
constexpr double kMinGoodputRatio = 0.9;

// Reports the first step whose value, compared with an earlier step's, satisfies `is_violation`.
void CompareSteps(const std::vector<StepResult>& steps, std::string_view value_name,
                  const std::function<double(const StepResult&)>& get_value,
                  bool (*is_violation)(double earlier_value, double value),
                  std::vector<std::string>& messages) {
  for (auto step = steps.begin(); step != steps.end(); ++step) {
    const auto earlier_step = std::ranges::find_if(
        steps.begin(), step, [&](double value) { return is_violation(value, get_value(*step)); }, get_value);
    if (earlier_step == step) continue;
    return messages.push_back(fmt::format("{} {:.2f} at {} to {:.2f} at {}", value_name,
                                          get_value(*earlier_step), earlier_step->name, get_value(*step),
                                          step->name));
  }
}

}  // namespace

std::string DescribeStep(const StepResult& step) {
  std::string description = fmt::format("{:12} goodput={:.0f}", step.name, step.goodput);
  for (size_t index = 0; index < kWorkKindNames.size(); ++index)
    description += fmt::format(" {}={:.2f}", kWorkKindNames[index], step.work_per_request[index]);
  return description;
}

std::vector<std::string> FindWorkAmplification(const std::vector<StepResult>& steps) {
  std::vector<std::string> messages;
  for (size_t index = 0; index < kWorkKindNames.size(); ++index) {
    CompareSteps(
        steps, fmt::format("{} rises from", kWorkKindNames[index]),
        [index](const StepResult& step) { return step.work_per_request[index]; },
        [](double earlier_work, double work) { return work > kMaxWorkRatio * earlier_work + kWorkMargin; },
        messages);
  }
  CompareSteps(
      steps, "goodput falls from", &StepResult::goodput,
      [](double earlier_goodput, double goodput) { return goodput < kMinGoodputRatio * earlier_goodput; },
      messages);
  return messages;
}

}  // namespace sidewinder
