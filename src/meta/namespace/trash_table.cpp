#include "meta/namespace/trash_table.h"

#include "meta/namespace/keys.h"
#include "protocol/operations/trash.h"

namespace exnode::meta {
namespace {

Key make_entry_key(const pb::TrashKey& key) {
  return make_key(NamespaceTable::kTrashEntries, key.expiry_ns(), key.index());
}

Key make_user_key(uint32_t user, const pb::TrashKey& key) {
  return make_key(NamespaceTable::kTrashUsers, user, key.expiry_ns(), key.index());
}

Key make_inode_key(const pb::TrashEntry& entry) {
  return make_key(NamespaceTable::kTrashInodes, entry.inode(), entry.key().expiry_ns(),
                  entry.key().index());
}

/// `index_key` is of kTrashUsers or kTrashInodes.
pb::TrashEntry load_indexed_entry(const Reader& store, std::string_view index_key) {
  pb::TrashKey key;
  key.set_expiry_ns(static_cast<int64_t>(get_key_number(index_key, 1)));
  key.set_index(get_key_number(index_key, 2));
  return find_trash_entry(store, key).value();
}

void store_entry(Transaction& store, const pb::TrashEntry& entry) {
  store.store(make_entry_key(entry.key()), entry);
  store.put(make_user_key(entry.owner(), entry.key()), {});
  if (entry.remover() != entry.owner()) store.put(make_user_key(entry.remover(), entry.key()), {});
}

}  // namespace

pb::TrashState load_trash_state(const Reader& store) {
  return store.load<pb::TrashState>(make_key(NamespaceTable::kTrashState))
      .value_or(pb::TrashState());
}

void store_trash_time(Transaction& store, int64_t time_ns) {
  pb::TrashState state;
  state.set_time_ns(std::max<int64_t>(time_ns, 1));
  store.store(make_key(NamespaceTable::kTrashState), state);
}

bool is_trash_in_use(const Reader& store) { return load_trash_state(store).time_ns() != 0; }

void start_trash(CommandContext& context) {
  if (!is_trash_in_use(context.store)) store_trash_time(context.store, context.time_ns);
}

std::optional<pb::TrashEntry> find_trash_entry(const Reader& store, const pb::TrashKey& key) {
  return store.load<pb::TrashEntry>(make_entry_key(key));
}

void scan_trash_entries(const Reader& store, std::optional<uint32_t> user,
                        const pb::TrashKey& start,
                        absl::FunctionRef<bool(const pb::TrashEntry&)> visitor) {
  if (!user) {
    return store.scan(make_key(NamespaceTable::kTrashEntries), make_entry_key(start),
                      [&](std::string_view, std::string_view value) {
                        return visitor(parse_record<pb::TrashEntry>(value));
                      });
  }
  store.scan(make_key(NamespaceTable::kTrashUsers, *user), make_user_key(*user, start),
             [&](std::string_view user_key, std::string_view) {
               return visitor(load_indexed_entry(store, user_key));
             });
}

uint32_t get_trash_owner(const CommandContext& context, const pb::TrashEntry& entry,
                         const pb::Inode& inode) {
  return context.format_version >= op::kTrashRemovalFormatVersion ? inode.uid() : entry.owner();
}

void update_trash_owner(Transaction& store, const pb::Inode& inode) {
  if (inode.trash_entry_count() == 0) return;
  std::vector<pb::TrashEntry> entries;
  const Key prefix = make_key(NamespaceTable::kTrashInodes, inode.id());
  store.scan(prefix, prefix, [&](std::string_view inode_key, std::string_view) {
    entries.push_back(load_indexed_entry(store, inode_key));
    return true;
  });
  for (pb::TrashEntry& entry : entries) {
    store.erase(make_user_key(entry.owner(), entry.key()));
    entry.set_owner(inode.uid());
    store_entry(store, entry);
  }
}

void add_trash_entry(CommandContext& context, const pb::TrashEntry& entry, pb::Inode& inode) {
  store_entry(context.store, entry);
  if (entry.has_removal()) context.store.put(make_inode_key(entry), {});
  inode.set_trash_entry_count(inode.trash_entry_count() + 1);
  context.events.emplace_back(TrashEntryAdded{entry.key().expiry_ns()});
}

void erase_trash_entry(Transaction& store, const pb::TrashEntry& entry, pb::Inode& inode) {
  store.erase(make_entry_key(entry.key()));
  store.erase(make_user_key(entry.owner(), entry.key()));
  if (entry.remover() != entry.owner()) store.erase(make_user_key(entry.remover(), entry.key()));
  if (entry.has_removal()) store.erase(make_inode_key(entry));
  inode.set_trash_entry_count(inode.trash_entry_count() - 1);
}

}  // namespace exnode::meta
