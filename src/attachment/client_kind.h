#pragma once

namespace sidewinder {

// What the host knows of the process behind a connection.
enum class ClientKind {
  kUnknown,  // /proc does not show the process.
  kTool,
  kBootedVm,    // A QEMU system emulator.
  kIncomingVm,  // One that was started with this volume to receive a live migration or a saved VM.
};

inline bool IsVm(ClientKind kind) { return kind == ClientKind::kBootedVm || kind == ClientKind::kIncomingVm; }

}  // namespace sidewinder
