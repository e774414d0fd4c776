#include "meta/namespace/trash_table.h"

#include "meta/namespace/keys.h"

namespace exnode::meta {
namespace {

Key make_entry_key(const pb::TrashKey& key) {
  return make_key(NamespaceTable::kTrashEntries, key.expiry_ns(), key.index());
}

Key make_user_key(uint32_t user, const pb::TrashKey& key) {
  return make_key(NamespaceTable::kTrashUsers, user, key.expiry_ns(), key.index());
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
               pb::TrashKey key;
               key.set_expiry_ns(static_cast<int64_t>(get_key_number(user_key, 1)));
               key.set_index(get_key_number(user_key, 2));
               return visitor(find_trash_entry(store, key).value());
             });
}

void add_trash_entry(CommandContext& context, const pb::TrashEntry& entry, pb::Inode& inode) {
  context.store.store(make_entry_key(entry.key()), entry);
  context.store.put(make_user_key(entry.owner(), entry.key()), {});
  if (entry.remover() != entry.owner())
    context.store.put(make_user_key(entry.remover(), entry.key()), {});
  inode.set_trash_entry_count(inode.trash_entry_count() + 1);
  context.events.emplace_back(TrashEntryAdded{entry.key().expiry_ns()});
}

void erase_trash_entry(Transaction& store, const pb::TrashEntry& entry, pb::Inode& inode) {
  store.erase(make_entry_key(entry.key()));
  store.erase(make_user_key(entry.owner(), entry.key()));
  if (entry.remover() != entry.owner()) store.erase(make_user_key(entry.remover(), entry.key()));
  inode.set_trash_entry_count(inode.trash_entry_count() - 1);
}

}  // namespace exnode::meta
