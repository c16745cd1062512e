#pragma once

#include <vector>

#include "cli/command.h"

namespace sidewinder {

Command DefineCertificateCommand();
Command DefineClusterCommand();
Command DefineDemoCommand();
Command DefineEventsCommand();
Command DefineFaultCommand();
Command DefineStatusCommand();
Command DefineVolumeCommand();
Command DefineProvisionCommand();

// Adds `snapshot`, and the options of `volume create` and `volume delete` for snapshots.
void AddSnapshotCommands(Command& root);

// The parents of these commands run the daemons.
std::vector<Command> DefineControllerSubcommands();
std::vector<Command> DefineHostSubcommands();
std::vector<Command> DefineServerSubcommands();

}  // namespace sidewinder
