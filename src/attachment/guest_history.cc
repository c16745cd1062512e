#include "attachment/guest_history.h"

#include <algorithm>

namespace sidewinder {
namespace {

constexpr int kMaxReplacedGuestCount = 8;

}  // namespace

void GuestHistory::SetPeer(const std::string& host) {
  if (stored_.peer_host() == host) return;
  stored_.set_peer_host(host);
  stored_.clear_has_unread_log();
  if (stored_.has_guest()) stored_.mutable_guest()->clear_may_be_incoming();
  // A destination can reconnect after the detach of its source, so the report outlives the peer.
  if (!host.empty()) stored_.clear_peer_report();
  stored_.mutable_report()->clear_lost_log_sequence();
  stored_.mutable_report()->clear_is_log_open();
  stored_.mutable_report()->clear_is_log_inherited();
  Store();
}

void GuestHistory::SetOwner(bool is_owner) {
  is_owner_ = is_owner;
  if (!stored_.has_guest() || (is_owner && !is_synchronized_ && !is_guest_running_)) return;
  stored_.mutable_guest()->set_needs_peer_report(!is_owner);
  Store();
}

// The peer may be gone for good. If the volume has no later write, its last report was its final one.
void GuestHistory::RecordOpenedVolume(uint64_t write_sequence) {
  const uint64_t reported_sequence = stored_.peer_report().last_write_sequence();
  if (!is_owner_ || !stored_.guest().needs_peer_report() || reported_sequence == 0 ||
      write_sequence > reported_sequence)
    return;
  stored_.mutable_guest()->clear_needs_peer_report();
  Store();
}

void GuestHistory::RecordWrite() {
  const uint64_t peer_run_id = stored_.peer_report().run_id();
  if (report().write_sequence() == GetAssignmentSequence() && report().outdated_run_id() == peer_run_id &&
      report().stopped_ring_hash() == 0)
    return;
  stored_.mutable_report()->set_write_sequence(GetAssignmentSequence());
  stored_.mutable_report()->set_outdated_run_id(peer_run_id);
  stored_.mutable_report()->clear_stopped_ring_hash();
  // Only a vhost-user client needs it before the next poll, and an exchange would slow each handover.
  stored_.has_peer_report() && !stored_.peer_report().has_guest() ? Store() : PublishReport();
}

void GuestHistory::ApplyPeerReport(const pb::GuestReport& peer_report) {
  is_synchronized_ = true;
  timeout_count_ = 0;
  *stored_.mutable_peer_report() = peer_report;
  stored_.mutable_peer_report()->DiscardUnknownFields();
  if (stored_.has_guest()) {
    pb::StoredGuests::Guest& guest = *stored_.mutable_guest();
    if (report().run_id() != 0 ? peer_report.outdated_run_id() == report().run_id()
                               : peer_report.write_sequence() > guest.run_sequence())
      guest.set_is_outdated(true);
    if (is_owner_) guest.clear_needs_peer_report();
    guest.set_may_be_incoming(guest.is_before_start() && peer_report.has_guest() &&
                              !stored_.peer_host().empty());
    // A lower sequence is from a peer that has lost its state file.
    if (!guest.has_run() && peer_report.log_sequence() >= guest.awaited_log_sequence()) {
      const uint64_t unread_sequence =
          peer_report.is_log_open() ? peer_report.log_sequence() : peer_report.lost_log_sequence();
      guest.set_awaited_log_sequence(unread_sequence > guest.initial_log_sequence() ? unread_sequence : 0);
    }
    // The source can still drain that log, but this migration has ended without its pages.
    if (is_start_blocked_ && guest.awaited_log_sequence() != 0 && peer_report.is_log_open() &&
        peer_report.is_log_inherited())
      guest.set_is_log_lost(true);
  }
  Store();
}

void GuestHistory::HandleExchangeFailure(bool is_timeout) {
  is_synchronized_ = false;
  if (is_timeout && timeout_count_ < kMaxTimeoutCount) ++timeout_count_;
}

uint64_t GuestHistory::RecordNewGuest(uint64_t guest_id, uint64_t size) {
  const bool has_peer = !stored_.peer_host().empty();
  is_guest_running_ = false;
  ResetGuest(guest_id, /*needs_run_id=*/has_peer);
  stored_.mutable_guest()->set_initial_log_sequence(has_peer ? stored_.peer_report().log_sequence() : 0);
  stored_.mutable_guest()->set_is_before_start(true);
  stored_.mutable_guest()->set_may_be_incoming(has_peer && is_synchronized_ &&
                                               stored_.peer_report().has_guest());
  PublishReport();
  // QEMU tells its guest only of a change of the size that it has read itself.
  const uint64_t source_size = stored_.peer_report().guest_size_bytes();
  return has_peer && source_size != 0 ? std::min(size, source_size) : size;
}

void GuestHistory::RecordReportedSize(uint64_t size) {
  stored_.mutable_report()->set_guest_size_bytes(size);
  PublishReport();
}

void GuestHistory::RecordQueueStart(uint64_t guest_id) {
  is_start_blocked_ = false;
  if (!IsBeforeFirstStart(guest_id)) return;
  stored_.clear_has_unread_log();
  stored_.mutable_guest()->clear_is_before_start();
  stored_.mutable_guest()->clear_may_be_incoming();
  Store();
}

void GuestHistory::RecordRunningGuest(uint64_t guest_id) {
  is_guest_running_ = true;
  const pb::StoredGuests::Guest& guest = stored_.guest();
  const bool is_recorded =
      is_owner_ ? guest.run_sequence() == GetAssignmentSequence() : report().run_id() != 0;
  if (is_recorded && IsLatestGuest(guest_id) && guest.has_run() && !guest.is_outdated()) return;
  ResetGuest(guest_id, /*needs_run_id=*/!is_owner_);
  stored_.mutable_guest()->set_has_run(true);
  PublishReport();
}

void GuestHistory::ResetGuest(uint64_t guest_id, bool needs_run_id) {
  auto& replaced_ids = *stored_.mutable_replaced_guest_ids();
  replaced_ids.erase(std::remove(replaced_ids.begin(), replaced_ids.end(), guest_id), replaced_ids.end());
  const pb::StoredGuests::Guest& previous = stored_.guest();
  if (previous.id() != guest_id && previous.id() != 0 &&
      (previous.is_outdated() || previous.needs_peer_report() || !stored_.peer_host().empty()))
    AddReplacedGuest(previous.id());
  stored_.clear_guest();
  is_start_blocked_ = false;
  stored_.mutable_guest()->set_id(guest_id);
  stored_.mutable_guest()->set_needs_peer_report(!is_owner_);
  stored_.mutable_guest()->set_run_sequence(needs_run_id ? 0 : GetAssignmentSequence());
  stored_.mutable_report()->set_has_guest(true);
  stored_.mutable_report()->set_run_id(needs_run_id ? loop_.GenerateRandom() : 0);
}

void GuestHistory::RecordStoppedGuest(uint64_t ring_hash) {
  is_guest_running_ = false;
  stored_.mutable_report()->set_stopped_ring_hash(ring_hash);
  PublishReport();
}

void GuestHistory::RecordLogStart(bool is_refilled, uint64_t connection_id) {
  pb::GuestReport& report = *stored_.mutable_report();
  report.set_is_log_inherited(report.is_log_open() && is_refilled);
  if (report.is_log_open() && !is_refilled) report.set_lost_log_sequence(report.log_sequence());
  report.set_log_sequence(report.log_sequence() + 1);
  report.set_is_log_open(true);
  stored_.set_log_connection_id(report.is_log_inherited() ? 0 : connection_id);
  stored_.set_has_unread_log(true);
  PublishReport();
}

bool GuestHistory::ResumeLog(uint64_t connection_id) {
  if (!report().is_log_open() || connection_id == 0 || stored_.log_connection_id() != connection_id)
    return false;
  stored_.mutable_report()->clear_is_log_inherited();
  Store();
  return true;
}

// This may precede SetPeer, so it leaves the report to the standby's next poll.
void GuestHistory::RecordProxyLogEnd(uint64_t connection_id) {
  if (!ResumeLog(connection_id)) return;
  CloseLog(/*is_drained=*/true);
  Store();
}

void GuestHistory::RecordLogEnd(bool is_drained) {
  CloseLog(is_drained);
  PublishReport();
}

void GuestHistory::CloseLog(bool is_drained) {
  pb::GuestReport& report = *stored_.mutable_report();
  // QEMU may have sent the last page before it reconnected.
  const bool is_lost = report.is_log_inherited() && !is_drained;
  if (is_lost) report.set_lost_log_sequence(report.log_sequence());
  stored_.set_has_unread_log(is_lost);
  report.clear_is_log_inherited();
  report.set_is_log_open(false);
}

void GuestHistory::RecordDisabledLog(uint64_t guest_id) {
  if (!stored_.has_unread_log() || !IsLatestGuest(guest_id) || stored_.guest().is_before_start() ||
      stored_.guest().is_log_lost())
    return;
  stored_.clear_has_unread_log();
  Store();
}

bool GuestHistory::RequiresNewQueues(uint64_t guest_id) const {
  if (!IsBeforeFirstStart(guest_id)) return false;
  return stored_.has_unread_log() && (stored_.peer_host().empty() || !stored_.peer_report().has_guest());
}

void GuestHistory::RecordLostLog() {
  stored_.set_has_unread_log(true);
  stored_.mutable_guest()->set_is_log_lost(true);
  Store();
}

std::vector<uint64_t> GuestHistory::ListOutdatedGuests() const {
  std::vector<uint64_t> guest_ids(stored_.replaced_guest_ids().begin(), stored_.replaced_guest_ids().end());
  const pb::StoredGuests::Guest& guest = stored_.guest();
  const bool is_paused_destination = !guest.has_run() && stored_.peer_report().stopped_ring_hash() != 0;
  if (stored_.has_guest() && !is_guest_running_ && !is_paused_destination &&
      (guest.is_outdated() || guest.needs_peer_report()))
    guest_ids.push_back(guest.id());
  return guest_ids;
}

void GuestHistory::AddOutdatedGuest(uint64_t guest_id) {
  AddReplacedGuest(guest_id);
  Store();
}

void GuestHistory::AddReplacedGuest(uint64_t guest_id) {
  auto& replaced_ids = *stored_.mutable_replaced_guest_ids();
  if (std::ranges::count(replaced_ids, guest_id) > 0) return;
  if (replaced_ids.size() >= kMaxReplacedGuestCount) {
    revoke_process_(replaced_ids[0]);
    replaced_ids.erase(replaced_ids.begin());
  }
  replaced_ids.Add(guest_id);
}

bool GuestHistory::MayStart(uint64_t guest_id) const {
  const bool may_miss_report = stored_.guest().may_be_incoming() && timeout_count_ >= kMaxTimeoutCount;
  return !IsLatestGuest(guest_id) || (!LacksLog() && !may_miss_report);
}

bool GuestHistory::LacksLog() const {
  return stored_.guest().awaited_log_sequence() != 0 || stored_.guest().is_log_lost();
}

bool GuestHistory::MayReplay(uint64_t guest_id, uint64_t ring_hash) {
  // An unknown process has connected to an earlier release.
  if (!IsLatestGuest(guest_id))
    return is_owner_ && std::ranges::count(stored_.replaced_guest_ids(), guest_id) == 0;
  const pb::StoredGuests::Guest& guest = stored_.guest();
  // All processes that the daemon cannot see have the id 0.
  if (is_owner_ ? guest.needs_peer_report() : !is_synchronized_ || guest_id == 0) return false;
  if (!guest.has_run() && guest.is_outdated() && ring_hash == stored_.peer_report().stopped_ring_hash())
    RecordRunningGuest(guest_id);
  return !stored_.guest().is_outdated();
}

void GuestHistory::Store() { state_file_.StoreGuests(stored_); }

void GuestHistory::PublishReport() {
  Store();
  if (!stored_.peer_host().empty()) handle_report_change_();
}

}  // namespace sidewinder
