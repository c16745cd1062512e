#include "service/node_config.h"

#include <fmt/format.h>

#include "base/units.h"
#include "service/address.h"

namespace sidewinder {

NodeConfig ReadNodeConfig(ConfigReader& reader, Role role) {
  NodeConfig config{.name = reader.GetString("name"), .role = role};
  if (const absl::Status status = ValidateName(GetRoleName(role), config.name); !status.ok()) {
    reader.RejectValue("name", std::string(status.message()));
  }
  config.rpc = ReadListenConfig(reader, "");
  if (role != Role::kController) config.controllers = reader.GetAddresses("controllers");
  config.metrics_address = reader.GetAddress("metrics_address", "");
  config.log_level = reader.GetChoice("log_level", {"debug", "info", "warning", "error"}, "info");
  config.tls = ReadTlsConfig(reader);
  return config;
}

ListenConfig ReadListenConfig(ConfigReader& reader, const std::string& key_prefix) {
  const std::string advertise_key = key_prefix + "advertise_address";
  ListenConfig config{.listen_address = reader.GetAddress(key_prefix + "listen_address")};
  config.advertise_address = reader.GetAddress(advertise_key, config.listen_address);
  if (const auto address = ParseHostPort(config.advertise_address); address.ok() && address->IsWildcard()) {
    reader.RejectValue(advertise_key, "must be an address that other nodes can reach, not " + address->host);
  }
  return config;
}

std::string ReadFailureDomain(ConfigReader& reader, const std::string& default_domain) {
  std::string domain = reader.GetString("failure_domain", default_domain);
  if (const absl::Status status = ValidateName("failure domain", domain);
      domain != default_domain && !status.ok())
    reader.RejectValue("failure_domain", fmt::format("is invalid: {}", std::string(status.message())));
  return domain;
}

std::optional<TlsConfig> ReadTlsConfig(ConfigReader& reader) {
  if (reader.GetChoice("transport", {"tls", "plaintext"}, "tls") == "plaintext") {
    if (reader.HasKey("tls")) reader.RejectValue("transport", "conflicts with [tls]; remove one of them");
    return std::nullopt;
  }
  if (!reader.HasKey("tls")) reader.RejectValue("tls", "is required unless transport = \"plaintext\"");
  return TlsConfig{.ca_file = reader.GetPath("tls.ca_file"),
                   .certificate_file = reader.GetPath("tls.certificate_file"),
                   .key_file = reader.GetPath("tls.key_file")};
}

}  // namespace sidewinder
