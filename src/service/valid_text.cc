#include "service/valid_text.h"

#include <google/protobuf/unknown_field_set.h>

namespace sidewinder {

std::string ReplaceInvalidUtf8(const std::string& text) {
  std::string result = text;
  google::protobuf::internal::UTF8CoerceToStructurallyValid(text, result.data(), '?');
  return result;
}

std::string RepairStringFields(const std::string& message, const google::protobuf::Descriptor& descriptor) {
  using google::protobuf::FieldDescriptor;
  google::protobuf::UnknownFieldSet fields;
  if (!fields.ParseFromString(message)) return message;
  for (int index = 0; index < fields.field_count(); ++index) {
    google::protobuf::UnknownField& field = *fields.mutable_field(index);
    const FieldDescriptor* declaration = descriptor.FindFieldByNumber(field.number());
    if (declaration == nullptr || field.type() != google::protobuf::UnknownField::TYPE_LENGTH_DELIMITED)
      continue;
    std::string& value = *field.mutable_length_delimited();
    if (declaration->type() == FieldDescriptor::TYPE_STRING) value = ReplaceInvalidUtf8(value);
    if (declaration->type() == FieldDescriptor::TYPE_MESSAGE)
      value = RepairStringFields(value, *declaration->message_type());
  }
  std::string repaired;
  fields.SerializeToString(&repaired);
  return repaired;
}

}  // namespace sidewinder
