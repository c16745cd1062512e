#pragma once

#include "absl/container/flat_hash_map.h"
#include "attachment/attachment.h"
#include "host/client_registry.h"

namespace sidewinder {

// Passes the requests of the guest sockets to an attachment, and fails the writes that ClientRegistry does
// not admit. Later layers keep the order of writes, so the last write of a revoked client precedes its
// successor's first.
class WriteFence final : public BlockDevice {
 public:
  WriteFence(EventLoop& loop, Attachment& attachment, ClientRegistry& clients)
      : loop_(loop), attachment_(attachment), device_(attachment.device()), clients_(clients) {}

  // Sets the process of the vhost-user front end, which does not call AddClient.
  void SetDefaultProcess(uint64_t guest_id) { default_guest_id_ = guest_id; }

  uint64_t GetSize() const override { return device_.GetSize(); }
  bool IsBacklogged() const override { return device_.IsBacklogged(); }
  void Read(ByteRange range, ResultCallback<BufferList> callback) override {
    device_.Read(range, std::move(callback));
  }
  void Write(uint64_t offset, Buffer data, StatusCallback callback) override {
    if (AdmitWrite(callback)) device_.Write(offset, std::move(data), std::move(callback));
  }
  void WriteZeroes(ByteRange range, StatusCallback callback) override {
    if (AdmitWrite(callback)) device_.WriteZeroes(range, std::move(callback));
  }
  void GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) override {
    device_.GetAllocatedRanges(range, std::move(callback));
  }
  void SelectClient(ClientId client) override {
    selected_client_ = client;
    device_.SelectClient(client);
  }
  void AddClient(ClientId client, uint64_t process_id) override;
  void RemoveClient(ClientId client) override;
  void RecordDisconnectRequest(ClientId client) override { device_.RecordDisconnectRequest(client); }
  void CancelClientRequests(ClientId client) override { device_.CancelClientRequests(client); }

 private:
  // If it returns false, it has taken `callback`, and passes it the error.
  bool AdmitWrite(StatusCallback& callback);

  EventLoop& loop_;
  Attachment& attachment_;
  BlockDevice& device_;
  ClientRegistry& clients_;
  absl::flat_hash_map<ClientId, uint64_t> guest_ids_;
  uint64_t default_guest_id_ = 0;
  ClientId selected_client_ = nullptr;
  absl::Status logged_error_;
  CallbackScope scope_;
};

}  // namespace sidewinder
