#include "meta/namespace/transactions.h"

#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <set>

#include "meta/backup/change_log.h"
#include "meta/namespace/directory_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/names.h"
#include "meta/namespace/repair_steps.h"
#include "meta/namespace/transaction_stages.h"
#include "meta/namespace/trash_table.h"
#include "meta/snapshots/snapshot_pause.h"
#include "protocol/operations/namespace_internal.h"
#include "protocol/operations/trash.h"
#include "rpc/error_conversion.h"

namespace exnode::meta {
namespace {

using Record = pb::NamespaceTransaction;

/// Bounds a coordinator's unfinished transactions, and the records it leaves on each participant.
constexpr uint32_t kMaxSlotCount = 8192;
/// An abandoned mkdir keeps its slot during an outage, and an older mount repeats it unchanged.
constexpr uint32_t kMaxAbandonedSlotCount = kMaxSlotCount / 8;

Key make_record_key(const CommandContext& context, const Record& record) {
  const ShardId coordinator = get_shard(record.id());
  return coordinator == context.shard
             ? make_key(NamespaceTable::kOwnTransactions, record.slot())
             : make_key(NamespaceTable::kForeignTransactions, coordinator, record.slot());
}

/// Returns one bit for each slot, set while this shard coordinates a transaction in it.
std::string load_slot_bitmap(const Reader& store) {
  return store.get(make_key(NamespaceTable::kTransactionSlots)).value_or("");
}

void toggle_slot(Transaction& store, std::string bitmap, uint32_t slot) {
  bitmap[slot / 8] = static_cast<char>(bitmap[slot / 8] ^ 1 << slot % 8);
  bitmap.resize(bitmap.find_last_not_of('\0') + 1);
  store.put(make_key(NamespaceTable::kTransactionSlots), std::move(bitmap));
}

Result<uint32_t> allocate_slot(Transaction& store) {
  std::string bitmap = load_slot_bitmap(store) + '\0';
  const size_t byte_index = bitmap.find_first_not_of('\xff');
  const uint32_t slot = byte_index * 8 + std::countr_one(static_cast<uint8_t>(bitmap[byte_index]));
  if (slot >= kMaxSlotCount) {
    return make_error(ErrorCode::kBusy, "{} cross-shard transactions are unfinished", slot);
  }
  toggle_slot(store, std::move(bitmap), slot);
  return slot;
}

Result<pb::MutationReply> make_reply(const Record& record, std::vector<pb::Inode> changed_inodes) {
  if (record.has_error()) return std::unexpected(rpc::decode_error(record.error()));
  pb::MutationReply reply;
  if (record.has_inode()) *reply.mutable_inode() = record.inode();
  for (pb::Inode& inode : changed_inodes) *reply.add_changed_inodes() = std::move(inode);
  return reply;
}

void add_other_shards(const Record& record, pb::MutationReply& reply) {
  std::set<ShardId> shards;
  for (const InodeId id :
       {record.source().directory(), record.source().inode(), record.target().directory(),
        record.target().inode(), record.inode().id()}) {
    if (id != 0) shards.insert(get_shard(id));
  }
  if (record.holds_rename_lock()) shards.insert(kRootShard);
  shards.erase(get_shard(record.id()));
  reply.mutable_other_shards()->Add(shards.begin(), shards.end());
}

Status set_entry(pb::TransactionEntry& entry, InodeId directory, const std::string& name) {
  TRY(validate_name(name));
  if (directory == 0) return make_posix_error(ESTALE);
  entry.set_directory(directory);
  entry.set_name(name);
  return {};
}

/// Sets the hints of the entries that `record` has invalidated in this command.
void annotate_invalidations(CommandContext& context, const Record& record) {
  for (LeaseKey& key : context.invalidated) {
    if (key.name.empty()) continue;
    key.is_renamed = true;
    key.origin_session = record.session();
    if (record.target_session() == 0) continue;
    for (const SessionId session : {record.session(), record.target_session()}) {
      if (get_shard(session) == context.shard) key.renaming_session = session;
    }
  }
}

/// Runs `record` to its end if it needs only this shard. Otherwise hands it to the driver.
Result<pb::MutationReply> begin_transaction(CommandContext& context, Record& record,
                                            const pb::Preconditions& preconditions) {
  const InodeId directory = (record.has_source() ? record.source() : record.target()).directory();
  if (get_shard(directory) != context.shard) {
    return make_error(ErrorCode::kInvalidArgument, "directory {} is not on shard {}", directory,
                      context.shard);
  }
  record.set_id(make_id(context.shard, context.index));
  record.set_start_time_ns(context.time_ns);
  if (context.format_version >= 3) *record.mutable_preconditions() = preconditions;
  auto changed_inodes = TRY(run_stages(context, record, std::nullopt));
  annotate_invalidations(context, record);
  if (record.stage() == Record::STAGE_DONE) return make_reply(record, std::move(changed_inodes));

  TRY(check_snapshot_drain(context));
  record.set_slot(TRY(allocate_slot(context.store)));
  record.set_hop(1);
  record.set_cut_number(merge_cut_number(context, 0));
  const DeferredReply deferred = context.defer_reply();
  record.set_session(deferred.session);
  record.set_sequence(deferred.sequence);
  context.store.store(make_record_key(context, record), record);
  context.lease_offers.clear();
  context.events.emplace_back(TransactionStarted{std::move(record)});
  return pb::MutationReply();
}

Status validate_file_type(const pb::CreateRequest& request) {
  switch (request.mode() & S_IFMT) {
    case S_IFLNK:
      if (request.symlink_target().empty()) return make_posix_error(ENOENT);
      if (request.symlink_target().size() > op::kMaxSymlinkLength) {
        return make_posix_error(ENAMETOOLONG);
      }
      return {};
    case S_IFREG:
    case S_IFDIR:
    case S_IFCHR:
    case S_IFBLK:
    case S_IFIFO:
    case S_IFSOCK:
      return {};
    default:
      return make_posix_error(EINVAL, fmt::format("mode {:#o} has no file type", request.mode()));
  }
}

Result<pb::MutationReply> create_file(CommandContext& context, const pb::CreateRequest& request) {
  Record record;
  record.set_kind(Record::KIND_CREATE);
  TRY(set_entry(*record.mutable_target(), request.directory(), request.name()));
  TRY(validate_file_type(request));
  record.set_umask(request.umask());
  const uint32_t mode = request.mode() & (S_IFMT | ALLPERMS);
  pb::Inode& inode = *record.mutable_inode();
  const bool may_use_other_shard = S_ISDIR(mode) && !load_repair_state(context.store).is_frozen();
  inode.set_id(make_id(may_use_other_shard ? request.target_shard() : context.shard, 0));
  inode.set_mode(mode);
  inode.set_uid(request.uid());
  inode.set_gid(request.gid());
  inode.set_link_count(S_ISDIR(mode) ? 2 : 1);
  if (S_ISDIR(mode)) {
    inode.set_mode(mode & ~(S_ISUID | S_ISGID));
    inode.set_size(kDirectorySize);
    inode.set_parent(request.directory());
  } else if (S_ISLNK(mode)) {
    inode.set_mode(S_IFLNK | ACCESSPERMS);
    inode.set_size(request.symlink_target().size());
    inode.set_symlink_target(request.symlink_target());
  } else if (S_ISCHR(mode) || S_ISBLK(mode)) {
    inode.set_device(request.device());
  }
  return begin_transaction(context, record, request.preconditions());
}

template <typename Request>
Status copy_trash_options(const CommandContext& context, const Request& request, Record& record) {
  if (context.format_version < op::kTrashFormatVersion) return {};
  if (!request.has_trash()) {
    record.set_needs_lookups(record.has_source());
    return {};
  }
  *record.mutable_trash() = request.trash();
  const bool may_remove_name = record.has_source() && record.rename_flags() == 0;
  if (!may_remove_name || request.trash().has_period_ms() || !is_trash_in_use(context.store))
    return {};
  return make_error(ErrorCode::kOutdatedPermissions, "the removal lacks its trash period");
}

Result<pb::MutationReply> link_file(CommandContext& context, const pb::LinkRequest& request) {
  Record record;
  record.set_kind(Record::KIND_LINK);
  TRY(set_entry(*record.mutable_target(), request.directory(), request.name()));
  record.mutable_inode()->set_id(request.inode());
  TRY(copy_trash_options(context, request, record));
  return begin_transaction(context, record, request.preconditions());
}

Result<pb::MutationReply> remove_file(CommandContext& context, const pb::RemoveRequest& request) {
  Record record;
  record.set_kind(request.is_directory() ? Record::KIND_REMOVE_DIRECTORY : Record::KIND_UNLINK);
  TRY(set_entry(*record.mutable_source(), request.directory(), request.name()));
  TRY(copy_trash_options(context, request, record));
  return begin_transaction(context, record, request.preconditions());
}

Result<pb::MutationReply> rename_file(CommandContext& context, const pb::RenameRequest& request) {
  const uint32_t flags = request.flags();
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) {
    return make_posix_error(EINVAL, fmt::format("unsupported rename flags {:#x}", flags));
  }
  Record record;
  record.set_kind(Record::KIND_RENAME);
  record.set_rename_flags(flags);
  if (context.format_version >= 3) record.set_target_session(request.target_session());
  TRY(set_entry(*record.mutable_source(), request.source_directory(), request.source_name()));
  TRY(set_entry(*record.mutable_target(), request.target_directory(), request.target_name()));
  TRY(copy_trash_options(context, request, record));
  return begin_transaction(context, record, request.preconditions());
}

/// A transaction that needs a shard which does not exist would keep its names locked for good.
Status check_shard_exists(const ClusterView& cluster, ShardId shard) {
  if (shard < cluster.get_shard_count()) return {};
  return make_error(ErrorCode::kBusy, "the cluster map has no shard {}", shard);
}

Status admit_create(const ClusterView& cluster, const pb::CreateRequest& request) {
  return check_shard_exists(cluster, S_ISDIR(request.mode()) ? request.target_shard() : kRootShard);
}

Status admit_link(const Reader& store, const ClusterView& cluster, const pb::LinkRequest& request) {
  // An earlier version would ignore the entry, and link the inode without its check.
  if (request.trash().has_restored_entry() && get_format_version(store) < op::kTrashFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "a restore needs format version {}",
                      op::kTrashFormatVersion);
  }
  return check_shard_exists(cluster, get_shard(request.inode()));
}

Status admit_rename(const ClusterView& cluster, const pb::RenameRequest& request) {
  return check_shard_exists(cluster, get_shard(request.target_directory()));
}

/// Keeps the reply to a repeated request from overtaking the revocations of the first.
void repeat_invalidations(CommandContext& context, const Record& record) {
  const auto invalidate = [&](LeaseKey key) {
    if (key.inode != 0 && get_shard(key.inode) == context.shard) {
      context.invalidated.push_back(std::move(key));
    }
  };
  for (const auto* entry : {&record.source(), &record.target()}) {
    invalidate({entry->directory(), entry->name()});
    invalidate({entry->directory()});
    invalidate({entry->inode()});
  }
  invalidate({record.inode().id()});
}

/// Returns true if this shard should hold a lock of `record` but does not, as after a rollback.
bool has_lost_lock(const CommandContext& context, const Record& record) {
  if (record.stage() >= Record::STAGE_FINISH &&
      std::ranges::count(record.unfinished_shards(), context.shard) == 0) {
    return false;
  }
  return std::ranges::any_of(
      std::array{&record.source(), &record.target()}, [&](const auto* entry) {
        const InodeId directory = entry->directory();
        if (!entry->is_locked() || get_shard(directory) != context.shard) return false;
        const EntryBucket bucket(context.store, directory,
                                 EntryBucket::hash_name(directory, entry->name()));
        const pb::StoredEntry* stored = bucket.find_entry(entry->name());
        return !stored || stored->lock().transaction() != record.id();
      });
}

bool is_aborted(const pb::NamespaceRepairState& repair, const Record& record) {
  const auto coordinator = static_cast<int>(get_shard(record.id()));
  return coordinator < repair.first_transaction_ids_size() &&
         record.id() < repair.first_transaction_ids(coordinator);
}

/// `record` is its coordinator's. The client of an abandoned mkdir has had its reply.
bool is_abandoned(const Record& record) {
  return record.kind() == Record::KIND_CREATE && !record.target().is_locked();
}

Result<pb::Empty> abandon_mkdir(CommandContext& context, const Record& request) {
  if (get_shard(request.id()) != context.shard || request.slot() >= kMaxAbandonedSlotCount)
    return {};
  const Key key = make_record_key(context, request);
  auto record = context.store.load<Record>(key);
  if (!record || record->id() != request.id() || !is_undecided_mkdir(*record) ||
      has_lost_lock(context, *record)) {
    return {};
  }
  unlock_new_name(context, *record);
  // Every mount repeats a command after this error.
  const auto error =
      make_error(ErrorCode::kOutdatedPermissions, "shard {} of the new directory does not answer",
                 get_shard(record->inode().id()));
  *record->mutable_error() = rpc::encode_error(error.error());
  context.store.store(key, *record);
  context.complete_reply({record->session(), record->sequence()}, error);
  return {};
}

/// Executes each hop of a transaction at most once. A repeated request gets the stored result. A
/// coordinator reuses a slot only after the transaction in it ended, so a lower ID is a late
/// request.
Result<Record> advance_transaction(CommandContext& context,
                                   const pb::AdvanceTransactionRequest& request) {
  Record record = request.transaction();
  const Key key = make_record_key(context, record);
  const pb::NamespaceRepairState repair = load_repair_state(context.store);
  if (is_aborted(repair, record)) {
    return make_error(ErrorCode::kConflict, "a repair has aborted transaction {:#x}", record.id());
  }
  if (auto stored = context.store.load<Record>(key)) {
    if (stored->id() > record.id()) {
      return make_error(ErrorCode::kConflict, "transaction {:#x} has ended", record.id());
    }
    if (stored->id() == record.id() && stored->hop() > record.hop()) {
      repeat_invalidations(context, *stored);
      return std::move(*stored);
    }
    if (stored->id() == record.id() && get_shard(record.id()) == context.shard &&
        is_abandoned(*stored)) {
      record.mutable_target()->set_is_locked(false);
      *record.mutable_error() = stored->error();
      discard_new_directory(record);
    }
  }
  if (context.format_version >= 3 && has_lost_lock(context, record)) {
    if (repair.is_frozen())
      return make_error(ErrorCode::kBusy, "transaction {:#x} has lost a lock", record.id());
    request_namespace_repair(context);
    return record;
  }
  std::optional<int> cycle_errno;
  if (request.has_cycle_errno()) cycle_errno = request.cycle_errno();
  auto changed_inodes = TRY(run_stages(context, record, cycle_errno));
  annotate_invalidations(context, record);
  record.set_hop(record.hop() + 1);
  record.set_cut_number(merge_cut_number(context, record.cut_number()));
  context.store.store(key, record);
  if (record.stage() != Record::STAGE_DONE) return record;

  toggle_slot(context.store, load_slot_bitmap(context.store), record.slot());
  continue_snapshot_drain(context);
  if (is_abandoned(record)) return record;
  auto reply = make_reply(record, std::move(changed_inodes));
  if (reply && context.format_version >= 3) add_other_shards(record, *reply);
  context.complete_reply(
      {record.session(), record.sequence()},
      reply ? Result<std::string>(reply->SerializeAsString()) : std::unexpected(reply.error()));
  return record;
}

Result<pb::ListTransactionsReply> list_transaction_ids(QueryContext& context, const pb::Empty&) {
  pb::ListTransactionsReply reply;
  for (const uint64_t id : list_pending_transactions(context.store)) reply.add_transactions(id);
  return reply;
}

}  // namespace

std::vector<Record> list_transactions(const Reader& store) {
  const std::string bitmap = load_slot_bitmap(store);
  std::vector<Record> records;
  for (uint32_t slot = 0; slot < bitmap.size() * 8; ++slot) {
    if (bitmap[slot / 8] >> slot % 8 & 1) {
      records.push_back(
          store.load<Record>(make_key(NamespaceTable::kOwnTransactions, slot)).value());
    }
  }
  return records;
}

std::vector<uint64_t> list_pending_transactions(const Reader& store) {
  std::vector<uint64_t> ids;
  for (const Record& record : list_transactions(store)) ids.push_back(record.id());
  return ids;
}

void abort_transactions(CommandContext& context) {
  for (const Record& record : list_transactions(context.store)) {
    if (is_abandoned(record)) continue;
    context.complete_reply({record.session(), record.sequence()},
                           make_posix_error(EIO, "a namespace repair has aborted the operation"));
  }
  for (const NamespaceTable table :
       {NamespaceTable::kOwnTransactions, NamespaceTable::kForeignTransactions,
        NamespaceTable::kTransactionSlots}) {
    std::vector<Key> keys;
    context.store.scan(make_key(table), make_key(table),
                       [&](std::string_view key, std::string_view) {
                         keys.push_back(make_key(table).add_bytes(key.substr(1)));
                         return true;
                       });
    for (const Key& key : keys) context.store.erase(key);
  }
}

void register_transactions(Registry& registry) {
  registry.add_command(op::kCreate, create_file, admit_create);
  registry.add_command(op::kLink, link_file, admit_link);
  registry.add_command(op::kRemove, remove_file);
  registry.add_command(op::kRename, rename_file, admit_rename);
  registry.add_command(op::kAdvanceTransaction, advance_transaction);
  registry.add_command(op::kAbandonMkdir, abandon_mkdir);
  registry.add_query(op::kListTransactions, list_transaction_ids);
}

}  // namespace exnode::meta
