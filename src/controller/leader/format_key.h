#pragma once

#include "controller/context.h"

// The format key stops every controller of an earlier release, which would act on records that it does not
// understand. See docs/api.md.
namespace sidewinder {

// True if the key is absent, a volume uses a feature that release 2.0.1 lacks, and no controller of
// release 3.0.0 runs.
bool IsFormatKeyDue(const FleetIndex& index, const FleetSnapshot& fleet);
absl::Status StoreFormatKey(const ControllerContext& context);

}  // namespace sidewinder
