#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace google::protobuf {
class Message;
}  // namespace google::protobuf

namespace sidewinder {

using Json = nlohmann::ordered_json;

// Unlike Protobuf's own mapping, this keeps 64-bit counts as numbers and prints enum names in lower case.
// Identifiers (fixed64), which exceed a double's precision, are 16 hexadecimal digits. Absent fields are
// null.
Json ConvertMessageToJson(const google::protobuf::Message& message);

// Replaces invalid UTF-8. A negative `indent` gives one line.
std::string SerializeJson(const Json& document, int indent = -1);

}  // namespace sidewinder
