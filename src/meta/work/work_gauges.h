#pragma once

#include <prometheus/gauge.h>

#include "common/ids.h"
#include "proto/work.pb.h"

namespace exnode::meta {

/// Exports a shard's backlog while this node leads it, and zeros afterwards, so that a sum over all
/// nodes counts each shard once.
class WorkGauges {
 public:
  explicit WorkGauges(ShardId shard);
  WorkGauges(const WorkGauges&) = delete;
  WorkGauges& operator=(const WorkGauges&) = delete;
  ~WorkGauges() { set_values({}); }

  void set_values(const pb::WorkStatus& status);

 private:
  prometheus::Gauge& degraded_segments_;
  prometheus::Gauge& unavailable_segments_;
  prometheus::Gauge& misplaced_segments_;
  prometheus::Gauge& pending_bytes_;
};

}  // namespace exnode::meta
