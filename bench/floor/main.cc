#include <CLI/CLI.hpp>

#include "bench/floor/floor.h"

int main(int argc, char** argv) {
  CLI::App app("A minimal mirrored volume, which bench/cpu_cost.py runs beside Sidewinder.");
  app.require_subcommand(1);
  uint64_t volume_size = 0;
  app.add_option("--volume-size", volume_size, "Bytes per volume")->required();

  std::filesystem::path path;
  std::vector<std::filesystem::path> disk_paths;
  int thread_count = 1;
  CLI::App* server = app.add_subcommand("server", "Store replicas, overwriting the disks");
  server->add_option("--threads", thread_count, "Worker threads")->check(CLI::Range(1, 256));
  server->add_option("port_file", path, "Receives the port")->required();
  server->add_option("disks", disk_paths, "Disk files")->required()->check(CLI::ExistingFile);

  std::vector<uint16_t> volume_indexes;
  CLI::App* host = app.add_subcommand("host", "Export volumes through NBD");
  host->add_option("directory", path, "Holds server0.port and server1.port")
      ->required()
      ->check(CLI::ExistingDirectory);
  host->add_option("volumes", volume_indexes, "Volume indexes")->required();

  CLI11_PARSE(app, argc, argv);
  if (*server) sidewinder::cpu_floor::RunServer(path, disk_paths, volume_size, thread_count);
  if (*host) sidewinder::cpu_floor::RunHost(path, volume_indexes, volume_size);
}
