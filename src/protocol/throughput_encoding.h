#pragma once

#include "base/throughput_meter.h"
#include "proto/data.pb.h"

namespace sidewinder {

inline pb::Throughput EncodeThroughput(const Throughput& throughput) {
  pb::Throughput message;
  message.set_operations_per_second(throughput.operations_per_second);
  message.set_bytes_per_second(throughput.bytes_per_second);
  return message;
}

inline Throughput DecodeThroughput(const pb::Throughput& message) {
  return {message.operations_per_second(), message.bytes_per_second()};
}

inline pb::RecentThroughput EncodeRecentThroughput(const RecentThroughput& throughput) {
  pb::RecentThroughput message;
  *message.mutable_current() = EncodeThroughput(throughput.current);
  *message.mutable_peak() = EncodeThroughput(throughput.peak);
  return message;
}

inline RecentThroughput DecodeRecentThroughput(const pb::RecentThroughput& message) {
  return {DecodeThroughput(message.current()), DecodeThroughput(message.peak())};
}

}  // namespace sidewinder
