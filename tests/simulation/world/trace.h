#pragma once

#include <spdlog/common.h>

#include "proto/records.pb.h"
#include "tests/simulation/simulated/scheduler.h"

namespace sidewinder {

// Makes the default logger write messages of at least `level` to stdout, with the virtual time.
void ConfigureTrace(spdlog::level::level_enum level);
// Sets the source of that time for the calling thread. May be null.
void SetTraceClock(const Scheduler* scheduler);

// These show the upper 16 bits of each replica id.
std::string DescribeMembership(const pb::MembershipRecord& record);
std::string DescribeVolumeRecord(const pb::VolumeRecord& volume);

}  // namespace sidewinder
