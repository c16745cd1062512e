#include "host/volume_client.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "absl/time/clock.h"
#include "proto/host.grpc.pb.h"
#include "proto/node.grpc.pb.h"
#include "protocol/messages.h"
#include "service/failover_client.h"
#include "service/grant_signature.h"
#include "service/instance_service.h"

namespace sidewinder {
namespace {

constexpr Duration kControllerTimeout = 2s;  // For each controller that is tried.
// The owner cannot cancel a read, so a repeated call would add to its queue. Keepalive pings detect its loss.
constexpr Duration kForwardedReadTimeout = 24h;

auto DiscardReply(StatusCallback callback) {
  return [callback = std::move(callback)](const absl::StatusOr<pb::NodeReply>& reply) mutable {
    callback(reply.status());
  };
}

pb::ReportRecordRequest MakeReportRequest(const pb::MembershipRecord& record) {
  pb::ReportRecordRequest request;
  *request.mutable_record() = record;
  return request;
}

absl::StatusOr<BufferList> ReadFromPeer(FailoverClient& peer, const pb::ForwardReadRequest& request) {
  const auto reply = peer.Call(&pb::HostService::Stub::ForwardRead, request, kForwardedReadTimeout);
  if (!reply.ok()) return reply.status();
  const std::string& data = reply->data();
  uint64_t length = request.length();
  for (const pb::PeerRange& range : request.further_ranges()) length += range.length();
  if (data.size() != length) {
    return absl::DataLossError(fmt::format("the owner returned {} bytes for length={}", data.size(), length));
  }
  return BufferList{Buffer::CopyFrom({reinterpret_cast<const uint8_t*>(data.data()), data.size()})};
}

}  // namespace

template <typename Method, typename Request, typename Callback>
void VolumeClient::CallController(Method method, Request request, Callback callback) {
  pb::VolumeCaller& caller = *request.mutable_caller();
  caller.set_host(resources_.host_name);
  caller.set_instance_id(GetInstanceId());
  caller.set_volume(assignment_.layout().name());
  caller.set_volume_id(assignment_.layout().volume_id());
  CallPool& pool =
      std::is_same_v<Request, pb::HandoverRequest> ? resources_.handover_calls : resources_.controller_calls;
  pool.StartCall(
      loop_,
      [&controllers = resources_.controllers, method, request = std::move(request)] {
        return controllers.Call(method, request, kControllerTimeout, FailoverClient::kUrgentRestartCount);
      },
      std::move(callback));
}

void VolumeClient::AcquireVolume(uint64_t session_id, uint64_t expected_generation,
                                 ResultCallback<pb::Grant> callback) {
  pb::AcquireVolumeRequest request;
  request.set_session_id(session_id);
  request.set_supports_quorum(true);
  request.set_expected_generation(expected_generation);
  auto store_grant = [this, callback = std::move(callback)](absl::StatusOr<pb::Grant> grant) mutable {
    if (grant.ok()) AdoptSignedGrant(grant->signed_grant());
    callback(std::move(grant));
  };
  CallController(&pb::NodeService::Stub::AcquireVolume, std::move(request),
                 scope_.Bind(std::move(store_grant)));
}

void VolumeClient::AdoptSignedGrant(const std::string& signed_grant) {
  if (signed_grant.size() > MappedStateFile::kMaxSignedGrantSize) {
    return spdlog::error("ignoring a grant of {} bytes: the controller's certificate is too large",
                         signed_grant.size());
  }
  if (GetGrantVersion(PeekGrant(signed_grant)) >= GetGrantVersion(PeekGrant(GetSignedGrant()))) {
    state_file_.StoreSignedGrant(signed_grant);
  }
}

void VolumeClient::FetchRecord(uint64_t generation, ResultCallback<pb::MembershipRecord> callback) {
  pb::FetchRecordRequest request;
  request.set_generation(generation);
  CallController(&pb::NodeService::Stub::FetchRecord, std::move(request), std::move(callback));
}

void VolumeClient::ReportRecord(const pb::MembershipRecord& record, StatusCallback callback) {
  CallController(&pb::NodeService::Stub::ReportRecord, MakeReportRequest(record),
                 DiscardReply(std::move(callback)));
}

void VolumeClient::ReportDetach(const pb::MembershipRecord& record, StatusCallback callback) {
  pb::ReportRecordRequest request = MakeReportRequest(record);
  request.set_is_unwritten(is_unwritten_());
  CallController(&pb::NodeService::Stub::ReportDetach, std::move(request), DiscardReply(std::move(callback)));
}

void VolumeClient::FetchBackfillOrder(const pb::SnapshotDescription& snapshot,
                                      ResultCallback<pb::BackfillOrder> callback) {
  pb::BackfillOrderRequest request;
  request.set_snapshot_id(snapshot.snapshot_id());
  CallController(&pb::NodeService::Stub::FetchBackfillOrder, std::move(request), std::move(callback));
}

void VolumeClient::RequestHandover(StatusCallback callback) {
  CallController(&pb::NodeService::Stub::RequestHandover, pb::HandoverRequest(),
                 DiscardReply(std::move(callback)));
}

std::shared_ptr<FailoverClient> VolumeClient::ConnectPeer() {
  if (!peer_ || peer_address_ != assignment_.peer_address() || peer_host_ != assignment_.peer_host()) {
    DisconnectPeer();
    peer_address_ = assignment_.peer_address();
    peer_host_ = assignment_.peer_host();
    peer_ = std::make_shared<FailoverClient>(resources_.transport, std::vector{peer_address_}, Role::kHost,
                                             peer_host_);
  }
  return peer_;
}

void VolumeClient::ExchangePeerState(pb::PeerState state, ResultCallback<pb::PeerState> callback) {
  state.set_volume_id(assignment_.layout().volume_id());
  const auto deadline = std::chrono::steady_clock::now() + PeerLink::kExchangeTimeout;
  resources_.peer_calls.GetPools(assignment_.peer_host())
      .exchanges.StartCall(
          loop_,
          [peer = ConnectPeer(), state = std::move(state), deadline]() -> absl::StatusOr<pb::PeerState> {
            const Duration timeout = deadline - std::chrono::steady_clock::now();
            if (timeout <= 0ns) return absl::DeadlineExceededError("no thread was available for the call");
            return peer->Call(&pb::HostService::Stub::ExchangePeerState, state, timeout);
          },
          std::move(callback));
}

void VolumeClient::ReadFromOwner(std::span<const ByteRange> ranges, ResultCallback<BufferList> callback) {
  pb::ForwardReadRequest request;
  request.set_volume_id(assignment_.layout().volume_id());
  request.set_offset(ranges.front().offset);
  request.set_length(ranges.front().length);
  for (const ByteRange range : ranges.subspan(1)) AppendPeerRange(*request.mutable_further_ranges(), range);
  resources_.peer_calls.GetPools(assignment_.peer_host())
      .reads.StartCall(
          loop_, [peer = ConnectPeer(), request] { return ReadFromPeer(*peer, request); },
          std::move(callback));
}

void VolumeClient::DisconnectPeer() {
  if (peer_) std::exchange(peer_, nullptr)->CancelCalls();
}

}  // namespace sidewinder
