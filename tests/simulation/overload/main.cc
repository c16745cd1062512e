// Runs a matrix of overload cases in virtual time, and prints one line for each.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "tests/simulation/overload/burst_case.h"
#include "tests/simulation/overload/saturation_cases.h"
#include "tests/simulation/world/trace.h"

namespace sidewinder {
namespace {

struct Matrix {
  OverloadCase base;
  std::vector<std::string> bottlenecks{kBottleneckNames.begin(), kBottleneckNames.end()};
  std::vector<int> percents{100, 85, 50, 10};
  std::vector<size_t> depths{16, 128, 1024};
  std::vector<double> load_factors{0.5, 2, 10};
  std::vector<double> write_fractions{1, 0.65, 0};
};

void AddLoads(const Matrix& matrix, OverloadCase entry, std::vector<OverloadCase>& cases) {
  for (const size_t depth : matrix.depths) {
    entry.depth = depth;
    if (depth > 0) cases.push_back(entry);
  }
  for (const double load_factor : matrix.load_factors) {
    entry.load_factor = load_factor;
    if (load_factor > 0) cases.push_back(entry);
  }
}

std::vector<OverloadCase> ListCases(const Matrix& matrix) {
  std::vector<OverloadCase> cases;
  OverloadCase entry = matrix.base;
  for (const std::string& name : matrix.bottlenecks) {
    entry.bottleneck =
        static_cast<Bottleneck>(std::ranges::find(kBottleneckNames, name) - kBottleneckNames.begin());
    for (const int percent : name.starts_with("host") ? std::vector{100} : matrix.percents) {
      entry.capacity_percent = percent;
      for (const double write_fraction : matrix.write_fractions) {
        entry.write_fraction = write_fraction;
        AddLoads(matrix, entry, cases);
      }
    }
  }
  return cases;
}

struct SaturationRun {
  std::string case_name;
  uint64_t seed;
};

// The name "all" stands for every case.
std::vector<SaturationRun> ListSaturationRuns(const std::vector<std::string>& case_names, uint64_t first_seed,
                                              int seed_count) {
  std::vector<SaturationRun> runs;
  for (const auto& [name, run_case] : GetSaturationCases()) {
    if (std::ranges::count(case_names, name) + std::ranges::count(case_names, "all") == 0) continue;
    for (int index = 0; index < seed_count; ++index) runs.push_back({name, first_seed + index});
  }
  return runs;
}

OverloadResult RunSaturationCase(const SaturationRun& run) {
  OverloadResult result = GetSaturationCases().at(run.case_name)(run.seed);
  result.description.insert(0, fmt::format("{} seed={} ", run.case_name, run.seed));
  return result;
}

template <typename Case>
int RunCases(const std::vector<Case>& cases, OverloadResult (*run_case)(const Case&), int thread_count) {
  ConfigureTrace(spdlog::level::off);
  std::vector<OverloadResult> results(cases.size());
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < cases.size(); index = next_index++)
        results[index] = run_case(cases[index]);
    });
  }
  threads.clear();
  size_t failed_count = 0;
  for (const auto& [missed_targets, description] : results) {
    fmt::print("{}{}{}\n", description,
               missed_targets.empty() ? "" : " MISSED: ", fmt::join(missed_targets, ", "));
    failed_count += !missed_targets.empty();
  }
  fmt::print("{} of {} cases missed a target\n", failed_count, cases.size());
  return failed_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace sidewinder

int main(int argc, char** argv) {
  sidewinder::Matrix matrix;
  int thread_count = 1;
  bool is_burst = false;
  std::vector<std::string> saturation_names;
  int seed_count = 1;
  CLI::App app("Checks the overload targets in virtual time.");
  app.option_defaults()->delimiter(',');
  app.add_option("--bottlenecks", matrix.bottlenecks)->check(CLI::IsMember(matrix.bottlenecks));
  app.add_option("--percents", matrix.percents, "Capacities of server1")->check(CLI::Range(1, 100));
  app.add_option("--depths", matrix.depths, "Closed loops; 0 for none");
  app.add_option("--load-factors", matrix.load_factors, "Open loops; 0 for none");
  app.add_option("--write-fractions", matrix.write_fractions)->check(CLI::Range(0.0, 1.0));
  app.add_option("--busy-volumes", matrix.base.busy_volume_count)->check(CLI::PositiveNumber);
  app.add_option("--disks", matrix.base.disk_count, "Per server")->check(CLI::PositiveNumber);
  app.add_option("--freeze", matrix.base.frozen_server_index, "Server index")->check(CLI::Range(0, 1));
  app.add_flag("--slow-down", matrix.base.starts_unlimited, "Apply the limits under load");
  app.add_option_function<int>("--seconds",
                               [&](int count) { matrix.base.duration = std::chrono::seconds(count); })
      ->check(CLI::Range(4, 3600));
  app.add_option_function<unsigned>("--burst-allowance-ms", [&](unsigned count) {
    matrix.base.burst_allowance = std::chrono::milliseconds(count);
  });
  app.add_flag("--burst", is_burst, "Run the grid of slow disks without a throughput limit instead");
  CLI::Option* saturation_option =
      app.add_option("--saturation", saturation_names, "Run these cases of nearly full hardware instead")
          ->check(CLI::IsMember(sidewinder::GetSaturationCases()) | CLI::IsMember({"all"}));
  app.add_option("--seed-count", seed_count)->check(CLI::PositiveNumber)->needs(saturation_option);
  app.add_option("--seed", matrix.base.seed);
  app.add_option("--threads", thread_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  if (!saturation_names.empty())
    return sidewinder::RunCases(
        sidewinder::ListSaturationRuns(saturation_names, matrix.base.seed, seed_count),
        sidewinder::RunSaturationCase, thread_count);
  if (is_burst)
    return sidewinder::RunCases(sidewinder::ListBurstCases(matrix.base.seed), sidewinder::RunBurstCase,
                                thread_count);
  return sidewinder::RunCases(sidewinder::ListCases(matrix), sidewinder::RunOverloadCase, thread_count);
}
