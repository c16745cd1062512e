#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "absl/status/statusor.h"
#include "runtime/file_descriptor.h"

// Controls the devices /dev/nbdN of Linux's NBD driver. journal/kernel-nbd.md has the reasons for each
// setting.
//
// Except for the functions that only read sysfs, each can block for as long as a request of any device takes,
// so no data thread may call them.
namespace sidewinder::kernel_nbd {

// The kernel reuses an index once its device is disconnected and closed, so every call checks `identifier`.
struct Device {
  uint32_t index = 0;
  std::string identifier;
};

// Call before the process starts a thread. Keeps its allocations from waiting for the writeback to a device
// that it serves, and its children from inheriting its capabilities.
void PrepareProcess();

// Returns FailedPrecondition, with the remedy, if this process cannot create devices.
absl::Status CheckSupport();

// Both sockets are in the transmission phase. The kernel keeps its own reference to `socket`.
absl::StatusOr<Device> ConnectDevice(const std::string& identifier, uint64_t size,
                                     const FileDescriptor& socket);
// Succeeds and drops `socket` if the kernel still uses the previous one. Returns NotFound if the device has
// been disconnected.
absl::Status ReconnectDevice(const Device& device, const FileDescriptor& socket);
// Never shrinks the device. Linux 6.12 waits for the device's requests, and for some of that time blocks the
// calls for all devices. Requests that are not answered then fail after about 10 s, which ends that wait.
absl::Status GrowDevice(const Device& device, uint64_t size);
// Only reads sysfs. True if the device has at least `size`, and GrowDevice has restored its timeouts.
bool HasFinishedGrowing(const Device& device, uint64_t size);
// Fails the device's present and future requests. Succeeds if no device has `identifier`.
absl::Status DisconnectDevice(const std::string& identifier);

// Only reads sysfs. Includes the disconnected devices that are still open.
std::map<std::string, uint32_t> ListIndexesByIdentifier();
std::string GetDeviceNodePath(uint32_t index);

}  // namespace sidewinder::kernel_nbd
