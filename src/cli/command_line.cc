#include "cli/command_line.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/status_macros.h"
#include "version/version.h"

namespace sidewinder {
namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;

std::string GetTypeName(const Parameter& parameter) {
  if (!parameter.choices.empty()) return fmt::format("{}", fmt::join(parameter.choices, "|"));
  constexpr const char* kTypeNames[] = {"", "TEXT", "PATH", "N", "FRACTION", "SIZE", "RATE", "DURATION"};
  return kTypeNames[static_cast<size_t>(parameter.type)];
}

void DefineCommand(const Command& command, CLI::App& parser) {
  for (const Parameter& parameter : command.parameters) {
    if (parameter.type == ValueType::kFlag) {
      parser.add_flag(parameter.name)->description(parameter.help)->disable_flag_override();
      continue;
    }
    // CLI11 would report a missing option before the misspelled one, so ReadArguments checks `is_required`.
    CLI::Option* option =
        parser.add_option(parameter.name)
            ->description(parameter.help)
            ->type_name(GetTypeName(parameter) +
                        (parameter.is_required && parameter.alternatives.empty() ? " REQUIRED" : ""))
            ->default_str(parameter.default_value);
    if (parameter.is_repeated) option->expected(1, -1)->allow_extra_args(!parameter.IsOption());
  }
  parser.require_subcommand(0, 1);
  for (const Command& subcommand : command.subcommands) {
    DefineCommand(subcommand, *parser.add_subcommand(subcommand.name, subcommand.help));
  }
}

absl::Status ReadArguments(const Command& command, const CLI::App& parser, Arguments& arguments) {
  for (const Parameter& parameter : command.parameters) {
    const std::vector<std::string>& values = parser.get_option(parameter.name)->results();
    const auto is_given = [&](const std::string& name) { return parser.count(name) > 0; };
    if (parameter.is_required && values.empty() && std::ranges::none_of(parameter.alternatives, is_given)) {
      return absl::InvalidArgumentError(parameter.name + " is required");
    }
    SW_RETURN_IF_ERROR(arguments.AddValues(parameter, values));
  }
  return absl::OkStatus();
}

// Returns the innermost command on the command line, and reads the arguments along the path to it.
absl::StatusOr<const Command*> SelectCommand(const Command& command, const CLI::App& parser,
                                             Arguments& arguments) {
  SW_RETURN_IF_ERROR(ReadArguments(command, parser, arguments));
  std::vector<std::string> names;
  for (const Command& subcommand : command.subcommands) {
    if (parser.got_subcommand(subcommand.name)) {
      return SelectCommand(subcommand, *parser.get_subcommand(subcommand.name), arguments);
    }
    names.push_back(subcommand.name);
  }
  if (command.run) return &command;
  return absl::InvalidArgumentError(fmt::format("a command is required: {}", fmt::join(names, ", ")));
}

int ReportUsageError(const CLI::App& root, const std::string& message) {
  std::string path = root.get_name();
  for (const CLI::App* parser = &root; !parser->get_subcommands().empty();) {
    parser = parser->get_subcommands().front();
    path += " " + parser->get_name();
  }
  fmt::print(stderr, "error: {}\nRun `{} --help` for usage.\n", message, path);
  return kUsageExitStatus;
}

absl::Status RunCommand(const Command& command, const Arguments& arguments) {
  try {
    SW_RETURN_IF_ERROR(command.run(arguments));
  } catch (const std::system_error& error) {  // From std::filesystem, or from a failed write to stdout.
    return absl::UnknownError(error.what());
  }
  return std::fflush(stdout) == 0 ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot write to stdout");
}

}  // namespace

int RunCommandLine(const Command& root, int argument_count, const char* const* argument_values) {
  CLI::App parser(root.help, root.name);
  parser.fallthrough();
  parser.set_version_flag("--version", root.name + " " + GetProgramVersion());
  parser.footer("Every command accepts --cluster DIR, --config FILE, --json and --no-color.");
  DefineCommand(root, parser);
  try {
    parser.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return error.get_exit_code() == 0 ? parser.exit(error) : ReportUsageError(parser, error.what());
  }
  Arguments arguments;
  const absl::StatusOr<const Command*> command = SelectCommand(root, parser, arguments);
  if (!command.ok()) return ReportUsageError(parser, std::string(command.status().message()));
  const absl::Status status = RunCommand(**command, arguments);
  if (status.ok()) return 0;
  std::fflush(stdout);
  fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return kFailureExitStatus;
}

}  // namespace sidewinder
