#include "meta/namespace/trash_stages.h"

#include <sys/stat.h>

#include "common/crc32c.h"
#include "meta/namespace/usage.h"
#include "meta/shard_clock.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/trash.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kNoTrashUser = UINT32_MAX;

uint32_t get_remover(const pb::NamespaceTransaction& transaction) {
  return transaction.has_trash() ? transaction.trash().user() : transaction.trash_owner();
}

/// Returns the time from which this shard counts the period of `transaction`.
int64_t get_start_time(CommandContext& context, const pb::NamespaceTransaction& transaction) {
  return context.format_version >= kShardClockFormatVersion ? use_shard_time(context)
                                                            : transaction.start_time_ns();
}

int64_t get_local_expiry(CommandContext& context, const pb::NamespaceTransaction& transaction) {
  return transaction.trash_expiry_ns() - transaction.start_time_ns() +
         get_start_time(context, transaction);
}

void record_removal(const pb::NamespaceTransaction& transaction, const pb::TransactionEntry& entry,
                    pb::TrashEntry& kept, pb::Inode& inode) {
  *kept.mutable_removal() = transaction.trash().removal();
  kept.set_directory_version(entry.directory_version());
  kept.set_wall_expiry_ns(transaction.trash_expiry_ns());
  if (!S_ISDIR(inode.mode())) return;
  pb::DirectoryRemoval& removal = *inode.mutable_last_removal();
  removal.set_removal_id(kept.removal().id());
  removal.set_pass(transaction.trash().content_pass());
  removal.set_version(inode.version());
  removal.set_time_ns(kept.removal_time_ns());
  removal.set_index(kept.key().index());
  removal.set_parent(entry.directory());
  removal.set_name_checksum(compute_crc32c(entry.name()));
}

}  // namespace

void forward_trash_use(const CommandContext& context, pb::NamespaceTransaction& transaction) {
  if (get_shard(transaction.inode().id()) != context.shard && is_trash_in_use(context.store))
    transaction.mutable_trash();
}

void adopt_trash_use(CommandContext& context, const pb::NamespaceTransaction& transaction) {
  if (transaction.has_trash()) start_trash(context);
}

void decide_trash_expiry(CommandContext& context, pb::NamespaceTransaction& transaction,
                         const pb::Inode* inode) {
  if (inode == nullptr) return;
  const uint64_t period_ms = transaction.has_trash() ? transaction.trash().period_ms()
                                                     : transaction.found_trash_period_ms();
  const Duration period =
      std::chrono::milliseconds(std::min<uint64_t>(period_ms, op::kMaxTrashPeriod / 1ms));
  const int64_t kept_ns = std::max<int64_t>(
      period / 1ns, inode->trash_expiry_ns() - get_start_time(context, transaction));
  if (kept_ns == 0) return;
  transaction.set_trash_expiry_ns(transaction.start_time_ns() + kept_ns);
  transaction.set_trash_owner(inode->uid());
}

void record_trash_entry(CommandContext& context, const pb::NamespaceTransaction& transaction,
                        pb::Inode& directory) {
  if (transaction.trash_expiry_ns() == 0) return;
  const uint32_t remover = get_remover(transaction);
  const uint32_t owner = transaction.trash_owner();
  if (directory.trash_expiry_ns() <= get_start_time(context, transaction)) {
    // Of the users who are not root, only its owner can purge the directory.
    directory.set_trash_user(owner == directory.uid() ? owner : remover);
  } else if (directory.trash_user() != owner && directory.trash_user() != remover) {
    directory.set_trash_user(kNoTrashUser);
  }
  directory.set_trash_expiry_ns(
      std::max(directory.trash_expiry_ns(), get_local_expiry(context, transaction)));
}

void move_to_trash(CommandContext& context, const pb::NamespaceTransaction& transaction,
                   const pb::TransactionEntry& entry, pb::Inode& inode) {
  if (transaction.trash_expiry_ns() == 0) return;
  start_trash(context);  // Expiry needs the stored time, which a rollback may have lost.
  pb::TrashEntry kept;
  kept.mutable_key()->set_expiry_ns(get_local_expiry(context, transaction));
  kept.mutable_key()->set_index(context.index);
  kept.set_inode(inode.id());
  kept.set_directory(entry.directory());
  kept.set_name(entry.name());
  kept.set_owner(inode.uid());
  kept.set_remover(get_remover(transaction));
  kept.set_removal_time_ns(transaction.start_time_ns());
  if (context.format_version >= op::kTrashRemovalFormatVersion)
    record_removal(transaction, entry, kept, inode);
  add_trash_entry(context, kept, inode);
}

Result<std::optional<pb::TrashEntry>> find_restored_entry(
    const CommandContext& context, const pb::NamespaceTransaction& transaction,
    const pb::Inode* inode) {
  const pb::TrashOptions& options = transaction.trash();
  if (!options.has_restored_entry()) return std::nullopt;
  auto entry = find_trash_entry(context.store, options.restored_entry());
  if (!entry || inode == nullptr || entry->inode() != inode->id())
    return make_posix_error(ENOENT, "the entry is no longer in the trash");
  if (!options.has_file_override() && options.user() != get_trash_owner(context, *entry, *inode) &&
      options.user() != entry->remover())
    return make_posix_error(EPERM, "only the owner, the remover or root may restore an entry");
  if (S_ISDIR(inode->mode()) && inode->link_count() != 0)
    return make_posix_error(EBUSY, "a namespace repair has given the directory another name");
  return entry;
}

bool restores_link_in_place(const CommandContext& context,
                            const pb::NamespaceTransaction& transaction,
                            const pb::TrashEntry& entry, const pb::Inode& inode) {
  const pb::TransactionEntry& target = transaction.target();
  if (context.format_version < op::kTrashRemovalFormatVersion || inode.link_count() == 0 ||
      entry.directory() != target.directory()) {
    return false;
  }
  // A directory that was removed after the entry may have been restored into another project.
  const bool has_stayed =
      entry.directory_version() != 0 && entry.directory_version() >= target.directory_version();
  return target.project() == 0 || (has_stayed && inode.project() != 0);
}

Status check_trash_entry_count(CommandContext& context, const pb::Inode& inode) {
  if (context.format_version < op::kTrashRemovalFormatVersion || inode.trash_entry_count() == 0)
    return {};
  if (inode.link_count() + inode.trash_entry_count() >= op::kMaxLinkCount)
    return make_posix_error(EMLINK, "the file has too many names, with those in the trash");
  return check_quota(context, inode, 0, inode.trash_entry_count());
}

void take_from_trash(CommandContext& context, const pb::NamespaceTransaction& transaction,
                     const pb::TrashEntry& entry, pb::Inode& inode) {
  erase_trash_entry(context.store, entry, inode);
  if (inode.link_count() != 0) return;
  inode.clear_other_link_names();
  inode.set_is_link_name_removed(true);
  inode.clear_link_time_ns();
  if (!S_ISDIR(inode.mode())) return;
  // The directory is empty, so it is no ancestor of the target, and needs no rename lock.
  inode.set_parent(transaction.target().directory());
  inode.set_link_count(1);
}

}  // namespace exnode::meta
