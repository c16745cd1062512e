#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "tests/simulation/seeded/fault_generator.h"
#include "tests/simulation/seeded/run_seed.h"
#include "tests/simulation/world/trace.h"

namespace sidewinder {
namespace {

// Prepared in advance, because a signal handler cannot format.
thread_local std::string crash_message;

void ReportCrash(int signal_number) {
  std::ignore = write(STDOUT_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

class Summary {
 public:
  void AddResult(uint64_t seed, const SeedResult& result) {
    const std::lock_guard lock(mutex_);
    ++seed_count_;
    event_count_ += result.event_count;
    request_count_ += result.request_count;
    for (const auto& [name, hit_count] : result.branch_counts) {
      ++branches_[name].seed_count;
      branches_[name].hit_count += hit_count;
    }
    if (result.violation.empty()) return;
    ++failure_count_;
    fmt::print("FAILED seed={} {}\n", seed, result.violation);
    std::fflush(stdout);
  }

  void PrintCoverage() const {
    fmt::print("{:<48} {:>10} {:>12}\n", "branch", "seeds", "hits");
    for (const auto& [name, branch] : branches_)
      fmt::print("{:<48} {:>10} {:>12}\n", name, branch.seed_count, branch.hit_count);
  }

  void PrintTotals() const {
    fmt::print("{} of {} seeds failed; {} guest requests, {} events\n", failure_count(), seed_count_,
               request_count_, event_count_);
    if (failure_count() > 0)
      fmt::print(
          "Replay one with: sidewinder-simulate --seed SEED --trace, and the same --force and --snapshots\n");
  }

  uint64_t failure_count() const { return failure_count_; }

 private:
  struct BranchTotals {
    uint64_t seed_count = 0;
    uint64_t hit_count = 0;
  };

  std::mutex mutex_;
  uint64_t seed_count_ = 0;
  uint64_t event_count_ = 0;
  uint64_t request_count_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::map<std::string_view, BranchTotals> branches_;
};

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint64_t max_failure_count = 20;
  unsigned thread_count = 1;
  int trace_level = 0;
  bool prints_coverage = false;
  bool uses_snapshots = false;
  std::vector<std::string> forced_fault_kinds;
};

int RunSeeds(const Options& options) {
  ConfigureTrace(options.trace_level == 0   ? spdlog::level::off
                 : options.trace_level == 1 ? spdlog::level::info
                                            : spdlog::level::debug);
  for (const int signal_number : {SIGABRT, SIGSEGV, SIGFPE}) std::signal(signal_number, ReportCrash);
  Summary summary;
  std::atomic<uint64_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < options.thread_count) {
    threads.emplace_back([&] {
      for (uint64_t index; (index = next_index++) < options.seed_count &&
                           summary.failure_count() < options.max_failure_count;) {
        const uint64_t seed = options.first_seed + index;
        crash_message = fmt::format("FAILED seed={} crash: see the standard error\n", seed);
        summary.AddResult(seed, RunSeed(seed, options.forced_fault_kinds, options.uses_snapshots));
      }
    });
  }
  threads.clear();
  if (options.prints_coverage) summary.PrintCoverage();
  summary.PrintTotals();
  return summary.failure_count() == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace sidewinder

int main(int argc, char** argv) {
  sidewinder::Options options;
  CLI::App app("Runs a Sidewinder cluster in virtual time under random faults, and checks its promises.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of consecutive seeds");
  app.add_option("--threads", options.thread_count, "Seeds to run in parallel")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--force", options.forced_fault_kinds, "Fault kinds to enable in every seed")
      ->delimiter(',')
      ->check(CLI::IsMember(sidewinder::FaultGenerator::ListKindNames()));
  app.add_flag("--snapshots", options.uses_snapshots,
               "Also create, delete and revert to snapshots, and start some volumes as clones");
  app.add_flag("--trace", options.trace_level,
               "Print faults and membership changes; twice, also each guest request");
  app.add_flag("--coverage", options.prints_coverage, "Print how often each rare branch ran");
  CLI11_PARSE(app, argc, argv);
  return sidewinder::RunSeeds(options);
}
