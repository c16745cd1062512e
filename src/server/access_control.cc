#include "server/access_control.h"

#include <fmt/format.h>

#include "proto/access.grpc.pb.h"
#include "service/cluster_binding.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxQueuedEventCount = 100;  // The limit of one ReportEvents call.

class GrantService final : public pb::GrantService::Service {
 public:
  explicit GrantService(DiskPool& disks) : disks_(disks) {}

  grpc::Status ApplyGrants(grpc::ServerContext* context, const pb::AccessGrantList* request,
                           pb::ApplyGrantsReply*) override {
    const absl::Status status = RequireOwnController(*context);
    return ToGrpcStatus(status.ok() ? disks_.ApplyGrants(*request) : status);
  }

 private:
  DiskPool& disks_;
};

}  // namespace

class AccessControl::Peer final : public HostPeer {
 public:
  Peer(AccessControl& control, std::string host) : control_(control), host_(std::move(host)) {}
  ~Peer() override {
    const std::lock_guard lock(control_.mutex_);
    --control_.connection_counts_[host_];
  }

  std::optional<pb::AccessGrant> VerifyGrant(const std::string& signed_grant) override {
    return control_.verifier_->VerifyGrant(signed_grant, host_);
  }
  void ReportRefusal(const std::string& reason) override { control_.RecordRefusal(host_, reason); }

 private:
  AccessControl& control_;
  const std::string host_;
};

AccessControl::AccessControl(const NodeConfig& config) : server_(config.name) {
  if (config.tls) verifier_.emplace(config.tls->ca_file);
}

absl::StatusOr<std::unique_ptr<HostPeer>> AccessControl::CreatePeer(const std::string& host) {
  if (!verifier_) return nullptr;
  if (std::unique_lock lock(mutex_); connection_counts_[host] < kMaxHostConnectionCount) {
    ++connection_counts_[host];
  } else {
    lock.unlock();
    const std::string reason =
        fmt::format("the host has reached the limit of {} data connections", kMaxHostConnectionCount);
    RecordRefusal(host, reason);
    return absl::ResourceExhaustedError(reason);
  }
  verifier_->LoadFiles().IgnoreError();  // The TLS handshake has logged an invalid file.
  return std::make_unique<Peer>(*this, host);
}

void AccessControl::RecordRefusal(const std::string& host, const std::string& reason) {
  std::optional<pb::Event> event = event_limiter_.MakeRefusalEvent(host, reason);
  if (!event) return;
  event->set_server(server_);
  const std::lock_guard lock(mutex_);
  if (events_.size() < kMaxQueuedEventCount) events_.push_back(*std::move(event));
}

std::vector<pb::Event> AccessControl::PeekEvents() const {
  const std::lock_guard lock(mutex_);
  return events_;
}

void AccessControl::RemoveEvents(size_t count) {
  const std::lock_guard lock(mutex_);
  events_.erase(events_.begin(), events_.begin() + static_cast<ptrdiff_t>(count));
}

std::shared_ptr<grpc::Service> CreateGrantService(DiskPool& disks) {
  return std::make_shared<GrantService>(disks);
}

}  // namespace sidewinder
