#pragma once

namespace sidewinder {

// What the host knows of the process behind a connection. ClientRegistry stores these numbers.
enum class ClientKind {
  kUnknown = 0,  // /proc does not show the process.
  kTool = 1,
  kBootedVm = 2,       // A QEMU system emulator without the option -incoming.
  kIncomingVm = 3,     // It was started with this volume to receive a live migration or a saved VM.
  kMigratedVm = 4,     // It has that option, but was not started with this volume, or has unplugged it since.
  kReplayingTool = 5,  // It repeats its requests after a lost connection, as another hypervisor does.
};

inline bool IsVm(ClientKind kind) {
  return kind == ClientKind::kBootedVm || kind == ClientKind::kIncomingVm || kind == ClientKind::kMigratedVm;
}

// Whether a VM uses the volume on the other host of a migration.
enum class PeerVmState { kNone, kPresent, kUnknown };

}  // namespace sidewinder
