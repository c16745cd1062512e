#include "cli/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "base/units.h"
#include "service/call_outcome.h"

namespace sidewinder {
namespace {

constexpr Duration kEstimateWindow = 60s;
constexpr Duration kMaxEstimate = 365 * 24h;

// Rewrites one line on a terminal. Elsewhere, prints a line every few seconds.
class ProgressLine {
 public:
  ~ProgressLine() {
    if (is_terminal_) std::fputs("\r\033[K", stderr);
  }

  void ShowText(const std::string& text, MonotonicTime current_time) {
    if (is_terminal_) {
      fmt::print(stderr, "\r\033[K\033[?7l{}\033[?7h", text);  // Line wrapping is off for `text`.
    } else if (current_time >= next_print_time_) {
      fmt::print(stderr, "{}\n", text);
      next_print_time_ = current_time + 5s;
    }
  }

 private:
  const bool is_terminal_ = isatty(STDERR_FILENO);
  MonotonicTime next_print_time_ = std::chrono::steady_clock::now() + 1s;
};

}  // namespace

std::optional<Duration> CompletionEstimator::AddSample(MonotonicTime time, uint64_t remaining_amount) {
  if (!samples_.empty() && remaining_amount > samples_.front().second) samples_.clear();
  samples_.emplace_back(time, remaining_amount);
  while (time - samples_.front().first > kEstimateWindow) samples_.pop_front();
  const auto [start_time, start_amount] = samples_.front();
  if (start_amount <= remaining_amount) return std::nullopt;
  const auto estimate =
      (time - start_time) * (static_cast<double>(remaining_amount) / (start_amount - remaining_amount));
  if (estimate > kMaxEstimate) return std::nullopt;
  return std::chrono::duration_cast<Duration>(estimate);
}

Parameter MakeTimeoutOption() {
  return MakeOption("--timeout", ValueType::kDuration,
                    "Stop waiting after this long; the operation continues");
}

absl::Status WaitForCompletion(const Arguments& arguments,
                               absl::FunctionRef<absl::StatusOr<Progress>()> get_progress) {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  CompletionEstimator estimator;
  ProgressLine line;
  // Slow growth, since the last interval is added to the operation's duration.
  for (Duration interval = 10ms;; interval = std::min<Duration>(interval * 9 / 8, 500ms)) {
    const absl::StatusOr<Progress> progress = get_progress();
    const MonotonicTime current_time = std::chrono::steady_clock::now();
    std::string text(progress.status().message());
    if (progress.ok()) {
      if (progress->is_complete) return absl::OkStatus();
      text = progress->description;
      if (const auto estimate = estimator.AddSample(current_time, progress->remaining_amount)) {
        text += ", about " + FormatDuration(std::chrono::ceil<std::chrono::seconds>(*estimate));
      }
    } else if (!IsOutcomeUnknown(progress.status())) {
      return progress.status();
    }
    if (arguments.IsGiven("--timeout") && current_time - start_time >= arguments.GetDuration("--timeout")) {
      return absl::DeadlineExceededError(fmt::format("--timeout {} expired ({}); the operation continues",
                                                     arguments.GetText("--timeout"), text));
    }
    line.ShowText(text, current_time);
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace sidewinder
