#include "service/message_json.h"

#include <fmt/format.h>
#include <google/protobuf/message.h>

#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"

namespace sidewinder {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// `index` applies only to a repeated field.
Json ConvertValue(const Message& message, const FieldDescriptor* field, int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
#define SW_GET_VALUE(Type)                                                    \
  (field->is_repeated() ? reflection.GetRepeated##Type(message, field, index) \
                        : reflection.Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return SW_GET_VALUE(Int32);
    case FieldDescriptor::CPPTYPE_INT64:
      return SW_GET_VALUE(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return SW_GET_VALUE(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      if (field->type() == FieldDescriptor::TYPE_FIXED64) return fmt::format("{:016x}", SW_GET_VALUE(UInt64));
      return SW_GET_VALUE(UInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return SW_GET_VALUE(Double);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return SW_GET_VALUE(Float);
    case FieldDescriptor::CPPTYPE_BOOL:
      return SW_GET_VALUE(Bool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return absl::AsciiStrToLower(SW_GET_VALUE(Enum)->name());
    case FieldDescriptor::CPPTYPE_STRING:
      return SW_GET_VALUE(String);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return ConvertMessageToJson(SW_GET_VALUE(Message));
  }
#undef SW_GET_VALUE
  return nullptr;
}

Json ConvertField(const Message& message, const FieldDescriptor* field) {
  if (field->has_presence() && !message.GetReflection()->HasField(message, field)) return nullptr;
  if (!field->is_repeated()) return ConvertValue(message, field, 0);
  Json values = Json::array();
  for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
    values.push_back(ConvertValue(message, field, index));
  }
  return values;
}

}  // namespace

Json ConvertMessageToJson(const Message& message) {
  const google::protobuf::Descriptor& descriptor = *message.GetDescriptor();
  Json::object_t object;
  object.reserve(descriptor.field_count());  // Growth would copy the values, since the keys are constant.
  for (int index = 0; index < descriptor.field_count(); ++index) {
    object.emplace_back(descriptor.field(index)->name(), ConvertField(message, descriptor.field(index)));
  }
  return Json(std::move(object));
}

std::string SerializeJson(const Json& document, int indent) {
  return document.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

}  // namespace sidewinder
