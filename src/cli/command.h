#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"

namespace sidewinder {

enum class ValueType { kFlag, kText, kPath, kInteger, kFraction, kSize, kRate, kDuration };

// An option ("--size") or a positional argument ("NAME").
struct Parameter {
  std::string name;
  ValueType type = ValueType::kText;
  std::string help;
  std::string default_value;
  std::vector<std::string> choices;
  bool is_required = false;
  std::vector<std::string> alternatives;  // Any of these options makes a required one optional.
  bool is_repeated = false;
  uint32_t minimum = 0;  // Of an integer. For a size, rate or duration, any other value than 0 rejects zero.
  uint32_t maximum = UINT32_MAX;

  bool IsOption() const { return name.starts_with("--"); }

  Parameter& SetRequired();
  Parameter& SetRequiredUnless(std::vector<std::string> options);
  Parameter& SetRepeated();
  Parameter& SetDefault(std::string value);
  Parameter& SetChoices(std::vector<std::string> values);
  Parameter& SetRange(uint32_t minimum_value, uint32_t maximum_value);
  Parameter& RejectZero() { return SetRange(1, maximum); }

  // The error names this parameter and `value`.
  absl::Status ValidateValue(const std::string& value) const;
};

Parameter MakeOption(std::string name, ValueType type, std::string help);
Parameter MakeFlag(std::string name, std::string help);
Parameter MakePositional(std::string name, std::string help);

// The validated values of one command line. A getter requires its parameter to be given or to have a default,
// except that absent text is empty.
class Arguments {
 public:
  // `values` is empty if the parameter was not given.
  absl::Status AddValues(const Parameter& parameter, std::vector<std::string> values);

  bool IsGiven(const std::string& name) const { return !GetValues(name).empty(); }
  const std::vector<std::string>& GetValues(const std::string& name) const { return values_.at(name); }
  std::string GetText(const std::string& name) const;
  std::vector<std::string> GetCommaSeparated(const std::string& name) const;
  uint32_t GetInteger(const std::string& name) const;
  double GetFraction(const std::string& name) const;
  uint64_t GetBytes(const std::string& name) const;
  uint64_t GetRate(const std::string& name) const;  // Bytes per second.
  Duration GetDuration(const std::string& name) const;

 private:
  std::map<std::string, std::vector<std::string>> values_;
  std::map<std::string, std::string> default_values_;
};

// A node of the command tree. The root's parameters apply to every command.
struct Command {
  std::string name;
  std::string help;
  std::function<absl::Status(const Arguments&)> run;  // Empty if a subcommand is required.
  std::vector<Parameter> parameters;
  std::vector<Command> subcommands;
};

}  // namespace sidewinder
