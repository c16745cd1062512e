#pragma once

#include <algorithm>
#include <optional>

#include "proto/data.pb.h"
#include "protocol/frame.h"

namespace sidewinder {

// See pb::TimeAccount. A reply to a kRead, kWrite or kWriteZeroes carries one in place of the request's
// `sequence`: the highest bit, and three fields of 21 bits in units of 16 us, with `cpu_wait` lowest.
struct TimeAccount {
  static constexpr int kFieldBitCount = 21;
  static constexpr int64_t kMaxFieldValue = (1 << kFieldBitCount) - 1;
  static constexpr Duration kUnit = 16us;

  static bool IsInReplyTo(FrameType type) {
    return type >= FrameType::kRead && type <= FrameType::kWriteZeroes;
  }
  Duration GetTotal() const { return cpu_wait + scheduler_wait + device_time; }

  Duration cpu_wait{};
  Duration scheduler_wait{};
  Duration device_time{};
};

inline void SetTimeAccount(FrameHeader& reply, const TimeAccount& account) {
  if (!TimeAccount::IsInReplyTo(reply.type)) return;
  reply.sequence = 1;
  for (const Duration time : {account.device_time, account.scheduler_wait, account.cpu_wait}) {
    reply.sequence = reply.sequence << TimeAccount::kFieldBitCount |
                     std::clamp<int64_t>(time / TimeAccount::kUnit, 0, TimeAccount::kMaxFieldValue);
  }
}

// Returns nothing for other types, and for a server of release 2.0.1.
inline std::optional<TimeAccount> GetTimeAccount(const FrameHeader& reply) {
  if (!TimeAccount::IsInReplyTo(reply.type) || reply.sequence >> 63 == 0) return std::nullopt;
  const auto get_field = [&reply](int index) {
    const auto fields = static_cast<int64_t>(reply.sequence >> (index * TimeAccount::kFieldBitCount));
    return (fields & TimeAccount::kMaxFieldValue) * TimeAccount::kUnit;
  };
  return TimeAccount{get_field(0), get_field(1), get_field(2)};
}

inline pb::TimeAccount EncodeTimeAccount(const TimeAccount& account) {
  pb::TimeAccount message;
  message.set_cpu_wait_microseconds(account.cpu_wait / 1us);
  message.set_scheduler_wait_microseconds(account.scheduler_wait / 1us);
  message.set_device_microseconds(account.device_time / 1us);
  return message;
}

// Each time is at most a day, whatever the peer has sent.
inline TimeAccount DecodeTimeAccount(const pb::TimeAccount& message) {
  const auto decode = [](uint64_t microseconds) {
    return static_cast<int64_t>(std::min<uint64_t>(microseconds, 24h / 1us)) * Duration(1us);
  };
  return {decode(message.cpu_wait_microseconds()), decode(message.scheduler_wait_microseconds()),
          decode(message.device_microseconds())};
}

}  // namespace sidewinder
