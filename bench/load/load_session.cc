#include "bench/load/load_session.h"

#include <poll.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "bench/load/report_format.h"

namespace sidewinder {
namespace {

void PrintJsonLine(const nlohmann::json& json) {
  std::cout << json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << std::endl;
}

// Checks for input even after `deadline`, so that slow timeline samples cannot starve the commands.
bool WaitForInput(MonotonicTime deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - MonotonicTime::clock::now());
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  return poll(&input, 1, std::max(timeout, 0ms).count()) > 0;
}

class LoadSession {
 public:
  LoadSession(LoadGenerator& generator, const LoadSessionConfig& config)
      : generator_(generator), config_(config), start_time_(generator.GetReport().start_time) {}

  void RunForDuration() {
    const MonotonicTime end_time = start_time_ + config_.duration;
    while (MonotonicTime::clock::now() < end_time) {
      std::this_thread::sleep_until(std::min(next_sample_time_, end_time));
      SampleTimeline();
    }
  }

  void RunCommands() {
    setvbuf(stdin, nullptr, _IONBF, 0);  // poll() cannot see a command in a stdio buffer.
    for (std::string line;;) {
      while (!WaitForInput(next_sample_time_)) SampleTimeline();
      if (!std::getline(std::cin, line) || line == "stop") return;
      if (line == "status") {
        PrintJsonLine(ConvertReportToJson(generator_.GetReport()));
      } else if (const absl::Status status = ExecuteCommand(line); status.ok()) {
        PrintJsonLine(nlohmann::json::object());
      } else {
        PrintJsonLine({{"error", std::string(status.message())}});
      }
    }
  }

  bool StopAndReport() {
    generator_.SetRate(0);
    const LoadReport report_at_end_of_load = generator_.GetReport();
    absl::Status status = config_.reads_back ? generator_.ReadBack() : absl::OkStatus();
    status.Update(generator_.Stop());
    SampleTimeline();
    LoadReport report = generator_.GetReport();
    report.elapsed_time = report_at_end_of_load.elapsed_time;
    report.cpu_time = report_at_end_of_load.cpu_time;
    if (!status.ok()) report.counters.Merge({.error_count = 1, .failures = {std::string(status.message())}});
    if (config_.prints_json || config_.is_interactive) {
      nlohmann::json json = ConvertReportToJson(report);
      json["timeline"] = std::move(timeline_);
      PrintJsonLine(json);
    } else {
      std::cout << FormatReportAsText(report);
    }
    return report.IsCorrect();
  }

 private:
  absl::Status ExecuteCommand(const std::string& line) {
    const std::vector<std::string> words = absl::StrSplit(line, absl::MaxSplits(' ', 2));
    const auto is_command = [&](std::string_view name, size_t argument_count) {
      return words[0] == name && words.size() == 1 + argument_count;
    };
    if (is_command("read-back", 0)) return generator_.ReadBack();
    if (is_command("expect-takeover", 1)) return generator_.ExpectTakeover(words[1]);
    if (is_command("redirect", 2)) return generator_.RedirectVolume(words[1], words[2]);
    if (is_command("discard-backlog", 0)) {
      generator_.DiscardBacklog();
      return absl::OkStatus();
    }
    if (is_command("phase", 1)) {
      generator_.StartPhase(words[1]);
      return absl::OkStatus();
    }
    if (double rate = 0; is_command("rate", 1) && absl::SimpleAtod(words[1], &rate)) {
      absl::Status status = ValidateLoadRate(rate);
      if (status.ok()) generator_.SetRate(rate);
      return status;
    }
    return absl::InvalidArgumentError("unknown command or wrong arguments: " + line);
  }

  void SampleTimeline() {
    const MonotonicTime now = MonotonicTime::clock::now();
    timeline_.push_back(ConvertLatenciesToJson(generator_.TakeIntervalLatencies()));
    timeline_.back()["end_seconds"] = ToSeconds(now - start_time_);
    next_sample_time_ = now + config_.timeline_interval;
  }

  LoadGenerator& generator_;
  const LoadSessionConfig& config_;
  const MonotonicTime start_time_;
  MonotonicTime next_sample_time_ = start_time_ + config_.timeline_interval;
  nlohmann::json timeline_;
};

}  // namespace

bool RunLoadSession(LoadGenerator& generator, const LoadSessionConfig& config) {
  LoadSession session(generator, config);
  if (config.is_interactive) {
    session.RunCommands();
  } else {
    session.RunForDuration();
  }
  return session.StopAndReport();
}

}  // namespace sidewinder
