#include "controller/storage/grpc_etcd_client.h"

#include <fmt/format.h>

#include <climits>

#include "absl/strings/match.h"
#include "base/status_macros.h"
#include "controller/storage/etcd_member_filter.h"
#include "proto/etcd.grpc.pb.h"
#include "service/failover_client.h"

namespace sidewinder {
namespace {

constexpr int kScanPageSize = 10'000;
constexpr Duration kWatchLifetime = 24h;
constexpr Duration kMaxBatchDelay = 10ms;

// As a key it precedes all others; as the end of a range it means no end.
std::string MakeZeroKey() { return std::string(1, '\0'); }

etcd::RangeRequest MakeRevisionRequest() {
  etcd::RangeRequest request;
  request.set_key(MakeZeroKey());
  return request;
}

std::unique_ptr<FailoverClient> CreateMemberClient(const RpcTransport& transport,
                                                   const std::vector<std::string>& endpoints,
                                                   EtcdMemberFilter& filter) {
  return std::make_unique<FailoverClient>(transport, endpoints, Role::kEtcd, /*peer_name=*/"",
                                          std::bind_front(&EtcdMemberFilter::CheckMember, &filter));
}

}  // namespace

GrpcEtcdClient::GrpcEtcdClient(const RpcTransport& transport, const std::vector<std::string>& endpoints)
    : filter_(std::make_unique<EtcdMemberFilter>(transport, endpoints)),
      watch_members_(CreateMemberClient(transport, endpoints, *filter_)),
      members_(CreateMemberClient(transport, endpoints, *filter_)),
      batcher_(std::bind_front(&GrpcEtcdClient::RunTransaction, this), kMaxBatchDelay) {
  // A linearizable read also fails on a member that runs but has no leader.
  const auto probe = [this](const auto& channel, grpc::ClientContext& context) {
    etcd::RangeResponse response;
    const uint64_t known_term = probed_raft_term_;
    grpc::Status status = etcd::KV::Stub(channel).Range(&context, MakeRevisionRequest(), &response);
    if (!status.ok() || response.header().raft_term() == known_term) return status;
    // An election can lose a write, and still end before any probe times out.
    probed_raft_term_ = response.header().raft_term();
    return grpc::Status(grpc::StatusCode::UNAVAILABLE, "etcd has a new leader");
  };
  members_->StartProbing(probe, std::bind_front(&FailoverClient::MoveCallsToServer, watch_members_.get()));
}

GrpcEtcdClient::~GrpcEtcdClient() = default;

std::vector<std::string> GrpcEtcdClient::ListRefusedMembers() const { return filter_->ListRefusedMembers(); }

// A linearizable call sees at least every revision that was known before it began, unless etcd was restored.
template <typename Method, typename Request>
auto GrpcEtcdClient::CallLinearizable(Method method, const Request& request, Duration timeout) {
  const uint64_t regression_count = regression_count_;
  const int64_t known_revision = highest_revision_;
  auto response = members_->Call(method, request, timeout, FailoverClient::kUrgentRestartCount);
  if (!response.ok()) {
    response = ConvertError(response.status());
  } else if (!filter_->IsSelected(response->header())) {
    response = ConvertError(absl::UnavailableError("a member of another etcd cluster has answered"));
  } else if (const int64_t revision = response->header().revision(); revision >= known_revision) {
    RecordRevision(revision, regression_count);
    if (probed_raft_term_ == 0) probed_raft_term_ = response->header().raft_term();
  } else {
    const std::lock_guard lock(mutex_);
    if (regression_count_ == regression_count) {
      highest_revision_ = revision;
      ++regression_count_;
    }
    response = absl::UnavailableError(
        fmt::format("etcd went back from revision {} to {}", known_revision, revision));
  }
  return response;
}

void GrpcEtcdClient::RecordRevision(int64_t revision, uint64_t regression_count) {
  const std::lock_guard lock(mutex_);
  if (regression_count_ == regression_count && revision > highest_revision_) highest_revision_ = revision;
}

absl::Status GrpcEtcdClient::ConvertError(const absl::Status& status) {
  ++error_count_;
  return absl::UnavailableError("etcd is unavailable: " + std::string(status.message()));
}

absl::StatusOr<int64_t> GrpcEtcdClient::ReadRevision(Duration timeout) {
  SW_ASSIGN_OR_RETURN(const auto response,
                      CallLinearizable(&etcd::KV::Stub::Range, MakeRevisionRequest(), timeout));
  return response.header().revision();
}

absl::StatusOr<etcd::TxnResponse> GrpcEtcdClient::RunTransaction(const etcd::TxnRequest& request) {
  return CallLinearizable(&etcd::KV::Stub::Txn, request, kDefaultTimeout);
}

absl::StatusOr<int64_t> GrpcEtcdClient::ScanKeys(const EntryVisitor& visit_entry) {
  etcd::RangeRequest request;
  request.set_key(MakeZeroKey());
  request.set_range_end(MakeZeroKey());
  request.set_limit(kScanPageSize);
  while (true) {
    SW_ASSIGN_OR_RETURN(const auto page, CallLinearizable(&etcd::KV::Stub::Range, request, 5s));
    if (request.revision() == 0) request.set_revision(page.header().revision());
    for (const auto& entry : page.kvs()) visit_entry(entry);
    if (!page.more() || page.kvs().empty()) return request.revision();
    request.set_key(page.kvs().rbegin()->key() + '\0');
  }
}

absl::Status GrpcEtcdClient::WatchKeys(int64_t revision, const ChangeHandler& apply_changes) {
  const uint64_t regression_count = regression_count_;
  const auto set_watch_context = [this](grpc::ClientContext* context) {
    const std::lock_guard lock(mutex_);
    watch_context_ = context;
  };
  const auto watch = [&](const auto& channel, grpc::ClientContext& context) {
    // A watch on a restored etcd would silently wait for `revision`.
    if (!ReadRevision(kDefaultTimeout).ok() || regression_count_ != regression_count) {
      return grpc::Status(grpc::StatusCode::ABORTED, "cannot confirm etcd's revision");
    }
    context.AddMetadata("hasleader", "true");  // A member that loses its quorum ends the stream.
    set_watch_context(&context);
    const auto stream = etcd::Watch::Stub(channel).Watch(&context);
    etcd::WatchRequest request;
    request.mutable_create_request()->set_key(MakeZeroKey());
    request.mutable_create_request()->set_range_end(MakeZeroKey());
    // etcd 3.4 accepts a watch that starts at the compaction revision, but omits that revision's deletes. So
    // the watch starts at a revision that is already applied.
    request.mutable_create_request()->set_start_revision(revision);
    stream->Write(request);
    etcd::WatchResponse response;
    while (stream->Read(&response) && !response.canceled() && filter_->IsSelected(response.header()) &&
           regression_count_ == regression_count) {
      auto& events = *response.mutable_events();
      const auto is_new = [&](const auto& event) { return event.kv().mod_revision() > revision; };
      events.erase(events.begin(), std::find_if(events.begin(), events.end(), is_new));
      if (events.empty()) continue;
      revision = response.events().rbegin()->kv().mod_revision();
      RecordRevision(revision, regression_count);
      apply_changes(response);
    }
    set_watch_context(nullptr);
    context.TryCancel();
    const grpc::Status status = stream->Finish();
    return response.canceled() ? grpc::Status(grpc::StatusCode::OUT_OF_RANGE, "etcd cancelled the watch")
                               : status;
  };
  return watch_members_->RunAttempts(kWatchLifetime, watch, /*max_restart_count=*/INT_MAX);
}

void GrpcEtcdClient::InterruptWatch() {
  const std::lock_guard lock(mutex_);
  if (watch_context_ != nullptr) watch_context_->TryCancel();
}

absl::Status GrpcEtcdClient::CompactHistory(int64_t revision) {
  etcd::CompactionRequest request;
  request.set_revision(revision);
  const absl::Status status = members_->Call(&etcd::KV::Stub::Compact, request, kDefaultTimeout).status();
  // OutOfRange: that history is already compacted, or a restore has removed it.
  return status.ok() || absl::IsOutOfRange(status) ? absl::OkStatus() : ConvertError(status);
}

absl::StatusOr<bool> GrpcEtcdClient::HasSpaceAlarm(Duration timeout) {
  const auto response = members_->Call(&etcd::Maintenance::Stub::Status, etcd::StatusRequest(), timeout);
  if (!response.ok()) return ConvertError(response.status());
  return std::ranges::any_of(response->errors(),
                             [](const std::string& error) { return absl::StrContains(error, "NOSPACE"); });
}

absl::StatusOr<etcd::StatusResponse> GrpcEtcdClient::ReadRaftStatus(int64_t min_revision) {
  const auto response =
      members_->Call(&etcd::Maintenance::Stub::Status, etcd::StatusRequest(), kDefaultTimeout);
  if (!response.ok()) return ConvertError(response.status());
  if (response->header().revision() < min_revision)
    return absl::UnavailableError("the etcd member lags behind");
  return *response;
}

absl::StatusOr<int64_t> GrpcEtcdClient::GrantLease(std::chrono::seconds time_to_live) {
  etcd::LeaseGrantRequest request;
  request.set_ttl_seconds(time_to_live.count());
  const auto response = members_->Call(&etcd::Lease::Stub::LeaseGrant, request, kDefaultTimeout);
  if (!response.ok()) return ConvertError(response.status());
  return response->id();
}

absl::StatusOr<bool> GrpcEtcdClient::RenewLease(int64_t lease_id) {
  etcd::LeaseRequest request;
  request.set_id(lease_id);
  etcd::LeaseResponse response;
  const absl::Status status =
      members_->RunAttempts(kDefaultTimeout, [&](const auto& channel, grpc::ClientContext& context) {
        const auto stream = etcd::Lease::Stub(channel).LeaseKeepAlive(&context);
        if (stream->Write(request) && stream->Read(&response)) stream->WritesDone();
        return stream->Finish();
      });
  if (!status.ok()) return ConvertError(status);
  return response.ttl_seconds() > 0;
}

absl::StatusOr<std::chrono::seconds> GrpcEtcdClient::ReadLeaseTimeToLive(int64_t lease_id) {
  etcd::LeaseRequest request;
  request.set_id(lease_id);
  const auto response = members_->Call(&etcd::Lease::Stub::LeaseTimeToLive, request, kDefaultTimeout);
  if (!response.ok()) return ConvertError(response.status());
  return std::chrono::seconds(response->ttl_seconds());
}

void GrpcEtcdClient::CancelCalls() {
  members_->CancelCalls();
  watch_members_->CancelCalls();
}

}  // namespace sidewinder
