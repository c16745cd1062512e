#pragma once

#include <vector>

#include "attachment/client_state_file.h"
#include "base/event_loop.h"
#include "base/guest_tracker.h"

namespace sidewinder {

// Decides from the reports of both hosts of a live migration whether this host's vhost-user client holds the
// current copy of its VM. It does until the peer runs a write after the VM was last seen running. A
// destination that has not run yet does if its rings are those that the source stopped with.
class GuestHistory final : public GuestTracker {
 public:
  // `handle_report_change` runs when the peer should get a new report.
  GuestHistory(EventLoop& loop, ClientStateFile& state_file, Task handle_report_change,
               ProcessRevoker revoke_process)
      : loop_(loop),
        state_file_(state_file),
        stored_(state_file.content().guests()),
        handle_report_change_(std::move(handle_report_change)),
        revoke_process_(std::move(revoke_process)) {
    if (report().is_log_open()) stored_.mutable_report()->set_is_log_inherited(true);
  }

  void SetPeer(const std::string& host);
  void SetOwner(bool is_owner);
  // `write_sequence` is the highest that the in-sync replicas had when this host opened them.
  void RecordOpenedVolume(uint64_t write_sequence);
  // Precedes each write that this host runs.
  void RecordWrite();

  const pb::GuestReport& report() const { return stored_.report(); }
  // `peer_report` is untrusted.
  void ApplyPeerReport(const pb::GuestReport& peer_report);
  void HandleExchangeFailure(bool is_timeout);

  // Returns the clients whose rings a later attachment must not replay, which it passes to AddOutdatedGuest.
  std::vector<uint64_t> ListOutdatedGuests() const;
  void AddOutdatedGuest(uint64_t guest_id);

  // True if the latest client has not started, and only this attachment can tell whether it may.
  bool HasUnverifiedGuest() const { return LacksLog() || stored_.guest().may_be_incoming(); }
  uint64_t GetLatestGuestId() const { return stored_.guest().id(); }
  bool IsLatestGuest(uint64_t guest_id) const {
    return stored_.has_guest() && stored_.guest().id() == guest_id;
  }

  uint64_t RecordNewGuest(uint64_t guest_id, uint64_t size) override;
  void RecordReportedSize(uint64_t size) override;
  bool HasPeer() const override { return !stored_.peer_host().empty(); }
  void RecordQueueStart(uint64_t guest_id) override;
  void RecordRunningGuest(uint64_t guest_id) override;
  void RecordStoppedGuest(uint64_t ring_hash) override;
  void RecordLogStart(bool is_refilled, uint64_t connection_id) override;
  bool ResumeLog(uint64_t connection_id) override;
  void RecordProxyLogEnd(uint64_t connection_id) override;
  void RecordLogEnd(bool is_drained) override;
  void RecordDisabledLog(uint64_t guest_id) override;
  bool IsBeforeFirstStart(uint64_t guest_id) const override {
    return IsLatestGuest(guest_id) && stored_.guest().is_before_start();
  }
  bool RequiresNewQueues(uint64_t guest_id) const override;
  void RecordLostLog() override;
  bool MayStart(uint64_t guest_id) const override;
  void RecordBlockedStart() override { is_start_blocked_ = true; }
  bool MayReplay(uint64_t guest_id, uint64_t ring_hash) override;

 private:
  // A daemon that is down refuses calls and writes no guest memory. One that is stopping can cause a timeout.
  static constexpr int kMaxTimeoutCount = 2;

  bool LacksLog() const;
  void CloseLog(bool is_drained);
  uint64_t GetAssignmentSequence() const { return state_file_.content().assignment().sequence(); }
  // From now on, a write of the peer makes the guest outdated. `needs_run_id` unless this host is the owner.
  void ResetGuest(uint64_t guest_id, bool needs_run_id);
  void AddReplacedGuest(uint64_t guest_id);
  void Store();
  void PublishReport();

  EventLoop& loop_;
  ClientStateFile& state_file_;
  pb::StoredGuests stored_;
  Task handle_report_change_;
  ProcessRevoker revoke_process_;
  int timeout_count_ = kMaxTimeoutCount;  // Since the peer's last report. At the limit, one may be missing.
  bool is_owner_ = false;
  bool is_synchronized_ = false;
  bool is_guest_running_ = false;  // This daemon has seen it run, and not stop.
  bool is_start_blocked_ = false;
};

}  // namespace sidewinder
