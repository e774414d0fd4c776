#include "meta/work/jobs/removal_log.h"

#include <sys/stat.h>

#include "meta/namespace/inode_table.h"

namespace exnode::meta {
namespace {

std::optional<pb::RemovalLogState> load_state(const Reader& store) {
  return store.load<pb::RemovalLogState>(make_work_key(WorkTable::kRemovalLogState));
}

}  // namespace

void configure_removal_log(Transaction& store, const std::vector<pb::WorkQueue>& queues) {
  const Key key = make_work_key(WorkTable::kRemovalLogState);
  if (queues.empty()) {
    if (store.get(key)) store.erase(key);
    return;
  }
  pb::RemovalLogState state;
  state.set_start_index(UINT64_MAX);
  for (const pb::WorkQueue& queue : queues) {
    state.set_start_index(std::min(state.start_index(), queue.log_start_index()));
    state.set_first_new_inode(std::max(state.first_new_inode(), queue.first_new_inode() == 0
                                                                    ? kNoInode
                                                                    : queue.first_new_inode()));
  }
  store.store(key, state);
}

void log_removed_entry(CommandContext& context, const EntryRemoved& removed) {
  const InodeId directory = removed.directory;
  const InodeId child = removed.child;
  const uint32_t type = removed.type;
  if (!S_ISREG(type) && !S_ISDIR(type)) return;
  const auto state = load_state(context.store);
  if (!state || directory >= state->first_new_inode()) return;
  if (get_shard(child) == context.shard) {
    if (child >= state->first_new_inode()) return;
    // A removed directory is logged, because it leads to the entries that left it.
    const auto inode = find_inode(context.store, child);
    if (S_ISREG(type) && (!inode || inode->link_count() == 0)) return;
  }
  pb::RemovedEntry entry;
  entry.set_type(type);
  entry.set_index(context.index);
  context.store.store(make_work_key(WorkTable::kRemovals, {directory, child}), entry);
}

void scan_removed_entries(const Reader& store, InodeId directory, InodeId last_child,
                          absl::FunctionRef<bool(InodeId, const pb::RemovedEntry&)> visitor) {
  store.scan(make_work_key(WorkTable::kRemovals, {directory}),
             make_work_key(WorkTable::kRemovals, {directory, last_child + 1}),
             [&](std::string_view key, std::string_view value) {
               return visitor(get_key_number(key, 1), parse_record<pb::RemovedEntry>(value));
             });
}

bool purge_removal_log(Transaction& store, pb::WorkQueue& queue) {
  if (queue.log_start_index() == 0) return true;
  const auto state = load_state(store);
  // An older job needs every record of this one, and purges them itself.
  if (state && state->start_index() <= queue.log_start_index()) return true;
  std::vector<Key> obsolete_keys;
  int visited_count = 0;
  store.scan(
      make_work_key(WorkTable::kRemovals),
      make_work_key(WorkTable::kRemovals, {queue.purged_directory(), queue.purged_child() + 1}),
      [&](std::string_view key, std::string_view value) {
        queue.set_purged_directory(get_key_number(key, 0));
        queue.set_purged_child(get_key_number(key, 1));
        if (!state || parse_record<pb::RemovedEntry>(value).index() < state->start_index()) {
          obsolete_keys.push_back(make_work_key(WorkTable::kRemovals,
                                                {queue.purged_directory(), queue.purged_child()}));
        }
        return ++visited_count < op::kMaxInodesPerCommand;
      });
  for (const Key& key : obsolete_keys) store.erase(key);
  return visited_count < op::kMaxInodesPerCommand;
}

}  // namespace exnode::meta
