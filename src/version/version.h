#pragma once

namespace sidewinder {

// Returns the release with the date and hash of the commit, as in "1.0.0+20270108.4ed11a3c52". A build
// outside a Git checkout returns the release alone.
const char* GetProgramVersion();

}  // namespace sidewinder
