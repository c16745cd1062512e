#include "replica/replica_table.h"

#include "fmt/format.h"
#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxOrderCount = 4096;

}  // namespace

absl::Status ReplicaTable::LoadReplicas() {
  for (const ReplicaId replica_id : store_.ListReplicas()) {
    pb::ReplicaMetadata metadata;
    if (!metadata.ParseFromString(store_.GetMetadata(replica_id))) {
      return absl::DataLossError(fmt::format("the metadata of replica_id={:016x} is malformed", replica_id));
    }
    replicas_[replica_id] = std::make_unique<Replica>(store_, replica_id, std::move(metadata), false);
  }
  return absl::OkStatus();
}

Replica* ReplicaTable::FindReplica(ReplicaId replica_id) const {
  const auto entry = replicas_.find(replica_id);
  return entry == replicas_.end() ? nullptr : entry->second.get();
}

void ReplicaTable::CreateReplica(ReplicaId replica_id, VolumeId volume_id, StatusCallback callback) {
  QueueOrder(
      replica_id, [=, this] { StartCreate(replica_id, volume_id); }, std::move(callback));
}

void ReplicaTable::DeleteReplica(ReplicaId replica_id, StatusCallback callback) {
  QueueOrder(
      replica_id, [=, this] { StartDelete(replica_id); }, std::move(callback));
}

void ReplicaTable::QueueOrder(ReplicaId replica_id, Task start, StatusCallback callback) {
  if (order_count_ >= kMaxOrderCount) {
    return PostResult(std::move(callback),
                      absl::UnavailableError(
                          fmt::format("{} creations and deletions are waiting for the disk", order_count_)));
  }
  ++order_count_;
  std::deque<Order>& orders = orders_[replica_id];
  orders.push_back({std::move(start), std::move(callback)});
  if (orders.size() == 1) loop_.Post(scope_.Bind(std::move(orders.front().start)));
}

void ReplicaTable::FinishOrder(ReplicaId replica_id, absl::Status status) {
  std::deque<Order>& orders = orders_.at(replica_id);
  PostResult(std::move(orders.front().callback), std::move(status));
  orders.pop_front();
  --order_count_;
  if (orders.empty()) {
    orders_.erase(replica_id);
  } else {
    loop_.Post(scope_.Bind(std::move(orders.front().start)));
  }
}

void ReplicaTable::StartCreate(ReplicaId replica_id, VolumeId volume_id) {
  if (replicas_.contains(replica_id)) return FinishOrder(replica_id, absl::OkStatus());
  pb::ReplicaMetadata metadata;
  metadata.set_volume_id(volume_id);
  store_.CreateReplica(replica_id, metadata.SerializeAsString(), [=, this](absl::Status status) {
    if (status.ok()) replicas_[replica_id] = std::make_unique<Replica>(store_, replica_id, metadata, true);
    FinishOrder(replica_id, std::move(status));
  });
}

// After a failure the replica stays hidden from hosts, since the store may have freed part of it.
void ReplicaTable::StartDelete(ReplicaId replica_id) {
  const auto delete_from_store = [this, replica_id] {
    store_.DeleteReplica(replica_id, [this, replica_id](const absl::Status& status) {
      FinishOrder(replica_id, absl::IsNotFound(status) ? absl::OkStatus() : status);
    });
  };
  auto entry = replicas_.extract(replica_id);
  if (entry.empty()) return delete_from_store();
  Order& order = orders_.at(replica_id).front();
  order.deleted_replica = std::move(entry.mapped());
  order.deleted_replica->EndStreamAndDrain(delete_from_store);
}

void ReplicaTable::CheckMark(WriteMark mark, StatusCallback callback) {
  if (IsMarkCovered(mark, store_.GetMountHistory())) return PostResult(std::move(callback), absl::OkStatus());
  if (pending_flag_count_ > 0) {
    return PostResult(std::move(callback), absl::UnavailableError("a mark check is waiting for the disk"));
  }
  for (const auto& [replica_id, replica] : replicas_) {
    if (replica->IsChecked()) continue;
    ++pending_flag_count_;
    replica->FlagRolledBack([this](const absl::Status& status) {
      check_status_.Update(status);
      if (--pending_flag_count_ == 0) PostResult(std::move(check_callback_), check_status_);
    });
  }
  spdlog::warn(
      "disk {:016x} lacks acknowledged writes up to mount_id={:016x} sequence={}: flagging {} replicas",
      store_.GetIdentity().disk_id, mark.mount_id, mark.sequence, pending_flag_count_);
  if (pending_flag_count_ == 0) return PostResult(std::move(callback), absl::OkStatus());
  check_status_ = absl::OkStatus();
  check_callback_ = std::move(callback);
}

void ReplicaTable::PostResult(StatusCallback callback, absl::Status status) {
  loop_.Post(scope_.Bind([callback = std::move(callback), status = std::move(status)]() mutable {
    callback(std::move(status));
  }));
}

}  // namespace sidewinder
