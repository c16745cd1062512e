#include "frontend/kernel_nbd/nbd_driver.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/nbd-netlink.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>
#include <sys/file.h>
#include <sys/prctl.h>

#include <atomic>
#include <filesystem>
#include <memory>

#include "absl/functional/function_ref.h"
#include "absl/strings/numbers.h"
#include "absl/strings/strip.h"
#include "base/status_macros.h"
#include "base/types.h"
#include "frontend/nbd/nbd_protocol.h"
#include "service/files.h"

namespace sidewinder::kernel_nbd {
namespace {

constexpr uint64_t kDeadConnectionTimeoutSeconds = uint64_t{10} * 365 * 24 * 3600;
// Without NBD_ATTR_TIMEOUT, this timeout never closes the connection. It repeats a request if the connection
// has been replaced, which the block layer's timer can delay by another second.
constexpr uint64_t kRequestTimeoutMilliseconds = 750;
// These two replace the timeouts above during a resize, in which the driver cannot accept a new connection.
constexpr uint64_t kResizeDeadConnectionTimeoutSeconds = 2;
constexpr uint64_t kResizeRequestTimeoutSeconds = 8;
// Without the flags for flush and FUA the device is write-through: every acknowledged write is durable.
constexpr uint64_t kServerFlags = nbd::kHasFlags | nbd::kSendTrim | nbd::kSendWriteZeroes;
// The driver's 128 requests must fit NbdServer::kMaxConnectionBytes. If unread replies paused the session,
// the driver's sender, timeout handler and receiver could wait for each other.
constexpr std::string_view kMaxRequestKibibytes = "512";

int StoreDeviceIndex(nl_msg* reply, void* index) {
  if (const nlattr* attribute = nlmsg_find_attr(nlmsg_hdr(reply), GENL_HDRLEN, NBD_ATTR_INDEX))
    *static_cast<uint32_t*>(index) = nla_get_u32(attribute);
  return NL_OK;
}

int StoreErrorNumber(sockaddr_nl* /*address*/, nlmsgerr* error, void* error_number) {
  *static_cast<int*>(error_number) = -error->error;
  return NL_STOP;
}

// Returns the index in the reply, if it has one. A message is a page long, so every attribute fits.
absl::StatusOr<uint32_t> RunCommand(uint8_t command, absl::FunctionRef<void(nl_msg*)> add_attributes) {
  const std::unique_ptr<nl_sock, decltype(&nl_socket_free)> socket(nl_socket_alloc(), nl_socket_free);
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> message(nlmsg_alloc(), nlmsg_free);
  const auto make_error = [](int result) {
    return absl::UnavailableError(fmt::format("netlink failed: {}", nl_geterror(result)));
  };
  if (!socket || !message) return make_error(NLE_NOMEM);
  if (const int result = genl_connect(socket.get()); result < 0) return make_error(result);
  const int family = genl_ctrl_resolve(socket.get(), NBD_GENL_FAMILY_NAME);
  if (family == -NLE_OBJ_NOTFOUND) {
    return absl::FailedPreconditionError(
        "the kernel's nbd driver is not loaded, or the daemon is in a network namespace that cannot reach "
        "it; install the package sidewinder-kernel-nbd on that host, or run `modprobe nbd`");
  }
  if (family < 0) return make_error(family);

  uint32_t index = 0;
  int error_number = 0;
  nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, StoreDeviceIndex, &index);
  nl_socket_modify_err_cb(socket.get(), NL_CB_CUSTOM, StoreErrorNumber, &error_number);
  genlmsg_put(message.get(), NL_AUTO_PORT, NL_AUTO_SEQ, family, 0, 0, command, NBD_GENL_VERSION);
  add_attributes(message.get());
  int result = nl_send_auto(socket.get(), message.get());
  if (result >= 0) result = nl_wait_for_ack(socket.get());
  if (error_number != 0)
    return absl::ErrnoToStatus(error_number, fmt::format("the nbd driver refused command={}", command));
  if (result < 0) return make_error(result);
  return index;
}

void AddSocket(nl_msg* message, const FileDescriptor& socket) {
  nlattr* const sockets = nla_nest_start(message, NBD_ATTR_SOCKETS);
  nlattr* const item = nla_nest_start(message, NBD_SOCK_ITEM);
  nla_put_u32(message, NBD_SOCK_FD, socket.get());
  nla_nest_end(message, item);
  nla_nest_end(message, sockets);
}

std::string GetSysfsPath(const Device& device, std::string_view name) {
  return fmt::format("/sys/block/nbd{}/{}", device.index, name);
}

// Returns 0 if the attribute is unreadable.
uint64_t ReadNumberAttribute(const Device& device, std::string_view name) {
  uint64_t number = 0;
  return absl::SimpleAtoi(ReadFile(GetSysfsPath(device, name)).value_or(""), &number) ? number : 0;
}

uint64_t ReadDeviceSize(const Device& device) { return ReadNumberAttribute(device, "size") * kSectorSize; }

absl::Status MakeDisconnectedError(const Device& device) {
  return absl::NotFoundError(GetDeviceNodePath(device.index) + " has been disconnected");
}

absl::Status CheckIdentifier(const Device& device) {
  const auto identifier = ReadFile(GetSysfsPath(device, "backend"));
  if (identifier.ok() ? *identifier != device.identifier + "\n" : absl::IsNotFound(identifier.status()))
    return MakeDisconnectedError(device);
  return identifier.status();
}

absl::Status ReconfigureDevice(const Device& device, absl::FunctionRef<void(nl_msg*)> add_attributes) {
  // The driver compares the identifier too, but accepts any for a device that has none.
  SW_RETURN_IF_ERROR(CheckIdentifier(device));
  const absl::Status status =
      RunCommand(NBD_CMD_RECONFIGURE, [&](nl_msg* message) {
        nla_put_u32(message, NBD_ATTR_INDEX, device.index);
        nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, device.identifier.c_str());
        add_attributes(message);
      }).status();
  return absl::IsNotFound(status) || absl::IsInvalidArgument(status) ? MakeDisconnectedError(device) : status;
}

absl::Status WriteQueueSetting(const Device& device, std::string_view name, std::string_view value) {
  SW_RETURN_IF_ERROR(CheckIdentifier(device));
  const std::string path = GetSysfsPath(device, fmt::format("queue/{}", name));
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.IsOpen() || write(file.get(), value.data(), value.size()) < 0)
    return absl::ErrnoToStatus(errno, "cannot write " + path);
  return absl::OkStatus();
}

absl::Status SetRequestTimeout(const Device& device, uint64_t milliseconds) {
  return WriteQueueSetting(device, "io_timeout", std::to_string(milliseconds));
}

// Requires that the device is empty, so that it has no request to wait for.
absl::Status ConfigureNewDevice(const Device& device, uint64_t size) {
  SW_RETURN_IF_ERROR(SetRequestTimeout(device, kRequestTimeoutMilliseconds));
  // A scheduler changes the tag of a request whose transmission a signal interrupts, which loses its reply.
  SW_RETURN_IF_ERROR(WriteQueueSetting(device, "scheduler", "none"));
  SW_RETURN_IF_ERROR(WriteQueueSetting(device, "max_sectors_kb", kMaxRequestKibibytes));
  return ReconfigureDevice(device, [&](nl_msg* message) { nla_put_u64(message, NBD_ATTR_SIZE_BYTES, size); });
}

// A kernel that waits for the requests in a resize also does so for this setting, but blocks no other call.
absl::Status WaitForRequests(const Device& device) {
  return WriteQueueSetting(device, "max_sectors_kb", kMaxRequestKibibytes);
}

// A request keeps the timeouts that it started with, so each change waits for the older requests.
absl::Status EnableResizeTimeouts(const Device& device) {
  SW_RETURN_IF_ERROR(SetRequestTimeout(device, 1000 * kResizeRequestTimeoutSeconds));
  SW_RETURN_IF_ERROR(WaitForRequests(device));
  SW_RETURN_IF_ERROR(ReconfigureDevice(device, [](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_TIMEOUT, kResizeRequestTimeoutSeconds);
    nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, kResizeDeadConnectionTimeoutSeconds);
  }));
  return WaitForRequests(device);
}

}  // namespace

void PrepareProcess() {
  prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);  // CheckSupport reports a failure.
  prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0);
}

absl::Status CheckSupport() {
  static std::atomic<bool> has_permission = false;  // The driver logs each test of the permission.
  const auto add_index = [](nl_msg* message) { nla_put_u32(message, NBD_ATTR_INDEX, 0); };
  if (has_permission) return RunCommand(NBD_CMD_STATUS, add_index).status();
  // The driver checks the capability first, and then refuses a command without an index.
  const absl::Status status = RunCommand(NBD_CMD_DISCONNECT, [](nl_msg*) {}).status();
  const auto make_error = [](std::string_view requirement) {
    return absl::FailedPreconditionError(
        fmt::format("the host daemon lacks {}; install the package sidewinder-kernel-nbd on that host, and "
                    "restart the daemon",
                    requirement));
  };
  if (absl::IsPermissionDenied(status)) return make_error("CAP_SYS_ADMIN");
  if (!absl::IsInvalidArgument(status)) SW_RETURN_IF_ERROR(status);
  if (prctl(PR_GET_IO_FLUSHER, 0, 0, 0, 0) != 1) return make_error("CAP_SYS_RESOURCE");
  if (!FileDescriptor(open("/sys/module/nbd/uevent", O_WRONLY | O_CLOEXEC)).IsOpen())
    return make_error("CAP_DAC_OVERRIDE or a writable /sys");
  has_permission = true;
  return absl::OkStatus();
}

absl::StatusOr<Device> ConnectDevice(const std::string& identifier, uint64_t size,
                                     const FileDescriptor& socket) {
  // An empty device gets no request. One would keep the default timeout, and delay the queue's settings.
  const auto add_attributes = [&](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, 0);
    nla_put_u64(message, NBD_ATTR_BLOCK_SIZE_BYTES, kSectorSize);
    nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, kDeadConnectionTimeoutSeconds);
    nla_put_u64(message, NBD_ATTR_SERVER_FLAGS, kServerFlags);
    nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, identifier.c_str());
    AddSocket(message, socket);
  };
  SW_RETURN_IF_ERROR(CheckSupport());
  Device device{.identifier = identifier};
  SW_ASSIGN_OR_RETURN(device.index, RunCommand(NBD_CMD_CONNECT, add_attributes));
  const absl::Status status = ConfigureNewDevice(device, size);
  if (status.ok()) return device;
  DisconnectDevice(identifier).IgnoreError();
  return status;
}

absl::Status ReconnectDevice(const Device& device, const FileDescriptor& socket) {
  return ReconfigureDevice(device, [&](nl_msg* message) { AddSocket(message, socket); });
}

absl::Status GrowDevice(const Device& device, uint64_t size) {
  // The call that an earlier daemon started may still run.
  const FileDescriptor lock(open(GetSysfsPath(device, "").c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock.IsOpen() || flock(lock.get(), LOCK_EX) != 0)
    return absl::ErrnoToStatus(errno, "cannot lock " + GetSysfsPath(device, ""));
  const bool is_smaller = ReadDeviceSize(device) < size;
  absl::Status status = is_smaller ? EnableResizeTimeouts(device) : absl::OkStatus();
  // The driver applies the size first, and then the timeouts.
  SW_RETURN_IF_ERROR(ReconfigureDevice(device, [&](nl_msg* message) {
    if (is_smaller && status.ok()) nla_put_u64(message, NBD_ATTR_SIZE_BYTES, size);
    nla_put_u64(message, NBD_ATTR_TIMEOUT, 0);
    nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, kDeadConnectionTimeoutSeconds);
  }));
  status.Update(SetRequestTimeout(device, kRequestTimeoutMilliseconds));
  return status;
}

bool HasFinishedGrowing(const Device& device, uint64_t size) {
  return ReadDeviceSize(device) >= size &&
         ReadNumberAttribute(device, "queue/io_timeout") < 1000 * kResizeRequestTimeoutSeconds;
}

absl::Status DisconnectDevice(const std::string& identifier) {
  const std::map<std::string, uint32_t> indexes = ListIndexesByIdentifier();
  const auto entry = indexes.find(identifier);
  if (entry == indexes.end()) return absl::OkStatus();
  return RunCommand(NBD_CMD_DISCONNECT,
                    [&](nl_msg* message) { nla_put_u32(message, NBD_ATTR_INDEX, entry->second); })
      .status();
}

std::map<std::string, uint32_t> ListIndexesByIdentifier() {
  std::map<std::string, uint32_t> indexes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/sys/block", error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    uint32_t index = 0;
    if (!name.starts_with("nbd") || !absl::SimpleAtoi(name.substr(3), &index)) continue;
    if (const auto text = ReadFile(entry->path() / "backend"); text.ok())
      indexes[std::string(absl::StripSuffix(*text, "\n"))] = index;
  }
  return indexes;
}

std::string GetDeviceNodePath(uint32_t index) { return fmt::format("/dev/nbd{}", index); }

}  // namespace sidewinder::kernel_nbd
