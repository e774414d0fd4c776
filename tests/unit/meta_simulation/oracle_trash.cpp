// The oracle's check that the trash keeps each removed name until its restore, purge or expiry,
// and that a file with a flag does not change.

#include "exnode/inode_flags.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/trash_table.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/namespace_internal.h"
#include "protocol/operations/trash.h"
#include "unit/meta_simulation/oracle.h"

namespace exnode::simulation {
namespace {

using meta::parse_record;

pb::TrashOptions get_trash_options(const pb::LogEntry& entry) {
  if (entry.operation() == op::kRemove.id)
    return parse_record<pb::RemoveRequest>(entry.body()).trash();
  if (entry.operation() == op::kRename.id)
    return parse_record<pb::RenameRequest>(entry.body()).trash();
  if (entry.operation() == op::kLink.id) return parse_record<pb::LinkRequest>(entry.body()).trash();
  if (entry.operation() != op::kAdvanceTransaction.id) return {};
  return parse_record<pb::AdvanceTransactionRequest>(entry.body()).transaction().trash();
}

std::map<uint64_t, pb::TrashEntry> list_entries(const meta::Reader& store, InodeId inode) {
  std::map<uint64_t, pb::TrashEntry> entries;
  meta::scan_trash_entries(store, std::nullopt, {}, [&](const pb::TrashEntry& entry) {
    if (entry.inode() == inode) entries[entry.key().index()] = entry;
    return true;
  });
  return entries;
}

}  // namespace

void Oracle::check_trash(const Step& step, InodeId id) {
  const auto before = meta::find_inode(step.before, id);
  if (!before) return;
  const auto after = meta::find_inode(step.after, id);
  const auto old_entries = list_entries(step.before, id);
  const auto new_entries = list_entries(step.after, id);
  expect(new_entries.size() == (after ? after->trash_entry_count() : 0),
         "P7: inode {:x} is deleted or miscounts its {} trash entries", id, new_entries.size());
  if (!after) return;
  if (after->flags() != 0) flagged_inodes.insert(id);
  if (before->flags() != 0) {
    count_event("steps on protected files");
    const bool has_grown = before->flags() == kAppendOnlyFlag && after->size() > before->size();
    expect(after->mode() == before->mode() && after->link_count() == before->link_count() &&
               (has_grown || after->data_version() == before->data_version()),
           "P7: inode {:x} has changed despite its flags {:#x}", id, before->flags());
  }
  const pb::TrashOptions options = get_trash_options(step.entry);
  const bool has_lost_name = after->parent() != 0
                                 ? after->link_count() == 0 && before->link_count() != 0
                                 : after->link_count() < before->link_count();
  expect(!has_lost_name || options.period_ms() == 0 || new_entries.size() > old_entries.size(),
         "P7: the trash did not keep the removed name of inode {:x}", id);
  for (const auto& [index, entry] : old_entries) {
    if (new_entries.contains(index) || step.entry.operation() == op::kPurgeTrash.id) continue;
    const bool is_restored =
        options.restored_entry().index() == index && after->link_count() > before->link_count();
    count_event(!is_restored           ? "expired entries"
                : after->parent() != 0 ? "restored directories"
                                       : "restored files");
    expect(is_restored || (step.entry.operation() == op::kExpireTrash.id &&
                           entry.key().expiry_ns() <=
                               parse_record<pb::ExpireTrashRequest>(step.entry.body()).time_ns()),
           "P7: entry {} of inode {:x} has left the trash early", index, id);
  }
}

}  // namespace exnode::simulation
