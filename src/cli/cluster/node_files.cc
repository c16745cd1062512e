#include "cli/cluster/node_files.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "absl/strings/str_split.h"
#include "base/status_macros.h"
#include "base/types.h"
#include "cli/certificate_files.h"
#include "cli/cluster/process.h"
#include "service/files.h"
#include "service/toml_file.h"

namespace sidewinder {
namespace {

constexpr Duration kCertificateValidity = 3650 * 24h;
// The disks of a local cluster share one device, so measuring each would be slow and meaningless.
constexpr uint64_t kDefaultDiskBandwidth = 500 * kMiB;
// Leaves 23 bytes of a socket path for the file name and 21 for "/hostNNNN/run/sockets".
constexpr size_t kMaxDirectRootLength = 63;

struct Setting {
  std::string target;
  std::vector<std::string> key_path;
  std::string value;

  bool AppliesTo(const ClusterNode& node) const {
    return target == node.name || target == GetRoleName(node.role);
  }
};

absl::StatusOr<Setting> ParseSetting(const std::string& text) {
  const size_t separator = text.find('=');
  const std::vector<std::string> path = absl::StrSplit(text.substr(0, separator), '.');
  if (separator == std::string::npos || path.size() < 2 || std::ranges::count(path, "") > 0) {
    return absl::InvalidArgumentError(fmt::format(
        "--set: {:?} is not ROLE.KEY=VALUE or NODE.KEY=VALUE, as in host.mirror.stall_timeout=600ms", text));
  }
  return Setting{path.front(), {path.begin() + 1, path.end()}, text.substr(separator + 1)};
}

void AssignSetting(const Setting& setting, toml::table& config) {
  toml::table* table = &config;
  for (size_t index = 0; index + 1 < setting.key_path.size(); ++index) {
    const std::string& key = setting.key_path[index];
    if (!(*table)[key].is_table()) table->insert_or_assign(key, toml::table());
    table = (*table)[key].as_table();
  }
  try {
    table->insert_or_assign(setting.key_path.back(), toml::parse("value = " + setting.value)["value"]);
  } catch (const toml::parse_error&) {
    table->insert_or_assign(setting.key_path.back(), setting.value);
  }
}

absl::Status WriteTomlFile(const std::filesystem::path& path, const toml::table& config) {
  std::ostringstream text;
  text << config << '\n';
  return ReplaceFile(path, text.str());
}

toml::array ListRpcAddresses(const ClusterManifest& manifest, Role role) {
  toml::array addresses;
  for (const ClusterNode& node : manifest.GetNodesWithRole(role)) {
    addresses.push_back(manifest.GetAdvertisedAddress(node, "rpc"));
  }
  return addresses;
}

void AddTransportKeys(const ClusterManifest& manifest, Role role, toml::table& config) {
  config.insert("transport", manifest.options.use_tls ? "tls" : "plaintext");
  if (!manifest.options.use_tls) return;
  config.insert("tls", toml::table{{"ca_file", "ca.crt"},
                                   {"certificate_file", GetRoleName(role) + ".crt"},
                                   {"key_file", GetRoleName(role) + ".key"}});
}

std::string GetDiskPath(size_t index) { return fmt::format("data/disk{}.img", index); }

void AddServerKeys(const ClusterManifest& manifest, const ClusterNode& node, toml::table& config) {
  const ClusterOptions& options = manifest.options;
  toml::array disks;
  for (size_t index = 0; index < options.disks_per_server; ++index) disks.push_back(GetDiskPath(index));
  config.insert("disks", disks);
  config.insert("create_disk_size", static_cast<int64_t>(options.disk_size));
  config.insert("data_listen_address", manifest.GetListenAddress(node, "data"));
  config.insert("data_advertise_address", manifest.GetAdvertisedAddress(node, "data"));
  const auto bandwidth = static_cast<int64_t>(options.server_bandwidth);
  if (bandwidth > 0) config.insert("bandwidth", bandwidth);
  config.insert("disk_bandwidth", bandwidth > 0 ? bandwidth : int64_t{kDefaultDiskBandwidth});
  config.insert("fault_injection", true);
  config.insert("simulate_power_loss", options.enable_power_loss);
}

toml::table MakeDaemonConfig(const ClusterPaths& paths, const ClusterManifest& manifest,
                             const ClusterNode& node) {
  toml::table config{{"name", node.name},
                     {"listen_address", manifest.GetListenAddress(node, "rpc")},
                     {"advertise_address", manifest.GetAdvertisedAddress(node, "rpc")},
                     {"metrics_address", manifest.GetListenAddress(node, "metrics")}};
  AddTransportKeys(manifest, node.role, config);
  if (node.role == Role::kController) {
    config.insert("etcd_endpoints", ListRpcAddresses(manifest, Role::kEtcd));
    config.insert("dashboard_address", manifest.GetListenAddress(node, "dashboard"));
    config.insert("overcommit_ratio", 10000);  // Test volumes are large and nearly empty.
    return config;
  }
  config.insert("controllers", ListRpcAddresses(manifest, Role::kController));
  config.insert("run_directory", "run");
  if (node.role == Role::kServer) {
    AddServerKeys(manifest, node, config);
    return config;
  }
  const std::filesystem::path link = GetShortLinkPath(paths, manifest);
  config.insert("socket_directory",
                link.empty() ? "run/sockets" : (link / node.name / "run/sockets").string());
  return config;
}

// Each key is a command-line flag of etcd, whose own configuration file cannot restrict peers by name.
toml::table MakeEtcdConfig(const ClusterManifest& manifest, const ClusterNode& node) {
  const std::string scheme = manifest.options.use_tls ? "https://" : "http://";
  std::vector<std::string> members;
  for (const ClusterNode& member : manifest.GetNodesWithRole(Role::kEtcd)) {
    members.push_back(member.name + "=" + scheme + manifest.GetAdvertisedAddress(member, "peer"));
  }
  toml::table config{{"name", node.name},
                     {"listen-client-urls", scheme + manifest.GetListenAddress(node, "rpc")},
                     {"advertise-client-urls", scheme + manifest.GetAdvertisedAddress(node, "rpc")},
                     {"listen-peer-urls", scheme + manifest.GetListenAddress(node, "peer")},
                     {"initial-advertise-peer-urls", scheme + manifest.GetAdvertisedAddress(node, "peer")},
                     {"listen-metrics-urls", "http://" + manifest.GetListenAddress(node, "metrics")},
                     {"initial-cluster", fmt::format("{}", fmt::join(members, ","))},
                     {"initial-cluster-token", manifest.ip_address},
                     {"pre-vote", true},
                     {"heartbeat-interval", 50},
                     {"election-timeout", 500},
                     {"auto-compaction-retention", "5m"},
                     {"enable-grpc-gateway", false},
                     {"logger", "zap"}};
  if (!manifest.options.use_tls) return config;
  for (const std::string prefix : {"", "peer-"}) {
    config.insert(prefix + "cert-file", "etcd.crt");
    config.insert(prefix + "key-file", "etcd.key");
    config.insert(prefix + "trusted-ca-file", "ca.crt");
    config.insert(prefix + "client-cert-auth", true);
  }
  config.insert("client-cert-allowed-hostname", GetRoleDnsName(Role::kController));
  config.insert("peer-cert-allowed-hostname", GetRoleDnsName(Role::kEtcd));
  return config;
}

absl::Status WriteCertificate(const ClusterPaths& paths, const ClusterManifest& manifest,
                              const std::filesystem::path& directory, const Identity& identity) {
  if (!manifest.options.use_tls) return absl::OkStatus();
  SW_ASSIGN_OR_RETURN(const Credentials authority,
                      ReadCredentials(paths.GetAuthorityDirectory(), kAuthorityStem));
  std::vector<std::string> addresses;
  // etcd checks the source address of a peer's connection too.
  if (identity.role == Role::kEtcd) addresses = {manifest.ip_address, "127.0.0.1"};
  SW_ASSIGN_OR_RETURN(const Credentials credentials,
                      IssueCertificate(authority, identity, addresses, kCertificateValidity));
  SW_RETURN_IF_ERROR(WriteCredentials(directory, GetRoleName(identity.role), credentials, /*sync=*/false));
  return ReplaceFile(directory / "ca.crt", authority.certificate_pem);
}

}  // namespace

absl::Status WriteAdminFiles(const ClusterPaths& paths, const ClusterManifest& manifest) {
  if (manifest.options.use_tls) {
    SW_RETURN_IF_ERROR(WriteCredentials(paths.GetAuthorityDirectory(), kAuthorityStem,
                                        CreateCertificateAuthority(kCertificateValidity), /*sync=*/false));
  }
  std::filesystem::create_directory(paths.GetAdminDirectory());
  SW_RETURN_IF_ERROR(WriteCertificate(paths, manifest, paths.GetAdminDirectory(), {"admin", Role::kAdmin}));
  toml::table config{{"controllers", ListRpcAddresses(manifest, Role::kController)}};
  AddTransportKeys(manifest, Role::kAdmin, config);
  return WriteTomlFile(paths.GetAdminConfigFile(), config);
}

absl::Status WriteNodeFiles(const ClusterPaths& paths, const ClusterManifest& manifest,
                            const ClusterNode& node) {
  std::filesystem::create_directory(paths.GetNodeDirectory(node));
  SW_RETURN_IF_ERROR(WriteCertificate(paths, manifest, paths.GetNodeDirectory(node), {node.name, node.role}));
  toml::table config =
      node.role == Role::kEtcd ? MakeEtcdConfig(manifest, node) : MakeDaemonConfig(paths, manifest, node);
  for (const std::string& text : manifest.settings) {
    SW_ASSIGN_OR_RETURN(const Setting setting, ParseSetting(text));
    if (setting.AppliesTo(node)) AssignSetting(setting, config);
  }
  return WriteTomlFile(paths.GetNodeFile(node, ".toml"), config);
}

absl::Status ApplySettings(const ClusterPaths& paths, const ClusterManifest& manifest,
                           const std::vector<std::string>& settings) {
  std::map<std::filesystem::path, toml::table> configs;
  for (const std::string& text : settings) {
    SW_ASSIGN_OR_RETURN(const Setting setting, ParseSetting(text));
    bool has_target = false;
    for (const ClusterNode& node : manifest.nodes) {
      if (!setting.AppliesTo(node)) continue;
      const std::filesystem::path path = paths.GetNodeFile(node, ".toml");
      if (!configs.contains(path)) {
        SW_ASSIGN_OR_RETURN(configs[path], ReadTomlFile(path));
      }
      AssignSetting(setting, configs[path]);
      has_target = true;
    }
    if (!has_target) {
      return absl::InvalidArgumentError(
          fmt::format("--set: {:?} is not host, server, controller, etcd or a node name", setting.target));
    }
  }
  for (const auto& [path, config] : configs) SW_RETURN_IF_ERROR(WriteTomlFile(path, config));
  return absl::OkStatus();
}

absl::StatusOr<size_t> AppendServerDisk(const ClusterPaths& paths, const ClusterNode& server) {
  const std::filesystem::path path = paths.GetNodeFile(server, ".toml");
  SW_ASSIGN_OR_RETURN(toml::table config, ReadTomlFile(path));
  toml::array* disks = config["disks"].as_array();
  if (disks == nullptr) return absl::InvalidArgumentError(server.name + " is not a server with disks");
  disks->push_back(GetDiskPath(disks->size()));
  SW_RETURN_IF_ERROR(WriteTomlFile(path, config));
  return disks->size() - 1;
}

absl::Status UpgradeNodeConfig(const ClusterPaths& paths, const ClusterNode& node) {
  if (node.role != Role::kServer) return absl::OkStatus();
  const std::filesystem::path path = paths.GetNodeFile(node, ".toml");
  SW_ASSIGN_OR_RETURN(toml::table config, ReadTomlFile(path));
  return config.insert("run_directory", "run").second ? WriteTomlFile(path, config) : absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> GetNodeCommandLine(const ClusterPaths& paths,
                                                            const ClusterNode& node) {
  const std::filesystem::path config_path = paths.GetNodeFile(node, ".toml");
  if (node.role != Role::kEtcd) {
    return std::vector<std::string>{GetOwnExecutable(), GetRoleName(node.role), "--config", config_path};
  }
  SW_ASSIGN_OR_RETURN(const toml::table config, ReadTomlFile(config_path));
  std::vector<std::string> arguments = {"etcd", "--data-dir", paths.GetDataDirectory(node)};
  for (const auto& [key, value] : config)
    arguments.push_back(fmt::format("--{}={}", key.str(), GetTomlText(value)));
  return arguments;
}

std::filesystem::path GetShortLinkPath(const ClusterPaths& paths, const ClusterManifest& manifest) {
  if (paths.root().native().size() <= kMaxDirectRootLength) return {};
  return "/tmp/sidewinder-" + manifest.ip_address;
}

}  // namespace sidewinder
