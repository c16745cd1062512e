#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "service/config_reader.h"
#include "service/identity.h"

namespace sidewinder {

// PEM files. They may be replaced while the process runs.
struct TlsConfig {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

struct ListenConfig {
  std::string listen_address;
  std::string advertise_address;  // What other nodes connect to.
};

// The keys that all daemons share:
//
//   name = "host0"
//   listen_address = "0.0.0.0:7420"         # gRPC
//   advertise_address = "10.0.0.5:7420"     # default: listen_address
//   controllers = ["10.0.0.1:7400"]         # hosts and servers only
//   metrics_address = "127.0.0.1:7421"      # default: no endpoint
//   log_level = "info"
//   transport = "tls"                       # or "plaintext", without [tls]
//   [tls]
//   ca_file = "ca.crt"
//   certificate_file = "host0.crt"
//   key_file = "host0.key"
struct NodeConfig {
  std::string name;
  Role role = Role::kHost;
  ListenConfig rpc;
  std::vector<std::string> controllers;
  // Serves /metrics and /health. It is empty by default because the endpoint has no authentication. Set it
  // wherever the daemon is monitored. See journal/local-cluster.md.
  std::string metrics_address;
  std::string log_level = "info";
  // Absent with transport = "plaintext", which saves about a third of the transport's CPU time for large
  // frames. That is off because anyone who reaches a port may then do anything. Turn it on only for
  // benchmarks, or on a fully trusted network. See journal/tls-data-path.md.
  std::optional<TlsConfig> tls;
};

// These functions record their errors in `reader`.
NodeConfig ReadNodeConfig(ConfigReader& reader, Role role);
// Reads "<key_prefix>listen_address" and "<key_prefix>advertise_address".
ListenConfig ReadListenConfig(ConfigReader& reader, const std::string& key_prefix);
// Reads "failure_domain". Only `default_domain` may be empty.
std::string ReadFailureDomain(ConfigReader& reader, const std::string& default_domain);
// Reads "transport" and the table "tls".
std::optional<TlsConfig> ReadTlsConfig(ConfigReader& reader);

}  // namespace sidewinder
