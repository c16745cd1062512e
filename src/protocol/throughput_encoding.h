#pragma once

#include <algorithm>

#include "base/throughput_meter.h"
#include "proto/data.pb.h"

namespace sidewinder {

inline pb::Throughput EncodeThroughput(const Throughput& throughput) {
  pb::Throughput message;
  message.set_operations_per_second(throughput.operations_per_second);
  message.set_bytes_per_second(throughput.bytes_per_second);
  return message;
}

// The result is finite and not negative, whatever the peer has sent.
inline Throughput DecodeThroughput(const pb::Throughput& message) {
  const auto bound_rate = [](double rate) {
    constexpr double kMaxRate = 1e15;
    return rate > 0 ? std::min(rate, kMaxRate) : 0;
  };
  return {bound_rate(message.operations_per_second()), bound_rate(message.bytes_per_second())};
}

}  // namespace sidewinder
