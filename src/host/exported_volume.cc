#include "host/exported_volume.h"

#include <spdlog/spdlog.h>

#include "absl/time/clock.h"
#include "attachment/status_encoding.h"
#include "protocol/messages.h"
#include "service/grant_signature.h"

namespace sidewinder {
namespace {

// Together with two layouts and a grant, these fit the state file.
constexpr int kMaxStoredEventCount = 12;
constexpr size_t kMaxEventDetailLength = 640;

}  // namespace

ExportedVolume::ExportedVolume(UringEventLoop& loop, Network& network, const HostContext& context,
                               std::unique_ptr<MappedStateFile> state_file, Task handle_removed)
    : loop_(loop),
      context_(context),
      state_file_(std::move(state_file)),
      handle_removed_(std::move(handle_removed)),
      client_(loop, context.rpc, *state_file_, [this] { return attachment_.IsUnwritten(); }),
      attachment_(context.config.mirror, {.loop = loop,
                                          .network = network,
                                          .lagging_servers = context.lagging_servers,
                                          .copy_pacer = context.copy_pacer,
                                          .state_file = *state_file_,
                                          .control_plane = client_,
                                          .migration_client = client_,
                                          .handler = *this}),
      sockets_(loop, context.config.sockets, context.config.run_directory, context.devices,
               context.process_readers, attachment_) {
  for (const pb::Event& event : state_file_->content().unreported_events()) context_.reports.AddEvent(event);
}

ExportedVolume::~ExportedVolume() {
  if (handle_removed_) attachment_.RecordDiscardedWrites(sockets_.CountFinalWrites(), "the daemon stops");
}

pb::AttachmentStatus ExportedVolume::GetStatus() const {
  pb::AttachmentStatus status = attachment_.GetStatus();
  const std::string grant = client_.GetSignedGrant();
  status.set_grant_signer_id(
      CoversLayout(PeekGrant(grant), status.assignment().layout()) ? GetGrantSignerId(grant) : 0);
  if (sockets_.IsListening()) {
    status.set_nbd_socket_path(sockets_.nbd_path());
    status.set_vhost_user_socket_path(sockets_.vhost_user_path());
    sockets_.device().AddToStatus(status);
    status.set_has_client(sockets_.HasClient());
    status.set_has_lost_client(sockets_.HasLostClient());
    for (const uint32_t process_id : sockets_.ListRefusedProcesses())
      status.add_refused_process_ids(process_id);
  }
  return status;
}

void ExportedVolume::HandleMirrorEvent(const MirrorEvent& event) {
  if (event.kind == MirrorEvent::Kind::kServing) return;
  pb::Event message;
  message.set_unix_microseconds(absl::ToUnixMicros(absl::Now()));
  message.set_id(loop_.GenerateRandom());
  message.set_kind(GetEventKindName(event.kind));
  message.set_volume(layout().name());
  message.set_server(event.server);
  message.set_host(context_.config.node.name);
  message.set_detail(event.detail.substr(0, kMaxEventDetailLength));
  if (state_file_->content().unreported_events_size() < kMaxStoredEventCount)
    state_file_->StoreEvent(message);
  context_.reports.AddEvent(std::move(message));
}

void ExportedVolume::HandleRemoved() {
  attachment_.RecordDiscardedWrites(sockets_.CountFinalWrites(), "the volume is detached");
  sockets_.device().Unmap();
  if (const absl::Status status = state_file_->RemoveFile(); !status.ok()) spdlog::error(status.ToString());
  context_.reports.RequestHeartbeat();
  std::exchange(handle_removed_, nullptr)();
}

}  // namespace sidewinder
