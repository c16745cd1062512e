#include "cli/command.h"

#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/status_macros.h"
#include "base/units.h"

namespace sidewinder {
namespace {

absl::Status ValidateType(const Parameter& parameter, const std::string& value) {
  const auto require = [&](bool condition, const std::string& expectation) {
    return condition ? absl::OkStatus()
                     : absl::InvalidArgumentError(fmt::format("\"{}\" is not {}", value, expectation));
  };
  switch (parameter.type) {
    case ValueType::kFlag:
      return absl::OkStatus();
    case ValueType::kText:
      if (!google::protobuf::internal::IsStructurallyValidUTF8(value)) {
        return absl::InvalidArgumentError("the value is not valid UTF-8");
      }
      [[fallthrough]];
    case ValueType::kPath:
      if (value.empty()) return absl::InvalidArgumentError("the value must not be empty");
      return require(parameter.choices.empty() || std::ranges::count(parameter.choices, value) > 0,
                     fmt::format("one of {}", fmt::join(parameter.choices, ", ")));
    case ValueType::kInteger: {
      uint32_t number = 0;
      return require(
          absl::SimpleAtoi(value, &number) && number >= parameter.minimum && number <= parameter.maximum,
          fmt::format("an integer from {} to {}", parameter.minimum, parameter.maximum));
    }
    case ValueType::kFraction: {
      double number = 0;
      return require(absl::SimpleAtod(value, &number) && number > 0 && number <= 1,
                     "a number above 0 and at most 1");
    }
    case ValueType::kSize:
    case ValueType::kRate: {
      SW_ASSIGN_OR_RETURN(const uint64_t bytes,
                          parameter.type == ValueType::kSize ? ParseSize(value) : ParseRate(value));
      return require(bytes >= parameter.minimum, "above 0");
    }
    case ValueType::kDuration: {
      SW_ASSIGN_OR_RETURN(const Duration duration, ParseDuration(value));
      return require(parameter.minimum == 0 || duration >= 1us, "at least 1us");
    }
  }
  return absl::OkStatus();
}

}  // namespace

Parameter& Parameter::SetRequired() {
  is_required = true;
  return *this;
}

Parameter& Parameter::SetRequiredUnless(std::vector<std::string> options) {
  alternatives = std::move(options);
  return SetRequired();
}

Parameter& Parameter::SetRepeated() {
  is_repeated = true;
  return *this;
}

Parameter& Parameter::SetDefault(std::string value) {
  default_value = std::move(value);
  return *this;
}

Parameter& Parameter::SetChoices(std::vector<std::string> values) {
  choices = std::move(values);
  return *this;
}

Parameter& Parameter::SetRange(uint32_t minimum_value, uint32_t maximum_value) {
  minimum = minimum_value;
  maximum = maximum_value;
  return *this;
}

absl::Status Parameter::ValidateValue(const std::string& value) const {
  const absl::Status status = ValidateType(*this, value);
  return status.ok() ? status : absl::InvalidArgumentError(name + ": " + std::string(status.message()));
}

Parameter MakeOption(std::string name, ValueType type, std::string help) {
  return {.name = std::move(name), .type = type, .help = std::move(help)};
}

Parameter MakeFlag(std::string name, std::string help) {
  return MakeOption(std::move(name), ValueType::kFlag, std::move(help));
}

Parameter MakePositional(std::string name, std::string help) {
  return MakeOption(std::move(name), ValueType::kText, std::move(help)).SetRequired();
}

absl::Status Arguments::AddValues(const Parameter& parameter, std::vector<std::string> values) {
  for (const std::string& value : values) SW_RETURN_IF_ERROR(parameter.ValidateValue(value));
  values_[parameter.name] = std::move(values);
  default_values_[parameter.name] = parameter.default_value;
  return absl::OkStatus();
}

std::string Arguments::GetText(const std::string& name) const {
  return IsGiven(name) ? GetValues(name).front() : default_values_.at(name);
}

std::vector<std::string> Arguments::GetCommaSeparated(const std::string& name) const {
  std::vector<std::string> items;
  for (const std::string& value : GetValues(name)) {
    for (const absl::string_view item : absl::StrSplit(value, ',')) items.emplace_back(item);
  }
  return items;
}

uint32_t Arguments::GetInteger(const std::string& name) const { return std::stoul(GetText(name)); }
double Arguments::GetFraction(const std::string& name) const {
  return std::strtod(GetText(name).c_str(), nullptr);
}
uint64_t Arguments::GetBytes(const std::string& name) const { return ParseSize(GetText(name)).value(); }
uint64_t Arguments::GetRate(const std::string& name) const { return ParseRate(GetText(name)).value(); }
Duration Arguments::GetDuration(const std::string& name) const {
  return ParseDuration(GetText(name)).value();
}

}  // namespace sidewinder
