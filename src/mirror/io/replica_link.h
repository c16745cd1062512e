#pragma once

#include <memory>

#include "mirror/detection/lagging_servers.h"
#include "mirror/detection/replica_health.h"
#include "mirror/detection/silent_connection_detector.h"
#include "mirror/io/request_channel.h"
#include "proto/data.pb.h"

namespace sidewinder {

class MirrorContext;
class Replica;

// The two connections to one replica. Opens a stream, reopens it after any failure, polls for progress while
// a request is overdue, and keeps the replica's health, mark and open reply current. It resends nothing.
class ReplicaLink final : private RequestChannel::Owner {
 public:
  // An unanswered request wakes the mirror at this interval.
  static constexpr Duration kOverdueAge = 50ms;

  ReplicaLink(MirrorContext& context, Replica& replica);

  // Connects, polls and applies timeouts as due.
  void Advance();

  // Answers every request as disconnected before it returns. A later Advance opens a new stream.
  void Disconnect(absl::Status reason) override;

  // These four require IsOpen(). The reply to a record, a receipt, an intent clear, a resync admission or a
  // background allocation query wakes the mirror, and so does the end of the stream.
  bool HasCredit(const FrameHeader& header) const { return stream_channel_->HasCredit(header); }
  void Send(const FrameHeader& header, Buffer payload, ReplyCallback callback);
  void StoreRecord(pb::StoreRecordRequest request, ReplyCallback callback);
  // Succeeds, without disk I/O, once the server has every earlier StoreRecord of this stream in memory. A
  // server answers a rejected record first, which ends the stream.
  void AwaitRecordReceipt(ReplyCallback callback);

  // Asks, without disk I/O, whether the stream is still the replica's latest. Requires IsOpen().
  enum class ChannelKind { kStream, kControl };
  void ConfirmStream(ChannelKind channel_kind, absl::AnyInvocable<void(bool is_confirmed)> callback);

  bool IsOpen() const { return is_open_; }
  // True once the server refuses every earlier generation, and has reported the replica's state. During an
  // attach, that can precede IsOpen(), since it needs no disk.
  bool IsFenced() const { return is_open_ || is_open_pending_; }
  // True until the first open succeeds or is refused, or the server reports a stalled disk.
  bool IsConnecting() const;
  // True if a write, record or open has waited for stall_timeout without progress on the disk.
  bool IsStalled() const;
  // True if a write, record or open is unanswered.
  bool IsWriteAwaited() const { return GetWriteWaitStart() != MonotonicTime::max(); }
  // Returns zero if no request of the class is outstanding.
  Duration GetOldestRequestAge(CreditClass credit_class) const;
  // Returns zero unless the stream is open and a poll is outstanding.
  Duration GetPollAge() const;
  // The age of the oldest write, without its time in queues.
  Duration GetWriteServiceTime() const;
  // See LaggingServers. Returns a time of the mirror's clock.
  MonotonicTime GetLaggingReplyTime() const;
  // True if a write is at least kLateWriteAge old.
  bool HasLateWrite() const;
  // True if the server has reported the oldest write as hung.
  bool HasHungWrite() const;
  int CountRequests(CreditClass credit_class) const {
    return stream_channel_ ? stream_channel_->CountSentRequests(credit_class) : 0;
  }
  uint64_t stream_number() const { return stream_.stream_number(); }
  // When IsOpen() last changed.
  MonotonicTime transition_time() const { return transition_time_; }
  // See Connection::GetHandshakeProgressTime.
  MonotonicTime handshake_progress_time() const { return handshake_progress_time_; }
  // Why the last stream or attempt ended.
  const absl::Status& last_error() const { return last_error_; }

 private:
  bool IsIdle() const {
    return is_open_ && CountRequests(CreditClass::kRead) == 0 && CountRequests(CreditClass::kWrite) == 0;
  }
  void Connect();
  void HandleOpenReply(const Frame& reply);
  // Returns when to poll for a read, a write, a record or an open. Requires that one is unanswered.
  MonotonicTime GetStallPollTime() const;
  void RecordHandshakeProgress();
  void PollProgress();
  void SendPoll(bool requests_report);
  // Returns nothing unless a replica has a late write.
  std::optional<Duration> GetReportInterval() const;
  // Returns the report of a peer whose saturated disk delays a guest's write, or null.
  const pb::OverloadReport* FindSaturatedPeer() const;
  void RecordReport(const pb::OverloadReport& report);
  void RecordSilentPause();
  void PingStream();
  // Returns since when the stream connection owes a reply and has sent none, or MonotonicTime::max().
  MonotonicTime GetStreamSilenceStart() const;
  // Return SilentConnectionDetector::GetProofTime against each connection, or MonotonicTime::max().
  MonotonicTime GetStreamProofTime() const;
  MonotonicTime GetControlProofTime() const;
  MonotonicTime GetProofTime(MonotonicTime silence_start) const;
  void HandleProgressReply(const Frame& reply);
  void WatchReadLatency(uint64_t known_microseconds);
  void ReadSuspectRanges(const std::vector<ByteRange>& ranges);
  void HandleReadLatencyReply(const Frame& reply);
  void HandleReply(const FrameHeader& request, Frame reply, ReplyCallback callback) override;
  void RecordServerLag(const FrameHeader& request, Duration stated_lag);
  void RecordProgress(const FrameHeader& request, const FrameHeader& reply);
  absl::Status CheckTimeouts();
  // Returns since when a durable write has been awaited, or MonotonicTime::max().
  MonotonicTime GetWriteWaitStart() const;
  // The same for a durable write or a guest read.
  MonotonicTime GetForegroundWaitStart() const;
  // The same for any request of the stream, or a durable record.
  MonotonicTime GetWaitStart() const;

  MirrorContext& context_;
  Replica& replica_;
  std::unique_ptr<RequestChannel> stream_channel_;
  std::unique_ptr<RequestChannel> control_channel_;
  LaggingServers::LaggingReply* lagging_reply_ = nullptr;  // Set by Connect.
  pb::StreamId stream_;
  WriteMark progress_mark_;  // Of the last reply that counted as write progress.
  absl::Status last_error_;
  bool is_open_ = false;
  bool is_open_pending_ = false;  // The server has sent ProgressReply.pending_open for this stream.
  bool has_open_result_ = false;
  int suspect_read_count_ = 0;
  bool has_requested_capacity_ = false;  // In the last poll.
  bool is_polling_ = false;
  int outstanding_ping_count_ = 0;
  Duration pause_before_silence_{};  // RunningClock::GetTotalPause() at the last poll or reply.
  int failure_count_ = 0;
  int outstanding_record_count_ = 0;
  MonotonicTime transition_time_;
  MonotonicTime next_connect_time_;
  MonotonicTime record_send_time_;
  MonotonicTime poll_send_time_;
  MonotonicTime report_poll_time_;  // Of the last poll that asked for a report.
  MonotonicTime probe_reply_time_;  // To a probe write.
  MonotonicTime ping_send_time_;
  MonotonicTime ping_wait_start_;  // The last reply to a ping, or the send of the only outstanding one.
  MonotonicTime answered_poll_send_time_;
  MonotonicTime answered_ping_send_time_;
  SilentConnectionDetector silence_detector_;
  std::optional<MonotonicTime> first_poll_reply_time_;
  MonotonicTime last_stream_activity_time_;
  MonotonicTime last_data_reply_time_;     // To a read or a write.
  MonotonicTime handshake_progress_time_;  // The later of the two connections'.
  MonotonicTime write_wait_start_;         // GetWriteWaitStart() as of the last Advance.
};

}  // namespace sidewinder
