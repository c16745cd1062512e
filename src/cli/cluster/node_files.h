#pragma once

#include "cli/cluster/manifest.h"

// The certificates and configuration files of a local cluster. A file is generated once, so edits persist.
namespace sidewinder {

// Writes the CA, and the certificate and configuration of the command-line client.
absl::Status WriteAdminFiles(const ClusterPaths& paths, const ClusterManifest& manifest);
// Applies the manifest's settings too.
absl::Status WriteNodeFiles(const ClusterPaths& paths, const ClusterManifest& manifest,
                            const ClusterNode& node);

// Applies "TARGET.KEY=VALUE" settings to the configuration files. TARGET is a role or a node name. VALUE is a
// TOML value or else a string. Changes nothing if a setting is malformed or has an unknown target.
absl::Status ApplySettings(const ClusterPaths& paths, const ClusterManifest& manifest,
                           const std::vector<std::string>& settings);

// Appends a disk to the configuration of `server`, and returns its index.
absl::StatusOr<size_t> AppendServerDisk(const ClusterPaths& paths, const ClusterNode& server);

// Adds the keys that an earlier release did not write, and whose defaults need root.
absl::Status UpgradeNodeConfig(const ClusterPaths& paths, const ClusterNode& node);

absl::StatusOr<std::vector<std::string>> GetNodeCommandLine(const ClusterPaths& paths,
                                                            const ClusterNode& node);

// The path of a Unix socket holds 107 bytes. If the cluster's directory is too long for that, hosts reach it
// through a symbolic link at the returned path. Otherwise the result is empty.
std::filesystem::path GetShortLinkPath(const ClusterPaths& paths, const ClusterManifest& manifest);

}  // namespace sidewinder
