#include "client/namespace/trash_periods.h"

#include <absl/container/flat_hash_set.h>

#include "protocol/operations/trash.h"

namespace exnode::client {
namespace {

constexpr Duration kClusterMapTimeout = 30s;
constexpr Duration kStartTimeout = 60s;
/// Only deeper walks look for a cycle, which keeps an allocation out of the others.
constexpr uint32_t kUncheckedDepth = 64;

}  // namespace

Result<pb::TrashPeriod> TrashPeriods::find_period(InodeId directory,
                                                  const std::stop_token& stop_token) {
  pb::TrashPeriod period;
  absl::flat_hash_set<InodeId> visited_directories;
  for (InodeId position = directory;;
       period.set_ancestor_distance(period.ancestor_distance() + 1)) {
    const auto record = names_.get_inode(position, stop_token);
    // An ancestor is deleted only after `directory` has been removed or moved.
    if (!record && record.error().posix_errno == ESTALE && position == directory)
      return make_posix_error(ENOENT);
    if (!record) return std::unexpected(record.error());
    if (record->has_trash_period_ms() || position == kRootInode) {
      period.set_period_ms(record->trash_period_ms());
      return period;
    }
    // Records from different times can form a cycle. The kernel repeats the call after ESTALE.
    if (period.ancestor_distance() > kUncheckedDepth &&
        !visited_directories.insert(position).second)
      return make_posix_error(ESTALE);
    position = record->parent();
  }
}

Status TrashPeriods::refresh_trash_use(ShardId shard, const std::stop_token& stop_token) {
  if (!is_trash_in_use_ &&
      meta_.get_cluster()->get_map().format_version() >= op::kTrashFormatVersion &&
      TRY(meta_.call(op::kGetTrashState, shard, {}, {.stop_token = stop_token})).time_ns() != 0) {
    is_trash_in_use_ = true;
  }
  return {};
}

Status TrashPeriods::start_trash(const std::stop_token& stop_token) {
  // A shard that joins later learns it with its first directory.
  for (ShardId shard = 0;
       shard < TRY(meta_.refresh_cluster(kClusterMapTimeout))->get_shard_count();) {
    for (; shard < meta_.get_cluster()->get_shard_count(); ++shard)
      TRY(meta_.call(op::kStartTrash, shard, {},
                     {.timeout = kStartTimeout, .stop_token = stop_token}));
  }
  return {};
}

}  // namespace exnode::client
