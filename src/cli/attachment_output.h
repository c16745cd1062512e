#pragma once

#include "cli/command.h"
#include "cli/guest_arguments.h"

namespace sidewinder {

// Returns `parameters` followed by the options that ReadHypervisor reads.
std::vector<Parameter> AppendHypervisorOptions(std::vector<Parameter> parameters);
absl::StatusOr<Hypervisor> ReadHypervisor(const Arguments& arguments);

// Prints how a guest connects to `endpoint`.
absl::Status PrintAttachment(const Arguments& arguments, const pb::admin::Volume& volume,
                             const pb::admin::Endpoint& endpoint, const Hypervisor& hypervisor);

// `volume` is the state before a detach from `host`, which is empty for every host.
void WarnOfDisconnectedClients(const pb::admin::Volume& volume, const std::string& host);

}  // namespace sidewinder
