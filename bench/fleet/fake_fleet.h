#pragma once

#include <filesystem>
#include <iosfwd>
#include <string>
#include <vector>

namespace sidewinder {

struct FakeFleetOptions {
  std::filesystem::path cluster_directory;  // Provides the CA, and receives the nodes' certificates.
  std::vector<std::string> controllers;
  std::string name_prefix = "fake-";
  int host_count = 1;
  int server_count = 2;
  int rack_count = 1;  // The hash of a node's name selects its failure domain.
  int volume_count = 1;
  int client_count = 1;  // Concurrent admin clients.
};

// Starts the nodes on loopback, then answers each line of `commands` with one line of JSON that holds the
// counters.
//
//   counters        only reports
//   populate        creates the volumes and attaches them round-robin
//   eject SERVER    ejects every replica on SERVER; `rejoin SERVER` reverses that
//   reconnect       makes every host open a new connection at once
//
// Ends the process at the end of `commands`, or on an error.
[[noreturn]] void RunFakeFleet(const FakeFleetOptions& options, std::istream& commands);

}  // namespace sidewinder
