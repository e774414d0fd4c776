#include "client/file/copy_space_probe.h"

#include "protocol/operations/copies.h"

namespace exnode::client {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 5s;

}  // namespace

void CopySpaceProbe::update_timeouts(MetaClient& meta, UploadTimeouts& timeouts) {
  const TimePoint now = Clock::now();
  const auto cluster = meta.get_cluster();
  if (replies_->has_copies.exchange(false)) timeouts.record_cached_copies(*cluster, now);
  if (now < next_probe_time_ || replies_->pending_count > 0 ||
      !timeouts.has_found_cache_tier_full(*cluster, now - kProbeInterval) ||
      !op::check_copy_format(*cluster)) {
    return;
  }
  next_probe_time_ = now + kProbeInterval;
  replies_->pending_count = cluster->get_shard_count();
  for (ShardId shard = 0; shard < cluster->get_shard_count(); ++shard) {
    meta.call_async(op::kGetCopySpace, shard, pb::Empty(), {.timeout = kProbeTimeout},
                    [replies = replies_](const Result<pb::CopySpace>& space) {
                      if (space && space->byte_count() > 0) replies->has_copies = true;
                      --replies->pending_count;
                    });
  }
}

}  // namespace exnode::client
