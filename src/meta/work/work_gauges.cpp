#include "meta/work/work_gauges.h"

#include "common/metrics.h"

namespace exnode::meta {

WorkGauges::WorkGauges(ShardId shard)
    : degraded_segments_(get_gauge("exnode_meta_degraded_segments", "Segments that lack a fragment",
                                   {{"shard", std::to_string(shard)}})),
      unavailable_segments_(get_gauge("exnode_meta_unavailable_segments",
                                      "Segments with too few fragments to be read",
                                      {{"shard", std::to_string(shard)}})),
      misplaced_segments_(get_gauge("exnode_meta_misplaced_segments",
                                    "Segments that break their policy's tier, host or room rule",
                                    {{"shard", std::to_string(shard)}})),
      pending_bytes_(get_gauge("exnode_meta_pending_bytes", "Logical bytes that await migration",
                               {{"shard", std::to_string(shard)}})) {}

void WorkGauges::set_values(const pb::WorkStatus& status) {
  degraded_segments_.Set(static_cast<double>(status.degraded_segments()));
  unavailable_segments_.Set(static_cast<double>(status.unavailable_segments()));
  misplaced_segments_.Set(static_cast<double>(status.misplaced_segments()));
  pending_bytes_.Set(static_cast<double>(status.pending_bytes()));
}

}  // namespace exnode::meta
