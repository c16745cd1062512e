#pragma once

namespace sidewinder {

// What the host knows of the process behind a connection.
enum class ClientKind {
  kUnknown,  // /proc does not show the process.
  kTool,
  kBootedVm,    // A QEMU system emulator without the option -incoming.
  kIncomingVm,  // It was started with this volume to receive a live migration or a saved VM.
  kMigratedVm,  // It has that option, but was not started with this volume, or has unplugged it since.
};

inline bool IsVm(ClientKind kind) { return kind != ClientKind::kUnknown && kind != ClientKind::kTool; }

}  // namespace sidewinder
