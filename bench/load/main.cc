#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "absl/strings/str_split.h"
#include "base/units.h"
#include "bench/load/load_session.h"

namespace sidewinder {
namespace {

template <typename Value>
void AddUnitOption(CLI::App& app, const std::string& name, Value& value,
                   absl::StatusOr<Value> (*parse)(std::string_view), std::string (*format)(Value),
                   const std::string& description) {
  const auto assign = [name, &value, parse](const std::string& text) {
    const absl::StatusOr<Value> parsed = parse(text);
    if (!parsed.ok()) throw CLI::ValidationError(name, std::string(parsed.status().message()));
    value = *parsed;
  };
  app.add_option_function<std::string>(name, assign, description)->default_str(format(value));
}

void AddTrafficOptions(CLI::App& app, LoadConfig& config) {
  app.add_option("--rate", config.rate, "Requests per second over all volumes");
  app.add_flag("--closed-loop", config.is_closed_loop, "Keep --queue-depth requests in flight per volume");
  app.add_option("--queue-depth", config.queue_depth, "Requests in flight per volume; 16 in a closed loop");
  app.add_option("--connections", config.connection_count, "NBD connections to the busiest volume");
  app.add_option("--threads", config.thread_count, "Worker threads");
  app.add_option("--seed", config.seed, "Random seed");
  app.add_option("--write-fraction", config.write_fraction, "Fraction of requests that write");
  app.add_option("--zero-fraction", config.zero_fraction, "Fraction of writes that zero or trim");
  app.add_option("--hot-block-fraction", config.hot_block_fraction, "Fraction in a volume's hottest 256 KiB");
  app.add_option("--volume-skew", config.volume_skew, "Zipf exponent of the volumes' rates; 0 is uniform");
  app.add_option("--idle-volumes", config.idle_volume_count, "Number of volumes, at the end, left idle");
  app.add_option("--read-only-volumes", config.read_only_volume_count, "Number before those that only read");
  AddUnitOption(app, "--request-size", config.request_size, ParseSize, FormatSize,
                "Fixed request size; 0 selects the reference mix");
  AddUnitOption(app, "--alignment", config.alignment, ParseSize, FormatSize,
                "Alignment of random offsets; 0 is 4K for whole blocks, and otherwise 512");
  app.add_flag("--sequential", config.is_sequential, "Send each request at the end of the previous one");
  AddUnitOption(app, "--working-set", config.working_set_size, ParseSize, FormatSize,
                "Mean bytes per volume that requests touch");
  AddUnitOption(app, "--segment-size", config.segment_size, ParseSize, FormatSize,
                "Size of the working set's segments");
}

void AddRunOptions(CLI::App& app, LoadConfig& config, LoadSessionConfig& session) {
  const auto add_duration = [&](const std::string& name, Duration& value, const std::string& description) {
    AddUnitOption(app, name, value, ParseDuration, FormatDuration, description);
  };
  add_duration("--duration", session.duration, "Length of the run, unless --interactive");
  add_duration("--timeline-interval", session.timeline_interval, "Resolution of the JSON timeline");
  add_duration("--reconnect-interval", config.reconnect_interval, "Time between connection attempts");
  add_duration("--progress-timeout", config.progress_timeout, "Timeout for a read-back or the last replies");
  app.add_option("--state-file", config.state_file, "Expected contents, loaded if present and then saved");
  app.add_option("--history-file", config.history_file, "Write every request and reply as CSV");
  app.add_flag("--prefill", config.prefills_working_set, "First write the whole working set");
  app.add_flag("--read-back", session.reads_back, "Finally read and check every written range");
  app.add_flag("--json", session.prints_json, "Print the report and the timeline as JSON");
  app.add_flag("--interactive", session.is_interactive, "Take commands from standard input");
}

int RunMain(int argument_count, char** arguments) {
  CLI::App app("Sends load to volumes, overwriting their data, and checks every read.");
  app.option_defaults()->always_capture_default();
  LoadConfig config;
  LoadSessionConfig session;
  std::vector<std::string> targets;
  app.add_option("volumes", targets,
                 "NAME=NBD_URI or NAME=VHOST_USER_SOCKET, from the busiest to the least busy")
      ->required()
      ->check([](const std::string& text) {
        return text.find('=') < text.find(':')
                   ? ""
                   : "expected NAME=NBD_URI or NAME=VHOST_USER_SOCKET, got " + text;
      });
  std::string interface_name = "nbd";
  app.add_option("--interface", interface_name, "Protocol of the volumes")
      ->check(CLI::IsMember({"nbd", "vhost-user"}));
  AddTrafficOptions(app, config);
  AddRunOptions(app, config, session);
  CLI11_PARSE(app, argument_count, arguments);
  if (session.timeline_interval < 1ms) {
    return app.exit(CLI::ValidationError("--timeline-interval", "must be at least 1ms"));
  }

  // A vhost-user volume takes 19 descriptors at the default queue depth.
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  if (interface_name == "vhost-user") config.interface = LoadInterface::kVhostUser;
  if (config.is_closed_loop && app.count("--queue-depth") == 0) config.queue_depth = 16;
  for (const std::string& target : targets) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(target, absl::MaxSplits('=', 1));
    config.targets.push_back({parts.first, parts.second});
  }
  const auto generator = LoadGenerator::Start(std::move(config));
  if (!generator.ok()) {
    std::cerr << "error: " << generator.status().message() << '\n';
    return EXIT_FAILURE;
  }
  return RunLoadSession(**generator, session) ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace sidewinder

int main(int argc, char** argv) { return sidewinder::RunMain(argc, argv); }
