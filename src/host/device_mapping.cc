#include "host/device_mapping.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>

#include "base/status_macros.h"
#include "frontend/kernel_nbd/resize_process.h"
#include "host/client_process.h"

namespace sidewinder {
namespace {

// The kernel drops a new socket until it has noticed the end of the previous one.
constexpr Duration kDeviceReconnectDelay = 10ms;
constexpr Duration kDeviceRetryInterval = 250ms;
constexpr Duration kMaxWaitBeforeResize = 1s;

absl::StatusOr<uint32_t> ConnectOrReconnect(const std::string& identifier, std::optional<uint32_t> index,
                                            uint64_t size, FileDescriptor socket) {
  if (index) {
    SW_RETURN_IF_ERROR(kernel_nbd::ReconnectDevice({*index, identifier}, socket));
    return *index;
  }
  SW_ASSIGN_OR_RETURN(const kernel_nbd::Device device, kernel_nbd::ConnectDevice(identifier, size, socket));
  return device.index;
}

}  // namespace

DeviceMapping::DeviceMapping(UringEventLoop& loop, DeviceDirectory& directory, Attachment& attachment,
                             Owner& owner)
    : loop_(loop),
      directory_(directory),
      attachment_(attachment),
      owner_(owner),
      record_(directory.TakeInheritedDevice(attachment.assignment().layout().volume_id())),
      update_timer_(loop) {}

void DeviceMapping::Update() {
  const pb::Assignment& assignment = attachment_.assignment();
  if (record_ && record_->sequence < std::max(assignment.min_client_sequence(), assignment.return_sequence()))
    Unmap();
  // A restore of etcd can lose `maps_device`, so its absence does not end a mapping.
  if (!record_ && assignment.maps_device()) {
    if (const absl::Status status = owner_.CheckNewDevice(); !status.ok()) return HandleError(status);
    record_ = {.volume_id = assignment.layout().volume_id(),
               .sequence = assignment.sequence(),
               .nonce = static_cast<uint32_t>(loop_.GenerateRandom())};
  }
  owner_.HandleDeviceChange();
  // The size is 0 until a restarted daemon has started the attachment, which then calls this again.
  if (!record_ || is_calling_driver_ || attachment_.device().GetSize() == 0) return;
  if (!is_connected_) return Connect();
  if (!is_resizing_ && device_size_ < attachment_.device().GetSize()) Resize();
}

void DeviceMapping::Unmap() {
  update_timer_.Cancel();
  status_ = absl::OkStatus();
  if (!record_) return;
  scope_.Reset();
  owner_.CloseDeviceSession(*GetGuestId());
  directory_.RemoveDevice(*record_);
  if (record_->index) {
    spdlog::info("volume={} is no longer {}", attachment_.assignment().layout().name(),
                 kernel_nbd::GetDeviceNodePath(*record_->index));
  }
  record_.reset();
  device_size_ = 0;
  is_connected_ = is_calling_driver_ = false;
  SetResizing(false);
  owner_.HandleDeviceChange();
}

void DeviceMapping::Revoke() {
  if (!record_) return;
  directory_.RemoveLink(record_->volume_id);
  loop_.Post(scope_.Bind([this] {
    Unmap();
    Update();
  }));
}

std::optional<uint64_t> DeviceMapping::GetGuestId() const {
  constexpr uint64_t kDeviceBit = uint64_t{1} << 41;  // Above the inode number of any pidfd.
  if (!record_) return std::nullopt;
  return ProcessIdentity{.start_time = kDeviceBit | record_->nonce}.Encode();
}

void DeviceMapping::AddToStatus(pb::AttachmentStatus& status) const {
  if (record_ && record_->index) status.set_device_node(kernel_nbd::GetDeviceNodePath(*record_->index));
  status.set_device_error(std::string(status_.message()));
}

void DeviceMapping::Connect() {
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0)
    return HandleError(absl::ErrnoToStatus(errno, "socketpair"));
  FileDescriptor socket(descriptors[0]);
  fcntl(socket.get(), F_SETFL, O_NONBLOCK);
  const uint64_t size = attachment_.device().GetSize();
  if (!record_->index) device_size_ = size;
  is_calling_driver_ = true;
  directory_.driver_calls().StartCall(
      loop_,
      [identifier = directory_.FormatIdentifier(*record_), index = record_->index, size,
       kernel_socket = FileDescriptor(descriptors[1])]() mutable {
        return ConnectOrReconnect(identifier, index, size, std::move(kernel_socket));
      },
      scope_.Bind([this, socket = std::move(socket)](const absl::StatusOr<uint32_t>& index) mutable {
        HandleConnectResult(index, std::move(socket));
      }));
}

void DeviceMapping::HandleConnectResult(const absl::StatusOr<uint32_t>& index, FileDescriptor socket) {
  is_calling_driver_ = false;
  if (!index.ok()) return HandleError(index.status());
  if (!std::exchange(record_->index, *index)) {
    if (const absl::Status status = directory_.CreateLink(*record_); !status.ok()) {
      Unmap();
      return HandleError(status);
    }
    spdlog::info("volume={} is {}", attachment_.assignment().layout().name(),
                 kernel_nbd::GetDeviceNodePath(*index));
  }
  status_ = absl::OkStatus();
  is_connected_ = true;
  ScheduleUpdate(kDeviceRetryInterval);  // A resize follows only once the kernel has kept the socket.
  owner_.StartDeviceSession(std::move(socket), *GetGuestId(),
                            std::shared_ptr<void>(nullptr, scope_.Bind([this](void*) {
                              is_connected_ = false;
                              ScheduleUpdate(kDeviceReconnectDelay);
                            })));
}

void DeviceMapping::SetResizing(bool is_resizing) {
  is_resizing_ = is_resizing;
  // Deferring the resize would not do: a limit's queue can grow during it, and may never be empty.
  attachment_.rate_limiter().SetMaxDelay(is_resizing ? std::optional(kMaxWaitBeforeResize) : std::nullopt);
}

void DeviceMapping::Resize() {
  // A request that waits for several seconds during a resize fails.
  if (attachment_.GetStatus().activity().oldest_wait_microseconds() * 1us >= kMaxWaitBeforeResize)
    return ScheduleUpdate(kDeviceRetryInterval);
  const uint64_t size = attachment_.device().GetSize();
  SetResizing(true);
  auto handle_result = scope_.Bind([this, size](const absl::Status& status) {
    SetResizing(false);
    if (!status.ok()) return HandleError(status);
    status_ = absl::OkStatus();
    device_size_ = size;
    Update();
  });
  kernel_nbd::StartResizeProcess(
      {*record_->index, directory_.FormatIdentifier(*record_)}, size,
      [inbox = loop_.inbox(), handle_result](const absl::Status& status) {
        inbox->Post([handle_result = handle_result, status]() mutable { handle_result(status); });
      });
}

void DeviceMapping::HandleError(const absl::Status& status) {
  if (status != status_) {
    spdlog::warn("volume={}: block device: {}", attachment_.assignment().layout().name(),
                 std::string(status.message()));
  }
  if (absl::IsNotFound(status)) Unmap();
  status_ = status;
  ScheduleUpdate(kDeviceRetryInterval);
}

void DeviceMapping::ScheduleUpdate(Duration delay) {
  update_timer_.Start(delay, [this] { Update(); });
}

}  // namespace sidewinder
