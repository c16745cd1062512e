#include "cli/output.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <set>

#include "absl/strings/ascii.h"

namespace sidewinder {
namespace {

constexpr std::string_view kRed = "\033[31m";
constexpr std::string_view kGreen = "\033[32m";
constexpr std::string_view kYellow = "\033[33m";
constexpr std::string_view kDefaultColor = "\033[39m";

size_t GetDisplayWidth(const std::string& cell) {
  const size_t escape_length = std::ranges::count(cell, '\033') * kDefaultColor.size();
  return cell.size() - std::min(cell.size(), escape_length);
}

}  // namespace

std::string FormatTable(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], GetDisplayWidth(row[column]));
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    if (&row != &rows.front()) text += '\n';
    for (size_t column = 0; column < row.size(); ++column) {
      text += row[column];
      text.append(widths[column] - GetDisplayWidth(row[column]) + 2, ' ');
    }
    text.erase(text.find_last_not_of(' ') + 1);
  }
  return text;
}

std::string FormatState(const Arguments& arguments, const std::string& name) {
  static const bool is_color_supported = isatty(STDOUT_FILENO) && std::getenv("NO_COLOR") == nullptr;
  std::string state = absl::AsciiStrToLower(name);
  if (!is_color_supported || arguments.IsGiven("--no-color")) return state;
  static const std::set<std::string> normal_states = {"ok", "healthy", "in_sync", "up", "running"};
  static const std::set<std::string> critical_states = {"critical", "stalled", "down", "failed", "stopped"};
  std::string_view color = kYellow;
  if (normal_states.contains(state)) color = kGreen;
  if (critical_states.contains(state)) color = kRed;
  return fmt::format("{}{}{}", color, state, kDefaultColor);
}

std::string FormatOptionalText(const std::string& text) { return text.empty() ? "-" : text; }

std::string FormatUnixTime(Duration time_since_epoch) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time_since_epoch / 1s), time_since_epoch % 1s / 1ms);
}

absl::Status PrintJson(const Json& document) {
  return PrintLine(SerializeJson(document, isatty(STDOUT_FILENO) ? 2 : -1));
}

absl::Status PrintLine(const std::string& text) {
  fmt::print("{}\n", text);
  return absl::OkStatus();
}

absl::Status PrintMessage(const Arguments& arguments, const google::protobuf::Message& message,
                          const std::string& text) {
  return arguments.IsGiven("--json") ? PrintJson(ConvertMessageToJson(message)) : PrintLine(text);
}

absl::Status PrintConfirmation(const Arguments& arguments, const std::string& text) {
  return PrintLine(arguments.IsGiven("--json") ? "{}" : text);
}

absl::Status PrintFieldJson(const google::protobuf::Message& message, const std::string& field_name) {
  return PrintJson(ConvertMessageToJson(message).at(field_name));
}

}  // namespace sidewinder
