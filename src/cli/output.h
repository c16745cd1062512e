#pragma once

#include <string>
#include <vector>

#include "cli/command.h"
#include "service/message_json.h"

namespace sidewinder {

using TableRow = std::vector<std::string>;

// Aligns the columns. Cells may contain the output of FormatState.
std::string FormatTable(const std::vector<TableRow>& rows);

// Returns an enum value's name in lower case, colored by its severity if stdout is a terminal.
std::string FormatState(const Arguments& arguments, const std::string& name);

// Returns "-" for empty text.
std::string FormatOptionalText(const std::string& text);

// RFC 3339 in UTC, with milliseconds.
std::string FormatUnixTime(Duration time_since_epoch);

// All return OK, so that a command can end with them.
absl::Status PrintJson(const Json& document);
absl::Status PrintLine(const std::string& text);
// Prints `message` with --json, and otherwise `text`.
absl::Status PrintMessage(const Arguments& arguments, const google::protobuf::Message& message,
                          const std::string& text);
// For a command without a result: prints an empty object with --json, and otherwise `text`.
absl::Status PrintConfirmation(const Arguments& arguments, const std::string& text);
// Prints the value of one field of `message` as the JSON document.
absl::Status PrintFieldJson(const google::protobuf::Message& message, const std::string& field_name);

}  // namespace sidewinder
