#pragma once

#include "exnode/capability.h"
#include "exnode/cluster_view.h"
#include "proto/exnode.pb.h"

namespace exnode::meta {

/// Sets the capability of `fragment`. `time_ns` is the current wall-clock time. Thread-safe.
void attach_capability(pb::Fragment& fragment, CapabilityRight right, const ClusterView& cluster,
                       int64_t time_ns);

/// As attach_capability, for each fragment of `segment`.
void attach_capabilities(pb::Segment& segment, CapabilityRight right, const ClusterView& cluster,
                         int64_t time_ns);

}  // namespace exnode::meta
