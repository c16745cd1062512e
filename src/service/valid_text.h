#pragma once

#include <google/protobuf/descriptor.h>

#include <string>

// protobuf serializes a string that is not UTF-8, but then cannot parse the message.
namespace sidewinder {

// Replaces each byte that is not valid UTF-8 by a question mark.
std::string ReplaceInvalidUtf8(const std::string& text);

// Does so in every string field of the serialized `message`. Leaves any other damage as it is.
std::string RepairStringFields(const std::string& message, const google::protobuf::Descriptor& descriptor);

}  // namespace sidewinder
