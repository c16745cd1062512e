#pragma once

#include "attachment/volume_counters.h"
#include "proto/host.pb.h"

namespace sidewinder {

void EncodeMirrorStatus(const MirrorStatus& mirror_status, pb::AttachmentStatus& status);
void EncodeCounters(const VolumeCounters& counters, pb::AttachmentStatus& status);

// Returns the part of `status` whose changes are reported at once, without counters and progress.
std::string SummarizeStatus(const pb::AttachmentStatus& status);

// Returns the kind under which the cluster's event log records a mirror event.
const char* GetEventKindName(MirrorEvent::Kind kind);

}  // namespace sidewinder
