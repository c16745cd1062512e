#include <CLI/CLI.hpp>
#include <iostream>

#include "bench/fleet/fake_fleet.h"

int main(int argc, char** argv) {
  sidewinder::FakeFleetOptions options;
  CLI::App app("Hosts and servers without a data path, driven by bench/fleet_scale.py");
  app.add_option("--cluster", options.cluster_directory)->required()->check(CLI::ExistingDirectory);
  app.add_option("--controller", options.controllers)->required();
  app.add_option("--name-prefix", options.name_prefix);
  app.add_option("--hosts", options.host_count)->check(CLI::PositiveNumber);
  app.add_option("--servers", options.server_count)->check(CLI::PositiveNumber);
  app.add_option("--racks", options.rack_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--volumes", options.volume_count)->check(CLI::PositiveNumber);
  app.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  sidewinder::RunFakeFleet(options, std::cin);
}
