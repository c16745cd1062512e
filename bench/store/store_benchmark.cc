#include "bench/store/store_benchmark.h"

#include <CLI/CLI.hpp>
#include <iostream>

#include "base/units.h"

namespace sidewinder {
namespace {

void AddSizeOption(CLI::App& app, const std::string& name, uint64_t& size, uint64_t minimum, uint64_t maximum,
                   const std::string& description) {
  app.add_option(name, size, description)
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(minimum, maximum));
}

void AddDurationOption(CLI::App& app, const std::string& name, Duration& duration,
                       const std::string& description) {
  auto assign = [&duration](const std::string& text) { duration = GetValueOrThrow(ParseDuration(text)); };
  app.add_option_function<std::string>(name, assign, description)->default_str(FormatDuration(duration));
}

void AddOptions(CLI::App& app, StoreBenchmarkConfig& config, const LayoutFactories& layouts) {
  app.add_option("--directory", config.directory, "Holds the file store-benchmark.disk")
      ->required()
      ->check(CLI::ExistingDirectory);
  AddSizeOption(app, "--disk-size", config.disk_size, kGiB, 15 * kTiB, "Size of that file, if it is new");
  app.add_option("--volumes", config.volume_count, "Number of volumes")->check(CLI::Range(1, 1000));
  AddSizeOption(app, "--volume-size", config.volume_size, 2 * kMiB, kMaxVolumeSize, "Size of each volume");
  app.add_option("--layout", config.layout, "Layout under load")->check(CLI::IsMember(layouts));
  LoadConfig& load = config.load;
  app.add_option("--rate", load.rate, "Requests per second; 0 selects a closed loop")
      ->check(CLI::Range(0., 1e7));
  app.add_option("--queue-depth", load.queue_depth, "Limit on requests in flight")
      ->check(CLI::PositiveNumber);
  app.add_option("--write-fraction", load.write_fraction, "Fraction of requests that write")
      ->check(CLI::Range(0., 1.));
  app.add_option("--hot-block-fraction", load.hot_block_fraction, "Fraction in a volume's hottest 256 KiB")
      ->check(CLI::Range(0., 1.));
  AddSizeOption(app, "--request-size", load.request_size, 0, kMiB, "0 selects the reference mix");
  AddSizeOption(app, "--working-set", load.working_set_size, 0, kMaxVolumeSize,
                "Mean bytes touched per volume");
  AddSizeOption(app, "--misalignment", config.misalignment, 0, kBlockSize - kSectorSize,
                "Added to each offset");
  app.add_flag("--sequential", config.is_sequential, "Use consecutive offsets");
  app.add_option("--snapshots", config.snapshot_count, "Snapshots of each volume, each followed by a warmup");
  app.add_flag("--prefill", config.prefills_volumes, "First write every volume in full");
  app.add_flag("--burst", config.has_burst_latency,
               "Add disk latency: median 20 ms, p99 300 ms, maximum 900 ms");
  AddDurationOption(app, "--warmup", config.warmup_duration, "Load before the measurement");
  AddDurationOption(app, "--duration", config.duration, "Length of the measurement");
}

std::map<ReplicaId, uint64_t> ParseReplicaSizes(const std::vector<std::string>& replicas) {
  std::map<ReplicaId, uint64_t> sizes;
  for (const std::string& text : replicas)
    sizes[std::strtoull(text.c_str(), nullptr, 16)] =
        GetValueOrThrow(ParseSize(text.substr(text.find('=') + 1)));
  return sizes;
}

}  // namespace

int RunStoreBenchmark(int argument_count, char** arguments, const LayoutFactories& layouts) try {
  CLI::App app("Measures one disk's store, without a network.");
  app.option_defaults()->always_capture_default();
  StoreBenchmarkConfig config;
  AddOptions(app, config, layouts);
  app.require_subcommand(1)->fallthrough();
  app.add_subcommand("load", "Throughput, latency, write amplification and recovery time of a layout");
  app.add_subcommand("scale", "Mount time, memory and discard time with fully allocated volumes");
  app.add_subcommand("intent", "Size of the write intent after --duration at --rate, by granularity");
  std::string disk_name;
  std::vector<std::string> replicas;
  CLI::App& allocate = *app.add_subcommand("allocate", "Prepares a disk for bench/server_restart.py");
  allocate.add_option("--disk", disk_name, "A stopped server's disk file in --directory")->required();
  allocate.add_option("--replica", replicas, "HEXADECIMAL_ID=BYTES of each replica on the disk");
  bool fills_checksum_log = false;
  allocate.add_flag("--full-log", fills_checksum_log, "Also fill the checksum log");
  CLI11_PARSE(app, argument_count, arguments);
  if ((config.load.request_size | config.misalignment) % kSectorSize != 0 || config.volume_size % kMiB != 0) {
    throw std::runtime_error(
        "--request-size and --misalignment must be multiples of 512, and --volume-size a multiple of 1 MiB");
  }
  for (size_t index = 0; index < config.volume_count; ++index)
    config.load.targets.push_back({std::to_string(index)});
  if (app.got_subcommand("load")) RunLoadBenchmark(config, layouts.at(config.layout));
  if (app.got_subcommand("scale")) RunScaleBenchmark(config);
  if (app.got_subcommand("intent")) RunIntentBenchmark(config);
  if (allocate.parsed())
    AllocateReplicasFully(config.directory / disk_name, ParseReplicaSizes(replicas), fills_checksum_log);
  return 0;
} catch (const std::runtime_error& error) {
  std::cerr << "error: " << error.what() << "\n";
  return 1;
}

}  // namespace sidewinder
