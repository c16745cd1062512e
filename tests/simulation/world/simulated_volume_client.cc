#include "tests/simulation/world/simulated_volume_client.h"

#include "tests/simulation/world/unsigned_grants.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {

template <typename Method, typename Request, typename Callback>
void SimulatedVolumeClient::CallController(Method method, Request request, Callback callback) {
  const pb::VolumeLayout& layout = state_file_.content().assignment().layout();
  pb::VolumeCaller& caller = *request.mutable_caller();
  caller.set_host(host_.name());
  caller.set_volume(layout.name());
  caller.set_volume_id(layout.volume_id());
  world_.controller().ReceiveCall(host_, method, std::move(request), std::move(callback));
}

void SimulatedVolumeClient::AcquireVolume(uint64_t session_id, uint64_t expected_generation,
                                          ResultCallback<pb::Grant> callback) {
  pb::AcquireVolumeRequest request;
  request.set_session_id(session_id);
  request.set_supports_quorum(true);
  request.set_expected_generation(expected_generation);
  ResultCallback<pb::Grant> store_grant =
      scope_.Bind([this, callback = std::move(callback)](absl::StatusOr<pb::Grant> grant) mutable {
        if (grant.ok()) state_file_.AdoptGrant(grant->signed_grant());
        callback(std::move(grant));
      });
  CallController(&NodeRequestHandler::AcquireVolume, request, std::move(store_grant));
}

void SimulatedVolumeClient::FetchRecord(uint64_t generation, ResultCallback<pb::MembershipRecord> callback) {
  pb::FetchRecordRequest request;
  request.set_generation(generation);
  CallController(&NodeRequestHandler::FetchRecord, request, std::move(callback));
}

void SimulatedVolumeClient::ReportRecord(const pb::MembershipRecord& record, StatusCallback callback) {
  pb::ReportRecordRequest request;
  *request.mutable_record() = record;
  CallController(&NodeRequestHandler::ReportRecord, request, std::move(callback));
}

void SimulatedVolumeClient::ReportDetach(const pb::MembershipRecord& record, StatusCallback callback) {
  pb::ReportRecordRequest request;
  *request.mutable_record() = record;
  CallController(&NodeRequestHandler::ReportDetach, request, std::move(callback));
}

void SimulatedVolumeClient::FetchBackfillOrder(const pb::SnapshotDescription& snapshot,
                                               ResultCallback<pb::BackfillOrder> callback) {
  if (!world_.config().controller_manages_snapshots) {
    pb::BackfillOrder order;
    order.set_signed_order(MakeUnsignedOrder(state_file_.content().assignment().layout().volume_id(),
                                             snapshot, /*is_backfill=*/true));
    return host_.loop().Post([order, callback = std::move(callback)]() mutable { callback(order); });
  }
  pb::BackfillOrderRequest request;
  request.set_snapshot_id(snapshot.snapshot_id());
  CallController(&NodeRequestHandler::FetchBackfillOrder, request, std::move(callback));
}

void SimulatedVolumeClient::RequestHandover(StatusCallback callback) {
  CallController(&NodeRequestHandler::RequestHandover, pb::HandoverRequest(), std::move(callback));
}

template <typename Result, typename Serve>
void SimulatedVolumeClient::CallPeer(Serve serve, ResultCallback<Result> callback) {
  const pb::Assignment& assignment = state_file_.content().assignment();
  SimulatedHost& peer = assignment.peer_host().empty() ? host_ : world_.FindHost(assignment.peer_host());
  auto handler = [&peer, serve = std::move(serve), volume_id = assignment.layout().volume_id()](auto reply) {
    SimulatedAttachment* attachment = peer.FindAttachment(volume_id);
    if (attachment == nullptr) return reply(absl::NotFoundError("the volume is not attached"));
    serve(attachment->product(), std::move(reply));
  };
  host_.CallNode<absl::StatusOr<Result>>(peer, std::move(handler), std::move(callback));
}

void SimulatedVolumeClient::ReadFromOwner(std::span<const ByteRange> ranges,
                                          ResultCallback<BufferList> callback) {
  CallPeer<BufferList>(
      [ranges = std::vector(ranges.begin(), ranges.end())](Attachment& attachment, auto reply) {
        attachment.ServeForwardedReads(ranges, std::move(reply));
      },
      std::move(callback));
}

void SimulatedVolumeClient::ExchangePeerState(pb::PeerState state, ResultCallback<pb::PeerState> callback) {
  CallPeer<pb::PeerState>(
      [state = std::move(state)](Attachment& attachment, auto reply) {
        reply(attachment.router().ServePeerExchange(state));
      },
      std::move(callback));
}

}  // namespace sidewinder
