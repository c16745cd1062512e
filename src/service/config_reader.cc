#include "service/config_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/units.h"
#include "service/address.h"
#include "service/toml_file.h"

namespace sidewinder {
namespace {

absl::StatusOr<std::string> ConvertString(const toml::node& node) {
  if (!node.is_string()) return absl::InvalidArgumentError("must be a quoted string");
  const std::string& text = node.as_string()->get();
  if (text.find('\0') != std::string::npos) return absl::InvalidArgumentError("must not contain NUL");
  return text;
}

}  // namespace

class ConfigReader::Document {
 public:
  explicit Document(const std::filesystem::path& path) : path_(path) {
    absl::StatusOr<toml::table> table = ReadTomlFile(path);
    first_error_ = std::string(table.status().message());
    if (table.ok()) table_ = *std::move(table);
  }

  const toml::node* FindNode(const std::string& key) const { return table_.at_path(key).node(); }
  std::filesystem::path GetDirectory() const { return std::filesystem::absolute(path_).parent_path(); }

  template <typename Value, typename Converter>
  Value ReadValue(const std::string& key, const std::optional<Value>& default_value, Converter convert) {
    RecordParentTables(key);
    if (const toml::node* node = FindNode(key)) {
      known_nodes_.insert(node);
      absl::StatusOr<Value> value = convert(*node);
      if (value.ok()) return *std::move(value);
      RecordError(key, std::string(value.status().message()));
    } else if (!default_value) {
      RecordError(key, "is required");
    }
    return default_value.value_or(Value());
  }

  void RecordError(const std::string& key, const std::string& reason) {
    const toml::node* node = FindNode(key);
    rejected_nodes_.insert(node);
    if (!first_error_.empty()) return;
    if (node == nullptr) {
      first_error_ = fmt::format("{}: key {} {}", path_.string(), key, reason);
      return;
    }
    const std::string value = node->is_string() ? '"' + GetTomlText(*node) + '"' : GetTomlText(*node);
    first_error_ =
        fmt::format("{}:{}: {} = {}: {}", path_.string(), node->source().begin.line, key, value, reason);
  }

  absl::Status GetStatus() const {
    std::vector<std::string> errors;
    if (!first_error_.empty()) errors.push_back(first_error_);
    for (const auto& [key, node] : table_) CollectUnknownKeys(node, std::string(key.str()), errors);
    if (errors.empty()) return absl::OkStatus();
    return absl::InvalidArgumentError(fmt::format("{}", fmt::join(errors, "\n")));
  }

 private:
  void RecordParentTables(const std::string& key) {
    for (size_t end = key.find('.'); end != std::string::npos; end = key.find('.', end + 1)) {
      const toml::node* parent = FindNode(key.substr(0, end));
      if (parent == nullptr) return;
      known_nodes_.insert(parent);
      if (!parent->is_table()) RecordError(key.substr(0, end), "must be a table");
    }
  }

  void CollectUnknownKeys(const toml::node& node, const std::string& key,
                          std::vector<std::string>& errors) const {
    if (rejected_nodes_.contains(&node)) return;
    if (!known_nodes_.contains(&node)) {
      errors.push_back(fmt::format("{}:{}: unknown key {}", path_.string(), node.source().begin.line, key));
    } else if (const toml::table* table = node.as_table()) {
      for (const auto& [name, child] : *table) {
        CollectUnknownKeys(child, fmt::format("{}.{}", key, name.str()), errors);
      }
    } else if (const toml::array* array = node.as_array()) {
      for (size_t index = 0; index < array->size(); ++index) {
        CollectUnknownKeys((*array)[index], fmt::format("{}[{}]", key, index), errors);
      }
    }
  }

  const std::filesystem::path path_;
  toml::table table_;
  std::set<const toml::node*> known_nodes_;
  std::set<const toml::node*> rejected_nodes_;
  std::string first_error_;
};

ConfigReader::ConfigReader(const std::filesystem::path& path) : document_(std::make_unique<Document>(path)) {}
ConfigReader::~ConfigReader() = default;

bool ConfigReader::HasKey(const std::string& key) const { return document_->FindNode(key) != nullptr; }

std::string ConfigReader::GetString(const std::string& key, std::optional<std::string> default_value) {
  return document_->ReadValue(key, default_value, ConvertString);
}

std::string ConfigReader::GetChoice(const std::string& key, const std::vector<std::string>& choices,
                                    std::optional<std::string> default_value) {
  return document_->ReadValue(key, default_value, [&](const toml::node& node) -> absl::StatusOr<std::string> {
    if (node.is_string() && std::ranges::count(choices, GetTomlText(node)) > 0) return GetTomlText(node);
    return absl::InvalidArgumentError(fmt::format("must be one of \"{}\"", fmt::join(choices, "\", \"")));
  });
}

bool ConfigReader::GetBool(const std::string& key, std::optional<bool> default_value) {
  return document_->ReadValue(key, default_value, [](const toml::node& node) -> absl::StatusOr<bool> {
    if (node.is_boolean()) return node.as_boolean()->get();
    return absl::InvalidArgumentError("must be true or false, without quotes");
  });
}

int64_t ConfigReader::GetInteger(const std::string& key, int64_t minimum, int64_t maximum,
                                 std::optional<int64_t> default_value) {
  return document_->ReadValue(key, default_value, [&](const toml::node& node) -> absl::StatusOr<int64_t> {
    const std::optional<int64_t> value = node.value_exact<int64_t>();
    if (value && *value >= minimum && *value <= maximum) return *value;
    return absl::InvalidArgumentError(fmt::format("must be an integer from {} to {}", minimum, maximum));
  });
}

double ConfigReader::GetNumber(const std::string& key, double minimum, double maximum,
                               std::optional<double> default_value) {
  return document_->ReadValue(key, default_value, [&](const toml::node& node) -> absl::StatusOr<double> {
    const std::optional<double> value = node.value<double>();
    if (value && *value >= minimum && *value <= maximum) return *value;
    return absl::InvalidArgumentError(fmt::format("must be a number from {} to {}", minimum, maximum));
  });
}

uint64_t ConfigReader::GetSize(const std::string& key, std::optional<uint64_t> default_value) {
  return document_->ReadValue(key, default_value,
                              [](const toml::node& node) { return ParseSize(GetTomlText(node)); });
}

uint64_t ConfigReader::GetRate(const std::string& key, std::optional<uint64_t> default_value) {
  return document_->ReadValue(key, default_value,
                              [](const toml::node& node) { return ParseRate(GetTomlText(node)); });
}

Duration ConfigReader::GetDuration(const std::string& key, std::optional<Duration> default_value) {
  return document_->ReadValue(key, default_value,
                              [](const toml::node& node) { return ParseDuration(GetTomlText(node)); });
}

std::filesystem::path ConfigReader::GetPath(const std::string& key,
                                            std::optional<std::filesystem::path> default_value) {
  return document_->ReadValue(key, default_value,
                              [&](const toml::node& node) -> absl::StatusOr<std::filesystem::path> {
                                const absl::StatusOr<std::string> text = ConvertString(node);
                                if (!text.ok()) return text.status();
                                if (text->empty()) return absl::InvalidArgumentError("must not be empty");
                                return document_->GetDirectory() / *text;
                              });
}

std::string ConfigReader::GetAddress(const std::string& key, std::optional<std::string> default_value) {
  return document_->ReadValue(key, default_value, [](const toml::node& node) -> absl::StatusOr<std::string> {
    if (absl::Status status = ParseHostPort(GetTomlText(node)).status(); !status.ok()) return status;
    return ConvertString(node);
  });
}

std::vector<std::string> ConfigReader::GetAddresses(const std::string& key) {
  std::vector<std::string> addresses(GetArraySize(key));
  if (addresses.empty()) RejectValue(key, "must list at least one HOST:PORT");
  for (size_t index = 0; index < addresses.size(); ++index) {
    addresses[index] = GetAddress(fmt::format("{}[{}]", key, index));
  }
  return addresses;
}

size_t ConfigReader::GetArraySize(const std::string& key) {
  return document_->ReadValue<size_t>(key, 0, [](const toml::node& node) -> absl::StatusOr<size_t> {
    if (node.is_array()) return node.as_array()->size();
    return absl::InvalidArgumentError("must be an array");
  });
}

void ConfigReader::RejectValue(const std::string& key, const std::string& reason) {
  document_->RecordError(key, reason);
}

absl::Status ConfigReader::Finish() const { return document_->GetStatus(); }

}  // namespace sidewinder
