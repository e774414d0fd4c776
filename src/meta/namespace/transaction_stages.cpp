#include "meta/namespace/transaction_stages.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>

#include "exnode/inode_flags.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/link_moves.h"
#include "meta/namespace/link_names.h"
#include "meta/namespace/namespace_editor.h"
#include "meta/namespace/preconditions.h"
#include "meta/namespace/project_boundary.h"
#include "meta/namespace/repair_steps.h"
#include "meta/namespace/transaction_lookups.h"
#include "meta/namespace/trash_stages.h"
#include "meta/namespace/unlinked_inodes.h"
#include "meta/namespace/usage.h"
#include "meta/namespace/xattrs.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/trash.h"
#include "rpc/error_conversion.h"

namespace exnode::meta {
namespace {

using Record = pb::NamespaceTransaction;

constexpr uint32_t kProjectLookupFormatVersion = 5;

bool is_rename(const Record& record) { return record.kind() == Record::KIND_RENAME; }

bool moves_directory(const Record& record) {
  return is_rename(record) && record.source().directory() != record.target().directory() &&
         (S_ISDIR(record.source().type()) || S_ISDIR(record.target().type()));
}

/// Returns whether the next hop adds the entry of a directory that another shard has created. Until
/// then, its lock lets readers see the name as absent.
bool publishes_directory(const Record& record) {
  return record.kind() == Record::KIND_CREATE && record.stage() == Record::STAGE_FINISH &&
         record.is_committed() && record.target().is_locked();
}

/// Returns the identity that the link in `old_entry` has after the transaction.
pb::LinkIdentity make_renamed_link(const Record& record, const pb::TransactionEntry& old_entry) {
  const pb::LinkIdentity& link = old_entry.link();
  const ShardId inode_shard = get_shard(old_entry.inode());
  const bool spans_shards = get_shard(record.source().directory()) != inode_shard ||
                            get_shard(record.target().directory()) != inode_shard;
  pb::LinkIdentity renamed;
  renamed.set_id(link.id());
  renamed.set_rename_count(std::max(link.rename_count() + 1, record.min_rename_count()));
  renamed.set_has_move_record(
      link.has_move_record() ||
      (record.min_rename_count() != 0 && spans_shards && &old_entry != find_removed_entry(record)));
  return renamed;
}

/// Returns the shard that makes the decision, or nothing if any shard may.
std::optional<ShardId> find_deciding_shard(const Record& record) {
  if (!record.has_source()) return get_shard(record.inode().id());
  // A link count drops while the name is still locked, so that link cannot revive the inode.
  if (const auto* removed = find_removed_entry(record)) return get_shard(removed->inode());
  if (record.holds_rename_lock()) return get_shard(record.target().directory());
  return std::nullopt;
}

/// Returns the shard of the current stage, or nothing if the stage has no work.
std::optional<ShardId> find_stage_shard(const Record& record) {
  const auto get_if = [](bool has_work, ShardId shard) {
    return has_work ? std::optional(shard) : std::nullopt;
  };
  switch (record.stage()) {
    case Record::STAGE_RESOLVE_SOURCE:
      return get_if(record.has_source(), get_shard(record.source().directory()));
    case Record::STAGE_RESOLVE_TARGET:
      return get_if(record.has_target(), get_shard(record.target().directory()));
    case Record::STAGE_LOCK_RENAMES:
      return get_if(moves_directory(record), kRootShard);
    case Record::STAGE_DECIDE:
      return find_deciding_shard(record);
    case Record::STAGE_FINISH:
      if (record.unfinished_shards().empty()) return std::nullopt;
      return record.unfinished_shards(0);
    case Record::STAGE_UNLOCK_RENAMES:
      return get_if(record.holds_rename_lock(), kRootShard);
    default:
      return get_shard(record.id());
  }
}

/// Runs the stages of one transaction within one command. A stage that refuses writes nothing.
/// Within this class kBusy means "wait for a lock", and kConflict "abort; the client retries".
class StageRunner {
 public:
  StageRunner(CommandContext& context, Record& record, std::optional<int> cycle_errno)
      : context_(context), record_(record), cycle_errno_(cycle_errno), editor_(context) {}

  Result<std::vector<pb::Inode>> run() {
    while (can_run_stage()) {
      Status status = run_stage();
      if (status) continue;
      if (status.error().code == ErrorCode::kBusy) return std::unexpected(status.error());
      if (status.error().code == ErrorCode::kConflict) status.error().code = ErrorCode::kBusy;
      *record_.mutable_error() = rpc::encode_error(status.error());
      start_finish(false);
    }
    if (record_.stage() < Record::STAGE_FINISH) {
      if (record_.has_source()) lock_entry(*record_.mutable_source());
      if (record_.has_target()) lock_entry(*record_.mutable_target());
    }
    return flush();
  }

  void unlock_target() {
    unlock_entry(record_.target());
    record_.mutable_target()->set_is_locked(false);
    flush();
  }

 private:
  bool is_local(uint64_t id) const { return get_shard(id) == context_.shard; }

  bool can_run_stage() const {
    if (record_.stage() == Record::STAGE_DONE) return false;
    if (needs_lookups(record_) || (needs_cycle_check(record_) && !cycle_errno_)) return false;
    if (record_.stage() == Record::STAGE_FINISH &&
        std::ranges::count(record_.unfinished_shards(), context_.shard) != 0) {
      return true;
    }
    return find_stage_shard(record_).value_or(context_.shard) == context_.shard;
  }

  Status run_stage() {
    const auto stage = record_.stage();
    const Key rename_lock_key = make_key(NamespaceTable::kRenameLock);
    if (stage <= Record::STAGE_DECIDE && !std::exchange(has_checked_inodes_, true)) {
      TRY(check_inode_preconditions(context_, record_.preconditions()));
    }
    switch (stage) {
      case Record::STAGE_RESOLVE_SOURCE:
        if (record_.has_source()) TRY(resolve_source());
        break;
      case Record::STAGE_RESOLVE_TARGET:
        if (record_.has_target()) TRY(resolve_target());
        if (is_rename(record_) && record_.source().inode() == record_.target().inode()) {
          start_finish(false);  // POSIX: two names of one file; rename does nothing.
          return {};
        }
        break;
      case Record::STAGE_LOCK_RENAMES:
        record_.set_needs_lookups(record_.needs_lookups() && has_lookups(context_.store, record_));
        if (!moves_directory(record_)) break;
        // The holder waits for no other lock, so waiting here cannot deadlock.
        if (context_.store.get(rename_lock_key)) {
          return make_error(ErrorCode::kBusy, "another directory rename is in progress");
        }
        context_.store.put(rename_lock_key, std::to_string(record_.id()));
        record_.set_holds_rename_lock(true);
        break;
      case Record::STAGE_DECIDE:
        TRY(decide());
        start_finish(true);
        return {};
      case Record::STAGE_FINISH:
        if (record_.unfinished_shards().empty()) break;
        abort_late_directory();
        finish_shard();
        return {};
      case Record::STAGE_UNLOCK_RENAMES:
        if (record_.holds_rename_lock()) context_.store.erase(rename_lock_key);
        break;
      default:
        break;
    }
    record_.set_stage(static_cast<Record::Stage>(stage + 1));
    return {};
  }

  Status check_not_frozen() const {
    if (record_.kind() == Record::KIND_CREATE || !load_repair_state(context_.store).is_frozen())
      return {};
    return make_error(ErrorCode::kConflict, "shard {} awaits a namespace repair", context_.shard);
  }

  Status resolve_entry(pb::TransactionEntry& entry) {
    TRY(check_not_frozen());
    const pb::Inode* directory = editor_.find_inode(entry.directory());
    if (!directory) return make_posix_error(ENOENT);
    if (!S_ISDIR(directory->mode())) return make_posix_error(ENOTDIR);
    if (directory->link_count() == 0) return make_posix_error(ENOENT);
    const auto& bucket = editor_.get_bucket(entry.directory(), entry.name());
    if (const pb::StoredEntry* stored = bucket.find_entry(entry.name())) {
      if (stored->has_lock()) return resolve_conflict(stored->lock());
      entry.set_inode(stored->inode());
      entry.set_type(stored->type());
      if (context_.format_version >= 3 && record_.has_source())
        *entry.mutable_link() = get_link_identity(entry.directory(), *stored);
    } else if (&entry == &record_.target() && bucket.is_full()) {
      return make_posix_error(ENOSPC, "too many names in the directory have the same hash");
    }
    TRY(check_entry_precondition(context_, {entry.directory(), entry.name()}, entry.inode(),
                                 record_.preconditions()));
    if (record_.has_source())
      record_.set_min_rename_count(
          std::max(record_.min_rename_count(), get_min_rename_count(context_)));
    entry.set_project(directory->project());
    if (context_.format_version >= op::kTrashRemovalFormatVersion) {
      // A restore needs the version of the directory's last removal; see restores_link_in_place.
      entry.set_directory_version(record_.has_source() ? directory->version()
                                                       : directory->last_removal().version());
    }
    entry.set_is_resolved(true);
    return {};
  }

  /// Wait-die: only an older transaction waits while it holds a lock, so no cycle can form and the
  /// oldest always proceeds.
  Status resolve_conflict(const pb::EntryLock& holder) const {
    const bool is_older = std::pair(record_.start_time_ns(), record_.id()) <
                          std::pair(holder.start_time_ns(), holder.transaction());
    return make_error(is_older ? ErrorCode::kBusy : ErrorCode::kConflict,
                      "the name is locked by transaction {:#x}", holder.transaction());
  }

  Status resolve_source() {
    pb::TransactionEntry& source = *record_.mutable_source();
    TRY(resolve_entry(source));
    if (source.inode() == 0) return make_posix_error(ENOENT);
    TRY(check_flags());
    if (is_rename(record_)) return {};
    return check_removable_type(source, record_.kind() == Record::KIND_REMOVE_DIRECTORY);
  }

  Status resolve_target() {
    pb::TransactionEntry& target = *record_.mutable_target();
    const pb::TransactionEntry& source = record_.source();
    TRY(resolve_entry(target));
    // A mount that needs lookups would not repeat a rename that only a project's scan has refused.
    if (is_rename(record_) &&
        (!record_.needs_lookups() || context_.format_version < kProjectLookupFormatVersion)) {
      TRY(check_same_project(source.project(), target.project()));
    }
    if (is_exchange(record_)) return target.inode() == 0 ? make_posix_error(ENOENT) : check_flags();
    if (target.inode() != 0 && (!is_rename(record_) || record_.rename_flags() & RENAME_NOREPLACE)) {
      return make_posix_error(EEXIST);
    }
    TRY(check_flags());
    if (record_.kind() == Record::KIND_CREATE) inherit_attributes();
    if (target.inode() == 0) return {};
    if (target.inode() == source.directory()) return make_posix_error(ENOTEMPTY);
    return check_removable_type(target, S_ISDIR(source.type()));
  }

  /// Applies the flags of the local directories and inodes of the resolved entries.
  Status check_flags() {
    const auto check_inode = [&](InodeId id, bool is_append) {
      const pb::Inode* inode = id != 0 && is_local(id) ? editor_.find_inode(id) : nullptr;
      return inode != nullptr ? check_inode_flags(*inode, is_append) : Status();
    };
    for (const auto* entry : {&record_.source(), &record_.target()}) {
      if (!entry->is_resolved()) continue;
      const bool is_partial_copy = context_.format_version >= op::kPartialCopyFormatVersion &&
                                   entry->name().starts_with(op::kPartialCopyPrefix);
      TRY(check_inode(entry->directory(), /*is_append=*/entry->inode() == 0 || is_partial_copy));
      TRY(check_inode(entry->inode(), /*is_append=*/false));
    }
    return {};
  }

  static Status check_removable_type(const pb::TransactionEntry& entry, bool expects_directory) {
    if (S_ISDIR(entry.type()) == expects_directory) return {};
    return make_posix_error(expects_directory ? ENOTDIR : EISDIR);
  }

  void inherit_attributes() {
    const pb::Inode& directory = *editor_.find_inode(record_.target().directory());
    pb::Inode& inode = *record_.mutable_inode();
    inode.set_project(directory.project());
    inode.set_policy(directory.policy());
    inode.set_is_policy_explicit(directory.is_policy_explicit());
    inode.set_last_job_before_policy(directory.last_job_before_policy());
    inode.set_last_job_before_unset(directory.last_job_before_unset());
    // The stamp of a recursive job covers new subdirectories. Either field may hold it.
    if (S_ISDIR(inode.mode())) {
      inode.set_policy_epoch(directory.policy_epoch());
      if (directory.has_policy_job_id()) inode.set_policy_job_id(directory.policy_job_id());
    }
    forward_trash_use(context_, record_);
    if (context_.format_version >= kProjectLookupFormatVersion && !is_local(inode.id()))
      record_.set_has_project_quota(has_project_quota(inode.project()));
    if (directory.mode() & S_ISGID) {
      inode.set_gid(directory.gid());
      if (S_ISDIR(inode.mode())) inode.set_mode(inode.mode() | S_ISGID);
    }
    *record_.mutable_inherited_xattrs() =
        inherit_acls(context_.store, directory, record_.umask(), inode);
  }

  /// The last check. Once it passes, only abort_late_directory can refuse the transaction.
  Status decide() {
    TRY(check_not_frozen());
    if (record_.kind() == Record::KIND_CREATE) return create_inode();
    if (record_.kind() == Record::KIND_LINK) return add_link();
    if (record_.holds_rename_lock() && *cycle_errno_ == kIncompleteCycleCheck) {
      return make_error(ErrorCode::kConflict, "the shard of an ancestor is unavailable");
    }
    if (record_.holds_rename_lock() && *cycle_errno_ != 0) return make_posix_error(*cycle_errno_);
    if (record_.has_lookup_error())
      return std::unexpected(rpc::decode_error(record_.lookup_error()));
    TRY(check_flags());
    const auto* removed = find_removed_entry(record_);
    if (removed) decide_trash_expiry(context_, record_, editor_.find_inode(removed->inode()));
    return removed && S_ISDIR(removed->type()) ? check_empty(removed->inode()) : Status();
  }

  /// A transaction must not hold its locks while it waits for a part of a quota.
  template <typename Value>
  static Result<Value> abort_if_busy(Result<Value> result) {
    if (!result && result.error().code == ErrorCode::kBusy)
      result.error().code = ErrorCode::kConflict;
    return result;
  }

  bool has_project_quota(ProjectId project) const {
    return project != 0 &&
           load_usage(context_.store, make_project_subject(project)).shard_limit().version() != 0;
  }

  Status create_inode() {
    pb::Inode& inode = *record_.mutable_inode();
    // As on a shard that was just added. The mount then uses the parent's shard.
    if (record_.has_project_quota() && !has_project_quota(inode.project())) {
      return make_error(ErrorCode::kOutdatedPermissions, "shard {} lacks the quota of project {}",
                        context_.shard, inode.project());
    }
    TRY(abort_if_busy(check_quota(context_, inode, 0, 1)));
    adopt_trash_use(context_, record_);
    inode.set_id(make_inode_id(context_));
    inode.set_link_directory(record_.target().directory());
    inode.set_link_name(record_.target().name());
    inode.set_atime_ns(context_.time_ns);
    inode.set_mtime_ns(context_.time_ns);
    inode.set_ctime_ns(context_.time_ns);
    store_xattrs(context_.store, inode, std::move(*record_.mutable_inherited_xattrs()));
    record_.clear_inherited_xattrs();
    for (const auto& hook : context_.hooks.on_inode_created) hook(context_, inode);
    insert_inode(context_, inode);
    return {};
  }

  Status add_link() {
    const pb::Inode* inode = editor_.find_inode(record_.inode().id());
    const auto trash_entry = TRY(find_restored_entry(context_, record_, inode));
    if (!inode) return make_posix_error(ESTALE);
    if (!trash_entry && S_ISDIR(inode->mode())) return make_posix_error(EPERM);
    if (!trash_entry && inode->link_count() == 0) return make_posix_error(ENOENT);
    if (inode->link_count() >= op::kMaxLinkCount) return make_posix_error(EMLINK);
    TRY(check_inode_flags(*inode));
    if (!trash_entry) TRY(abort_if_busy(check_trash_entry_count(context_, *inode)));
    const ProjectId project =
        trash_entry && restores_link_in_place(context_, record_, *trash_entry, *inode)
            ? inode->project()
            : TRY(abort_if_busy(select_link_project(context_, *inode, record_.target().project())));
    pb::Inode& linked = touch_inode(inode->id());
    set_inode_project(context_.store, linked, project);
    if (trash_entry) take_from_trash(context_, record_, *trash_entry, linked);
    linked.set_link_count(linked.link_count() + 1);
    record_name(linked, record_.target());
    *record_.mutable_inode() = *inode;
    return {};
  }

  Status check_empty(InodeId id) {
    const pb::Inode* directory = editor_.find_inode(id);
    if (!directory) return {};  // A dangling entry stays removable.
    if (directory->entry_count() > directory->locked_entry_count()) {
      return make_posix_error(ENOTEMPTY);
    }
    if (directory->locked_entry_count() == 0) return {};
    return make_error(ErrorCode::kConflict, "directory {} has locked names", id);
  }

  /// Records the decision, and lists the shards that have a change to apply or a lock to release.
  void start_finish(bool is_committed) {
    record_.set_is_committed(is_committed);
    record_.set_stage(Record::STAGE_FINISH);
    auto& shards = *record_.mutable_unfinished_shards();
    const auto add_shard = [&](uint64_t id) {
      if (id != 0 && std::ranges::count(shards, get_shard(id)) == 0) shards.Add(get_shard(id));
    };
    for (const auto* entry : {&record_.target(), &record_.source()}) {
      if (is_committed || entry->is_locked()) add_shard(entry->directory());
      if (is_committed) add_shard(entry->inode());
    }
    // The coordinator goes last, where it can reply in the same command.
    std::ranges::stable_partition(shards,
                                  [&](ShardId shard) { return shard != get_shard(record_.id()); });
  }

  /// Reverses the decision of a mkdir whose intent has ended, since a reader may have seen its name
  /// as absent after its mount died.
  void abort_late_directory() {
    if (context_.format_version < 4 || !publishes_directory(record_)) return;
    const Status status = check_intent(context_, record_.preconditions().observed_state());
    if (status) return;
    *record_.mutable_error() = rpc::encode_error(status.error());
    discard_new_directory(record_);
  }

  void finish_shard() {
    auto& shards = *record_.mutable_unfinished_shards();
    shards.erase(std::ranges::find(shards, context_.shard));
    const pb::TransactionEntry& source = record_.source();
    const pb::TransactionEntry& target = record_.target();
    unlock_entry(source);
    unlock_entry(target);
    if (record_.discards_inode()) {
      pb::TransactionEntry unpublished_entry = target;
      unpublished_entry.set_inode(record_.inode().id());
      remove_link(unpublished_entry);
    }
    if (!record_.is_committed()) return;
    if (is_rename(record_)) {
      const bool exchanges = is_exchange(record_);
      write_entry(source, exchanges ? target.inode() : 0, exchanges ? target.type() : 0);
      write_entry(target, source.inode(), source.type());
      move_inode(source.inode(), target);
      record_link_move(source, target);
      if (exchanges) {
        move_inode(target.inode(), source);
        record_link_move(target, source);
      }
    } else if (record_.has_target()) {
      write_entry(target, record_.inode().id(), record_.inode().mode() & S_IFMT);
    } else {
      write_entry(source, 0, 0);
    }
    if (const auto* removed = find_removed_entry(record_)) {
      record_link_move(*removed, {});
      remove_link(*removed);
    }
  }

  pb::StoredEntry& edit_entry(const pb::TransactionEntry& entry) {
    return editor_.get_bucket(entry.directory(), entry.name()).edit_entry(entry.name());
  }

  void lock_entry(pb::TransactionEntry& entry) {
    if (!entry.is_resolved() || entry.is_locked()) return;
    entry.set_is_locked(true);
    pb::EntryLock& lock = *edit_entry(entry).mutable_lock();
    lock.set_transaction(record_.id());
    lock.set_start_time_ns(record_.start_time_ns());
    // A new inode is unreachable until its entry exists, so that name may still read as absent.
    lock.set_blocks_readers(record_.kind() != Record::KIND_CREATE);
    if (lock.blocks_readers()) context_.invalidated.push_back({entry.directory(), entry.name()});
    pb::Inode& directory = editor_.edit_inode(entry.directory(), false);
    directory.set_locked_entry_count(directory.locked_entry_count() + 1);
  }

  void unlock_entry(const pb::TransactionEntry& entry) {
    if (!entry.is_locked() || !is_local(entry.directory())) return;
    edit_entry(entry).clear_lock();
    pb::Inode& directory = editor_.edit_inode(entry.directory(), false);
    directory.set_locked_entry_count(directory.locked_entry_count() - 1);
  }

  const pb::TransactionEntry& get_other_entry(const pb::TransactionEntry& entry) const {
    return &entry == &record_.source() ? record_.target() : record_.source();
  }

  void set_link_identity(pb::StoredEntry& stored, const pb::TransactionEntry& old_entry) const {
    // A restored shard repeats transaction IDs, but not their start times.
    if (record_.kind() == Record::KIND_LINK)
      stored.mutable_link()->set_id(record_.id() ^ static_cast<uint64_t>(record_.start_time_ns()));
    if (old_entry.has_link()) *stored.mutable_link() = make_renamed_link(record_, old_entry);
  }

  /// Points a local `entry` at `inode`, or removes it if `inode` is 0.
  void write_entry(const pb::TransactionEntry& entry, InodeId inode, uint32_t type) {
    if (!is_local(entry.directory())) return;
    pb::StoredEntry& stored = edit_entry(entry);
    stored.set_inode(inode);
    stored.set_type(type);
    stored.clear_link();
    if (context_.format_version >= 3 && inode != 0)
      set_link_identity(stored, get_other_entry(entry));
    context_.invalidated.push_back({entry.directory(), entry.name()});
    context_.lease_offers.push_back({entry.directory(), entry.name(), S_ISDIR(type)});
    if (entry.inode() != 0)
      removed_entries_.push_back(
          {entry.directory(), entry.name(), entry.inode(), entry.type(), &record_});
    if (inode != 0)
      added_entries_.push_back({entry.directory(), entry.name(), inode, type, &record_});

    const int added_links = int{S_ISDIR(type)} - int{S_ISDIR(entry.type())};
    pb::Inode& directory = editor_.edit_inode(entry.directory(), true);
    directory.set_link_count(directory.link_count() + added_links);
    directory.set_entry_count(directory.entry_count() + (inode != 0) - (entry.inode() != 0));
    if (&entry == find_removed_entry(record_)) record_trash_entry(context_, record_, directory);
    directory.set_mtime_ns(context_.time_ns);
    directory.set_ctime_ns(context_.time_ns);
  }

  pb::Inode& touch_inode(InodeId id) {
    pb::Inode& inode = editor_.edit_inode(id, true);
    inode.set_ctime_ns(context_.time_ns);
    return inode;
  }

  void record_name(pb::Inode& inode, const pb::TransactionEntry& entry) const {
    record_link_name(context_, inode, entry, get_other_entry(entry), record_.start_time_ns());
  }

  void move_inode(InodeId id, const pb::TransactionEntry& entry) {
    // Another operation may already have removed the inode by its new name.
    if (!is_local(id) || !editor_.find_inode(id)) return;
    pb::Inode& inode = touch_inode(id);
    // Within one directory there is no rename lock, so a later move may have come first.
    if (S_ISDIR(inode.mode()) && record_.holds_rename_lock()) inode.set_parent(entry.directory());
    record_name(inode, entry);
    if (!is_local(entry.directory())) moved_inodes_.push_back(id);
  }

  /// `new_entry` is empty if the link is removed.
  void record_link_move(const pb::TransactionEntry& old_entry,
                        const pb::TransactionEntry& new_entry) {
    const bool is_removal = new_entry.directory() == 0;
    if (context_.format_version < 3 || !old_entry.has_link() || S_ISDIR(old_entry.type())) return;
    pb::LinkMove move;
    move.set_inode(old_entry.inode());
    *move.mutable_link() = make_renamed_link(record_, old_entry);
    move.set_start_time_ns(record_.start_time_ns());
    if (move.link().has_move_record()) move.set_transaction(record_.id());
    move.set_source_directory(old_entry.directory());
    move.set_source_name(old_entry.name());
    move.set_target_directory(new_entry.directory());
    move.set_target_name(new_entry.name());
    if (!is_local(move.inode())) {
      if (is_local(old_entry.directory()) &&
          (is_removal ? old_entry.link().rename_count() > 0 : !is_local(new_entry.directory())))
        append_outgoing_link_move(context_.store, move);
      return;
    }
    const pb::Inode* inode = editor_.find_inode(move.inode());
    if (!inode || inode->link_count() == 0) return;
    pb::Inode& changed_inode = touch_inode(move.inode());
    store_latest_link_move(context_.store, changed_inode, move);
    if (is_removal && changed_inode.link_count() == 1)
      erase_removed_links(context_.store, changed_inode);
  }

  void remove_link(const pb::TransactionEntry& entry) {
    const InodeId id = entry.inode();
    if (!is_local(id) || !editor_.find_inode(id)) return;
    pb::Inode& inode = touch_inode(id);
    if (inode.link_count() == 0) return;  // The entry was dangling.
    inode.set_link_count(S_ISDIR(inode.mode()) ? 0 : inode.link_count() - 1);
    remove_link_name(context_, inode, entry);
    move_to_trash(context_, record_, entry, inode);
    if (inode.link_count() == 0 && inode.trash_entry_count() == 0) add_unlinked_inode(context_, id);
  }

  std::vector<pb::Inode> flush() {
    std::vector<pb::Inode> changed_inodes = editor_.flush();
    const InodeId subject = record_.has_source() ? record_.source().inode() : record_.inode().id();
    const auto changed = std::ranges::find(changed_inodes, subject, &pb::Inode::id);
    if (changed != changed_inodes.end()) {
      *record_.mutable_inode() = std::move(*changed);
      changed_inodes.erase(changed);
    }
    for (const EntryChange& entry : removed_entries_)
      publish_mutation(context_, EntryRemoved{entry});
    for (const EntryChange& entry : added_entries_) publish_mutation(context_, EntryAdded{entry});
    for (const InodeId inode : moved_inodes_) publish_mutation(context_, InodeMoved{inode});
    return changed_inodes;
  }

  CommandContext& context_;
  Record& record_;
  std::optional<int> cycle_errno_;
  NamespaceEditor editor_;
  bool has_checked_inodes_ = false;
  std::vector<EntryChange> added_entries_;
  std::vector<EntryChange> removed_entries_;
  std::vector<InodeId> moved_inodes_;
};

}  // namespace

ShardId get_next_shard(const Record& transaction) {
  return find_stage_shard(transaction).value_or(get_shard(transaction.id()));
}

const pb::TransactionEntry* find_removed_entry(const Record& transaction) {
  if (!transaction.has_target()) return &transaction.source();
  const pb::TransactionEntry& target = transaction.target();
  return target.inode() != 0 && !is_exchange(transaction) ? &target : nullptr;
}

bool needs_lookups(const Record& transaction) {
  return transaction.stage() == Record::STAGE_DECIDE && transaction.needs_lookups();
}

bool needs_cycle_check(const Record& transaction) {
  return transaction.stage() == Record::STAGE_DECIDE && transaction.holds_rename_lock();
}

bool needs_intent(const Record& transaction, ShardId shard) {
  const InodeId declared_inode = transaction.preconditions().observed_state().link_count_inode();
  switch (transaction.stage()) {
    case Record::STAGE_RESOLVE_TARGET:  // Afterward, the locks make the readers of the names wait.
      return true;
    case Record::STAGE_DECIDE:  // Changes the link count.
      return declared_inode != 0 && get_shard(declared_inode) == shard &&
             !transaction.holds_rename_lock();
    default:
      return publishes_directory(transaction);
  }
}

bool is_exchange(const Record& transaction) {
  return (transaction.rename_flags() & RENAME_EXCHANGE) != 0;
}

bool is_undecided_mkdir(const Record& transaction) {
  return transaction.kind() == Record::KIND_CREATE && transaction.stage() == Record::STAGE_DECIDE &&
         transaction.target().is_locked();
}

void unlock_new_name(CommandContext& context, Record& transaction) {
  StageRunner(context, transaction, std::nullopt).unlock_target();
}

void discard_new_directory(Record& transaction) {
  if (!transaction.is_committed()) return;
  transaction.set_is_committed(false);
  transaction.set_discards_inode(true);
  transaction.add_unfinished_shards(get_shard(transaction.inode().id()));
}

Result<std::vector<pb::Inode>> run_stages(CommandContext& context, Record& transaction,
                                          std::optional<int> cycle_errno) {
  return StageRunner(context, transaction, cycle_errno).run();
}

}  // namespace exnode::meta
