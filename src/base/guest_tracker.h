#pragma once

#include <cstdint>

namespace sidewinder {

// Receives what a vhost-user connection shows of its VM, and decides whether that VM may use the volume.
// After a live migration two QEMU processes hold copies of one VM, and a back end cannot ask which one runs.
// `guest_id` identifies the process. The default methods allow everything.
class GuestTracker {
 public:
  virtual ~GuestTracker() = default;

  // The process has connected for the first time. Returns the size in bytes to report to it, at most `size`.
  virtual uint64_t RecordNewGuest(uint64_t /*guest_id*/, uint64_t size) { return size; }
  virtual void RecordReportedSize(uint64_t /*size*/) {}
  // Without a peer, a new process whose queues have been used was restored from a file.
  virtual bool HasPeer() const { return true; }
  virtual void RecordQueueStart(uint64_t /*guest_id*/) {}
  virtual void RecordRunningGuest(uint64_t /*guest_id*/) {}
  // Every queue is drained. `ring_hash` covers their indexes, which a migration passes to its destination.
  virtual void RecordStoppedGuest(uint64_t /*ring_hash*/) {}

  // The dirty log has its first entry. With `is_refilled`, it has also marked every page.
  // `connection_id` is 0 unless the connection has a proxy.
  virtual void RecordLogStart(bool /*is_refilled*/, uint64_t /*connection_id*/) {}
  // The connection has outlived a daemon. Returns true if the open log is its own, and has lost no entry.
  virtual bool ResumeLog(uint64_t /*connection_id*/) { return false; }
  // QEMU has read or disabled the log of that connection, while its proxy had no daemon.
  virtual void RecordProxyLogEnd(uint64_t /*connection_id*/) {}
  // With `is_drained`, QEMU reads the log now that the queues are drained, and sends its pages. Otherwise it
  // may not. Not called for a connection that this side ends.
  virtual void RecordLogEnd(bool /*is_drained*/) {}
  // The process starts the device without a dirty log, or disables the log.
  virtual void RecordDisabledLog(uint64_t /*guest_id*/) {}
  // True from RecordNewGuest until RecordQueueStart.
  virtual bool IsBeforeFirstStart(uint64_t /*guest_id*/) const { return false; }
  // Precedes the first RecordQueueStart. True if the VM may lack the results of completed requests, unless it
  // has booted or reset the device. RecordLostLog must follow if a queue is not new.
  virtual bool RequiresNewQueues(uint64_t /*guest_id*/) const { return false; }
  // Makes MayStart false for the latest process.
  virtual void RecordLostLog() {}

  // False while the VM's memory may lack the results of completed requests.
  virtual bool MayStart(uint64_t /*guest_id*/) const { return true; }
  // The VM has waited for MayStart for longer than any report takes, so its migration ended before the next.
  virtual void RecordBlockedStart() {}
  // False if another copy of the VM may have completed and overwritten the requests in the rings.
  virtual bool MayReplay(uint64_t /*guest_id*/, uint64_t /*ring_hash*/) { return true; }
};

}  // namespace sidewinder
