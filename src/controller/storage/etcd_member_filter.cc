#include "controller/storage/etcd_member_filter.h"

#include <spdlog/spdlog.h>

#include "base/cluster_id.h"
#include "base/status_macros.h"
#include "controller/storage/etcd_client.h"
#include "controller/storage/stored_format.h"
#include "proto/etcd.grpc.pb.h"
#include "service/wakeup_signal.h"

namespace sidewinder {
namespace {

// Shorter than any restart of etcd, so that the member which has answered is still the one at the address.
constexpr Duration kMemberAnswerLifetime = 100ms;
constexpr Duration kMemberPollInterval = 1s;
constexpr Duration kUnselectedPollInterval = 100ms;
constexpr Duration kSelectionTimeout = 100ms;

}  // namespace

EtcdMemberFilter::EtcdMemberFilter(const RpcTransport& transport, const std::vector<std::string>& endpoints) {
  for (const std::string& endpoint : endpoints) {
    clients_.push_back(std::make_unique<FailoverClient>(transport, std::vector{endpoint}, Role::kEtcd));
    members_.push_back({.endpoint = endpoint});
  }
  for (size_t index = 0; index < endpoints.size(); ++index)
    threads_.emplace_back(
        [this, index](const std::stop_token& stop_token) { PollMember(stop_token, index); });
}

EtcdMemberFilter::~EtcdMemberFilter() {
  for (const auto& client : clients_) client->CancelCalls();
}

absl::Status EtcdMemberFilter::CheckMember(size_t index, const FailoverClient::AttemptRunner& run_attempt) {
  std::unique_lock lock(mutex_);
  const Member& member = members_[index];
  if (member.etcd_id == 0 || MonotonicTime::clock::now() > member.answer_time + kMemberAnswerLifetime) {
    lock.unlock();
    SW_RETURN_IF_ERROR(QueryMember(index, run_attempt));
    lock.lock();
  }
  selection_changed_.wait_for(lock, kSelectionTimeout, [this] { return selected_etcd_id_ != 0; });
  const std::string reason = GetRefusalReason(member);
  return reason.empty() ? absl::OkStatus() : absl::UnavailableError(reason);
}

bool EtcdMemberFilter::IsSelected(const etcd::ResponseHeader& header) const {
  const std::lock_guard lock(mutex_);
  return header.cluster_id() == selected_etcd_id_;
}

std::vector<std::string> EtcdMemberFilter::ListRefusedMembers() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> reasons;
  for (const Member& member : members_) {
    std::string reason = member.etcd_id == 0 ? "" : GetRefusalReason(member);
    if (!reason.empty()) reasons.push_back(std::move(reason));
  }
  return reasons;
}

absl::Status EtcdMemberFilter::QueryMember(size_t index, const FailoverClient::AttemptRunner& run_attempt) {
  etcd::RangeRequest request;
  request.set_key(MakeClusterKey());
  request.set_serializable(true);
  etcd::RangeResponse response;
  SW_RETURN_IF_ERROR(run_attempt([&](const auto& channel, grpc::ClientContext& context) {
    return etcd::KV::Stub(channel).Range(&context, request, &response);
  }));
  pb::StoredValue value;  // FleetCache reports a value that cannot be decoded.
  for (const auto& entry : response.kvs()) value = DecodeValue(entry.key(), entry.value()).value_or(value);
  const std::lock_guard lock(mutex_);
  Member& member = members_[index];
  if (member.etcd_id != response.header().cluster_id()) {
    member.peer_endpoints.clear();
    member.peer_count = 0;
  }
  member.etcd_id = response.header().cluster_id();
  member.cluster_id = value.cluster().cluster_id();
  member.answer_time = MonotonicTime::clock::now();
  SelectEtcd();
  if (member.etcd_id == selected_etcd_id_) BindClusterId(member.cluster_id);
  return absl::OkStatus();
}

void EtcdMemberFilter::PollMember(const std::stop_token& stop_token, size_t index) {
  FailoverClient& client = *clients_[index];
  const auto run_attempt = [&](const FailoverClient::Attempt& attempt) {
    return client.RunAttempts(EtcdClient::kDefaultTimeout, attempt);
  };
  std::string last_reason;
  while (!stop_token.stop_requested()) {
    const bool has_answered = QueryMember(index, run_attempt).ok();
    std::unique_lock lock(mutex_);
    Member& member = members_[index];
    if (!has_answered) member.etcd_id = 0;
    member.has_poll_failed = !has_answered;
    if (has_answered && selected_etcd_id_ == 0) {
      lock.unlock();
      const auto list =
          client
              .Call(&etcd::Cluster::Stub::MemberList, etcd::MemberListRequest(), EtcdClient::kDefaultTimeout)
              .value_or(etcd::MemberListResponse());
      lock.lock();
      member.peer_count = list.members_size();
      for (const auto& peer : list.members()) {
        for (const std::string& url : peer.client_urls())
          member.peer_endpoints.insert(url.substr(url.rfind('/') + 1));
      }
      SelectEtcd();
    }
    const std::string reason = has_answered ? GetRefusalReason(member) : "";
    if (std::exchange(last_reason, reason) != reason && !reason.empty())
      spdlog::error("not using etcd: {}", reason);
    const Duration interval = selected_etcd_id_ == 0 ? kUnselectedPollInterval : kMemberPollInterval;
    lock.unlock();
    WakeupSignal().WaitFor(stop_token, interval);
  }
}

// The URLs of an etcd that does not advertise the endpoint of `candidate` show nothing about other endpoints,
// which may be DNS names or proxies too. Its size still exposes a reinstalled member.
bool EtcdMemberFilter::MayBePeer(const Member& candidate, const Member& silent_member) const {
  return candidate.peer_endpoints.contains(silent_member.endpoint) ||
         (!candidate.peer_endpoints.contains(candidate.endpoint) && silent_member.has_poll_failed &&
          2 * candidate.peer_count > members_.size());
}

// At the start, silent endpoints count too, so a controller needs to reach only one member.
void EtcdMemberFilter::SelectEtcd() {
  for (const Member& candidate : members_) {
    if (candidate.etcd_id == 0 || candidate.etcd_id == selected_etcd_id_ ||
        IsForeignCluster(candidate.cluster_id))
      continue;
    const size_t member_count = std::ranges::count_if(members_, [&](const Member& member) {
      return member.etcd_id == 0 ? selected_etcd_id_ == 0 && MayBePeer(candidate, member)
                                 : member.etcd_id == candidate.etcd_id;
    });
    if (2 * member_count <= members_.size()) continue;
    selected_etcd_id_ = candidate.etcd_id;
    selection_changed_.notify_all();
  }
}

std::string EtcdMemberFilter::GetRefusalReason(const Member& member) const {
  if (member.etcd_id == 0) return member.endpoint + " does not answer";
  if (IsForeignCluster(member.cluster_id))
    return DescribeClusterMismatch(member.endpoint, member.cluster_id, "the controller");
  if (member.etcd_id == selected_etcd_id_) return "";
  return fmt::format("{} is a member of etcd cluster {:x}, which lacks a majority of etcd_endpoints",
                     member.endpoint, member.etcd_id);
}

}  // namespace sidewinder
