#include "meta/namespace/repair_steps.h"

#include <sys/stat.h>

#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/link_moves.h"
#include "meta/namespace/names.h"
#include "meta/namespace/namespace_editor.h"
#include "meta/namespace/quotas.h"
#include "meta/namespace/transactions.h"
#include "meta/namespace/unlinked_inodes.h"
#include "meta/projects/assignment.h"
#include "meta/snapshots/snapshot_catalog.h"

namespace exnode::meta {
namespace {

using Request = pb::RepairNamespaceRequest;

void store_repair_state(Transaction& store, const pb::NamespaceRepairState& state) {
  store.store(make_key(NamespaceTable::kRepairState), state);
}

Status unlock_directory(CommandContext& context, InodeId directory) {
  NamespaceEditor editor(context);
  if (!editor.find_inode(directory)) return make_posix_error(ESTALE);
  std::vector<std::string> names;
  scan_stored_entries(context.store, directory, 0, [&](const pb::StoredEntry& entry, uint64_t) {
    if (entry.has_lock()) names.push_back(entry.name());
    return true;
  });
  for (const std::string& name : names)
    editor.get_bucket(directory, name).edit_entry(name).clear_lock();
  editor.edit_inode(directory, false).clear_locked_entry_count();
  editor.flush();
  return {};
}

/// Adds or removes the entry of `request`, and leaves its inode as it is.
Status change_entry(CommandContext& context, const Request& request, bool is_added) {
  TRY(validate_name(request.name()));
  NamespaceEditor editor(context);
  const pb::Inode* parent = editor.find_inode(request.directory());
  if (!parent || !S_ISDIR(parent->mode()) || parent->link_count() == 0)
    return make_posix_error(ENOENT);
  EntryBucket& bucket = editor.get_bucket(request.directory(), request.name());
  const pb::StoredEntry* stored = bucket.find_entry(request.name());
  const bool is_present = stored && stored->inode() == request.inode();
  if (is_added ? is_present && stored->link().id() == request.link().id() : !is_present) return {};
  if (is_added && (stored ? stored->inode() != 0 : bucket.is_full()))
    return make_posix_error(EEXIST);

  pb::StoredEntry& entry = bucket.edit_entry(request.name());
  entry.set_inode(is_added ? request.inode() : 0);
  entry.set_type(request.type());
  *entry.mutable_link() = request.link();
  entry.mutable_link()->set_is_restored(is_added);
  context.invalidated.push_back({request.directory(), request.name()});
  const int added_count = is_added ? 1 : -1;
  pb::Inode& directory = editor.edit_inode(request.directory(), true);
  directory.set_entry_count(directory.entry_count() + added_count);
  if (S_ISDIR(request.type())) directory.set_link_count(directory.link_count() + added_count);
  directory.set_mtime_ns(std::max(context.time_ns, directory.mtime_ns()));
  directory.set_ctime_ns(std::max(context.time_ns, directory.ctime_ns()));
  editor.flush();
  const EntryChange change{request.directory(), request.name(), request.inode(), request.type(),
                           nullptr};
  publish_mutation(context, is_added ? Mutation(EntryAdded{change}) : EntryRemoved{change});
  return {};
}

Status set_links(CommandContext& context, const Request& request) {
  pb::Inode inode = TRY(load_inode(context.store, request.inode()));
  if (request.name_count() == 0)
    return make_error(ErrorCode::kInvalidArgument, "name_count must not be 0");
  if (S_ISDIR(inode.mode())) {
    inode.set_parent(request.directory());
  } else {
    if (inode.link_count() == 0) remove_unlinked_inode(context.store, inode.id());
    inode.set_link_count(request.name_count());
  }
  inode.set_link_directory(request.directory());
  inode.set_link_name(request.name());
  inode.clear_is_link_name_removed();
  store_inode_links(context, inode, true);
  return {};
}

/// Returns a local directory in the root that only root can enter. Users may own `lost+found`.
Result<InodeId> create_lost_and_found(CommandContext& context) {
  constexpr uint32_t kMode = S_IFDIR | S_IRWXU;
  const pb::Inode root = TRY(load_inode(context.store, kRootInode));
  std::string name = "lost+found";
  for (int suffix = 1;; name = fmt::format("lost+found.{}", suffix++)) {
    const EntryBucket bucket(context.store, kRootInode, EntryBucket::hash_name(kRootInode, name));
    const pb::StoredEntry* entry = bucket.find_entry(name);
    if (!entry && !bucket.is_full()) break;
    const auto existing = entry ? find_inode(context.store, entry->inode()) : std::nullopt;
    if (existing && existing->mode() == kMode && existing->uid() == 0) return existing->id();
  }
  pb::Inode directory;
  directory.set_id(make_inode_id(context));
  directory.set_mode(kMode);
  directory.set_link_count(2);
  directory.set_size(kDirectorySize);
  directory.set_policy(root.policy());
  directory.set_parent(kRootInode);
  directory.set_link_directory(kRootInode);
  directory.set_link_name(name);
  directory.set_atime_ns(context.time_ns);
  directory.set_mtime_ns(context.time_ns);
  directory.set_ctime_ns(context.time_ns);
  insert_inode(context, directory);
  Request entry;
  entry.set_directory(kRootInode);
  entry.set_name(name);
  entry.set_inode(directory.id());
  entry.set_type(S_IFDIR);
  TRY(change_entry(context, entry, true));
  return directory.id();
}

std::unexpected<Error> make_step_error(const Request& request) {
  return make_error(ErrorCode::kInvalidArgument, "unknown repair step {}", int{request.step()});
}

Result<pb::RepairNamespaceReply> run_repair_step(CommandContext& context, const Request& request) {
  pb::NamespaceRepairState state = load_repair_state(context.store);
  pb::RepairNamespaceReply reply;
  if (request.step() == Request::STEP_FREEZE && request.run_id() != state.run_id()) {
    state.set_is_frozen(true);
    state.set_run_id(request.run_id());
    state.clear_is_cancelled();
    if (request.has_missed_repair()) state.set_has_missed_repair(true);
  }
  if (request.run_id() != state.run_id() || state.is_cancelled() ||
      (!state.is_frozen() && request.step() != Request::STEP_FINISH)) {
    return make_error(ErrorCode::kConflict, "repair {:#x} is not the current one of shard {}",
                      request.run_id(), context.shard);
  }
  switch (request.step()) {
    case Request::STEP_FREEZE:
      reply.set_id(make_id(context.shard, context.index));
      break;
    case Request::STEP_ABORT_TRANSACTIONS:
      *state.mutable_first_transaction_ids() = request.first_transaction_ids();
      if (context.format_version >= kOrderedMovesFormatVersion)
        state.set_generation(std::max(state.generation(), request.generation()));
      abort_transactions(context);
      break;
    case Request::STEP_UNLOCK_DIRECTORY:
      TRY(unlock_directory(context, request.directory()));
      break;
    case Request::STEP_ADD_ENTRY:
    case Request::STEP_REMOVE_ENTRY:
      TRY(change_entry(context, request, request.step() == Request::STEP_ADD_ENTRY));
      break;
    case Request::STEP_SET_LINKS:
      TRY(set_links(context, request));
      break;
    case Request::STEP_ERASE_LINK_MOVE:
      erase_latest_link_move(context.store, request.inode(), request.link().id());
      break;
    case Request::STEP_STORE_LINK_MOVE: {
      pb::Inode inode = TRY(load_inode(context.store, request.inode()));
      store_latest_link_move(context.store, inode, request.move());
      store_inode_links(context, inode, /*invalidates_leases=*/false);
      break;
    }
    case Request::STEP_CREATE_LOST_AND_FOUND:
      reply.set_id(TRY(create_lost_and_found(context)));
      break;
    case Request::STEP_ADD_QUOTA_RECORD:
      add_quota_record(context.store, request.subject());
      break;
    case Request::STEP_FINISH:
      // Its holder was aborted, unless the freeze has ended already.
      if (state.is_frozen()) context.store.erase(make_key(NamespaceTable::kRenameLock));
      state.set_is_frozen(false);
      if (!request.has_pending_shards()) state.clear_is_outdated();
      state.clear_has_missed_repair();
      state.set_referenced_shard_count(request.referenced_shard_count());
      break;
    case Request::STEP_CANCEL:
      if (!can_cancel_freeze(state))
        return make_error(ErrorCode::kConflict, "shard {} may have lost changes", context.shard);
      state.set_is_frozen(false);
      state.set_is_cancelled(true);
      break;
    case Request::STEP_SET_PROJECT:
      if (context.format_version < kProjectRepairFormatVersion) return make_step_error(request);
      TRY(set_projects(context, request));
      break;
    case Request::STEP_CHECK_SNAPSHOTS:
      if (context.format_version < kSnapshotRepairFormatVersion) return make_step_error(request);
      repair_snapshot_catalog(context, request.damaged_snapshots(), request.last_snapshot_id());
      break;
    default:
      return make_step_error(request);
  }
  store_repair_state(context.store, state);
  return reply;
}

Result<pb::NamespaceRepairState> get_repair_state(QueryContext& context,
                                                  const pb::Empty& /*request*/) {
  return load_repair_state(context.store);
}

}  // namespace

void register_repair_steps(Registry& registry) {
  registry.add_command(op::kRepairNamespace, run_repair_step);
  registry.add_query(op::kGetRepairState, get_repair_state);
  registry.add_long_query(op::kScanLinkMoves, scan_link_moves);
}

pb::NamespaceRepairState load_repair_state(const Reader& store) {
  return store.load<pb::NamespaceRepairState>(make_key(NamespaceTable::kRepairState))
      .value_or(pb::NamespaceRepairState());
}

bool can_cancel_freeze(const pb::NamespaceRepairState& state) {
  return state.is_frozen() && !state.is_outdated() && !state.has_missed_repair();
}

bool is_repair_due(const pb::NamespaceRepairState& state, const pb::ClusterMap& map) {
  return state.is_frozen() || state.is_cancelled() ||
         (state.is_outdated() && std::cmp_less_equal(map.target_shard_count(), map.shards_size()));
}

void request_namespace_repair(CommandContext& context) {
  if (context.format_version < op::kRepairNamespace.format_version) return;
  pb::NamespaceRepairState state = load_repair_state(context.store);
  state.set_is_frozen(true);
  state.set_is_outdated(true);
  state.clear_run_id();
  store_repair_state(context.store, state);
}

}  // namespace exnode::meta
