#pragma once

#include <vector>

#include "cli/command.h"

namespace sidewinder {

Command DefineCertificateCommand();
Command DefineClusterCommand();
Command DefineDemoCommand();
Command DefineEventsCommand();
Command DefineFaultCommand();
Command DefineSnapshotCommand();
Command DefineStatusCommand();
Command DefineVolumeCommand();
Command DefineProvisionCommand();

// The parents of these commands run the daemons.
std::vector<Command> DefineControllerSubcommands();
std::vector<Command> DefineHostSubcommands();
std::vector<Command> DefineServerSubcommands();

}  // namespace sidewinder
