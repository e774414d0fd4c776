#include "meta/trash/module.h"

#include "meta/namespace/inode_table.h"
#include "meta/namespace/trash_table.h"
#include "meta/namespace/unlinked_inodes.h"
#include "meta/trash/expiry_service.h"
#include "protocol/operations/trash.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kMaxPageSize = 2048;

Result<pb::Empty> start_shard_trash(CommandContext& context, const pb::Empty& /*request*/) {
  start_trash(context);
  return pb::Empty();
}

Result<pb::TrashState> get_trash_state(QueryContext& context, const pb::Empty& /*request*/) {
  return load_trash_state(context.store);
}

Result<pb::ListTrashReply> list_trash(QueryContext& context, const pb::ListTrashRequest& request) {
  std::optional<uint32_t> user =
      context.caller.has_file_override() ? std::nullopt : context.caller.user;
  if (request.has_user()) user = request.user();
  if (user && !context.caller.can_access(*user)) {
    return make_error(ErrorCode::kPermissionDenied, "only root may see the trash of user {}",
                      *user);
  }
  const uint32_t page_size =
      request.limit() == 0 ? kMaxPageSize : std::min(request.limit(), kMaxPageSize);
  const int64_t shard_time_ns = load_shard_clock(context.store).time_ns();
  const int64_t time_ns = shard_time_ns != 0 ? shard_time_ns : context.time_ns;
  pb::ListTrashReply reply;
  scan_trash_entries(context.store, user, request.start(), [&](const pb::TrashEntry& stored) {
    if (std::cmp_equal(reply.entries_size(), page_size)) {
      *reply.mutable_next_start() = stored.key();
      return false;
    }
    const pb::Inode inode = find_inode(context.store, stored.inode()).value();
    if (user && user != inode.uid() && user != stored.remover()) return true;
    pb::TrashEntry& entry = *reply.add_entries() = stored;
    entry.set_owner(inode.uid());
    entry.set_mode(inode.mode());
    entry.set_size(inode.size());
    entry.set_may_have_hidden_entries(user && inode.trash_expiry_ns() > time_ns &&
                                      inode.trash_user() != *user);
    return true;
  });
  return reply;
}

/// Erases `entry`, and starts the deletion of its inode if nothing else keeps that.
void discard_entry(CommandContext& context, const pb::TrashEntry& entry) {
  pb::Inode inode = find_inode(context.store, entry.inode()).value();
  erase_trash_entry(context.store, entry, inode);
  store_inode_links(context, inode, /*invalidates_leases=*/false);
  if (inode.link_count() == 0 && inode.trash_entry_count() == 0)
    add_unlinked_inode(context, inode.id());
}

Result<pb::PurgeTrashReply> purge_trash(CommandContext& context,
                                        const pb::PurgeTrashRequest& request) {
  if (request.keys_size() > op::kMaxTrashBatch) {
    return make_error(ErrorCode::kInvalidArgument, "a purge has {} keys; the limit is {}",
                      request.keys_size(), op::kMaxTrashBatch);
  }
  pb::PurgeTrashReply reply;
  for (const pb::TrashKey& key : request.keys()) {
    const auto entry = find_trash_entry(context.store, key);
    if (!entry) continue;
    const pb::Inode inode = find_inode(context.store, entry->inode()).value();
    if (context.caller.can_access(get_trash_owner(context, *entry, inode))) {
      discard_entry(context, *entry);
      reply.set_purged_count(reply.purged_count() + 1);
    } else {
      reply.set_denied_count(reply.denied_count() + 1);
    }
  }
  return reply;
}

Result<pb::Empty> expire_trash(CommandContext& context, const pb::ExpireTrashRequest& request) {
  use_shard_time(context);
  store_trash_time(context.store, request.time_ns());
  for (const pb::TrashKey& key : request.keys()) {
    const auto entry = find_trash_entry(context.store, key);
    if (entry && key.expiry_ns() <= request.time_ns()) discard_entry(context, *entry);
  }
  return pb::Empty();
}

/// The keys of the existing entries refer to the wall clock, so the shard's clock continues that.
void continue_trash_time(CommandContext& context, uint32_t previous_version) {
  const int64_t stored_time_ns = load_trash_state(context.store).time_ns();
  if (previous_version >= kShardClockFormatVersion || stored_time_ns == 0) return;
  context.shard_time_ns =
      std::clamp(context.time_ns, stored_time_ns, stored_time_ns + kShardClockStoreInterval / 1ns);
}

}  // namespace

void register_trash(Registry& registry) {
  registry.add_command(op::kStartTrash, start_shard_trash);
  registry.add_query(op::kGetTrashState, get_trash_state);
  registry.add_long_query(op::kListTrash, list_trash);
  registry.add_command(op::kPurgeTrash, purge_trash);
  registry.add_command(op::kExpireTrash, expire_trash);
  registry.add_service<TrashExpiryService, TrashEntryAdded>();
  registry.hooks.on_format_raised.emplace_back(continue_trash_time);
}

}  // namespace exnode::meta
