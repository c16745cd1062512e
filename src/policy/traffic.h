#pragma once

#include "base/time.h"
#include "proto/admin.pb.h"
#include "proto/records.pb.h"

namespace sidewinder {

// Returns the sum of the host's counters, in the fields of the rates.
pb::TrafficRates SumTrafficCounters(const pb::HostStatus& status);

// Returns zero rates if a counter has decreased, as after a detach or a restart.
pb::TrafficRates ComputeTrafficRates(const pb::TrafficRates& previous_counters,
                                     const pb::TrafficRates& counters, Duration interval);

// `sum` += `factor` * `term`. Of the two maxima, it keeps the larger.
void AddTraffic(pb::TrafficRates& sum, const pb::TrafficRates& term, double factor = 1);

pb::admin::Traffic DescribeTraffic(const pb::TrafficRates& rates);

}  // namespace sidewinder
