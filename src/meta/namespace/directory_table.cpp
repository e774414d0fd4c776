#include "meta/namespace/directory_table.h"

#define XXH_INLINE_ALL
#define XXH_NO_XXH3
#include <xxhash.h>

#include <algorithm>

#include "meta/namespace/keys.h"
#include "meta/namespace/old_records.h"

namespace exnode::meta {
namespace {

constexpr int kSlotBits = 4;
constexpr int kSlotCount = 1 << kSlotBits;

Key make_bucket_key(InodeId directory, uint64_t name_hash) {
  return make_key(NamespaceTable::kEntries, directory, name_hash);
}

uint64_t make_cookie(uint64_t name_hash, const pb::StoredEntry& entry) {
  return name_hash << kSlotBits | entry.slot();
}

/// Visits the entries under `prefix` that come after (`directory`, `cookie`).
void scan_buckets(const Reader& store, const Key& prefix, InodeId directory, uint64_t cookie,
                  absl::FunctionRef<bool(InodeId, const pb::StoredEntry&, uint64_t)> visitor) {
  pb::EntryBucket bucket;
  store.scan(prefix, make_bucket_key(directory, cookie >> kSlotBits),
             [&](std::string_view key, std::string_view value) {
               CHECK(bucket.ParseFromArray(value.data(), static_cast<int>(value.size())));
               const InodeId parent = get_key_number(key, 0);
               for (const auto& entry : bucket.entries()) {
                 const uint64_t entry_cookie = make_cookie(get_key_number(key, 1), entry);
                 if (parent == directory && entry_cookie <= cookie) continue;
                 if (!visitor(parent, entry, entry_cookie)) return false;
               }
               return true;
             });
}

}  // namespace

void scan_entries(const Reader& store, InodeId directory, uint64_t cookie,
                  absl::FunctionRef<bool(const pb::DirectoryEntry&)> visitor) {
  scan_stored_entries(
      store, directory, cookie, [&](const pb::StoredEntry& entry, uint64_t entry_cookie) {
        return entry.inode() == 0 || visitor(make_directory_entry(entry, entry_cookie));
      });
}

void scan_stored_entries(const Reader& store, InodeId directory, uint64_t cookie,
                         absl::FunctionRef<bool(const pb::StoredEntry&, uint64_t)> visitor) {
  scan_buckets(store, make_key(NamespaceTable::kEntries, directory), directory, cookie,
               [&](InodeId, const pb::StoredEntry& entry, uint64_t entry_cookie) {
                 return visitor(entry, entry_cookie);
               });
}

void scan_all_entries(const Reader& store, InodeId directory, uint64_t cookie,
                      absl::FunctionRef<bool(InodeId, pb::DirectoryEntry)> visitor) {
  scan_buckets(store, make_key(NamespaceTable::kEntries), directory, cookie,
               [&](InodeId parent, const pb::StoredEntry& entry, uint64_t entry_cookie) {
                 if (entry.inode() == 0) return true;
                 pb::DirectoryEntry scanned = make_directory_entry(entry, entry_cookie);
                 *scanned.mutable_link() = get_link_identity(parent, entry);
                 return visitor(parent, std::move(scanned));
               });
}

pb::DirectoryEntry make_directory_entry(const pb::StoredEntry& stored, uint64_t cookie) {
  pb::DirectoryEntry entry;
  entry.set_name(stored.name());
  entry.set_inode(stored.inode());
  entry.set_type(stored.type());
  entry.set_cookie(cookie);
  return entry;
}

pb::LinkIdentity get_link_identity(InodeId directory, const pb::StoredEntry& stored) {
  pb::LinkIdentity link = stored.link();
  if (link.id() == 0) link.set_id(EntryBucket::hash_name(directory, stored.name()));
  return link;
}

uint64_t EntryBucket::hash_name(InodeId directory, std::string_view name) {
  // From 1 to 2^58, so that a cookie is a positive off_t above those of "." and "..".
  return (XXH64(name.data(), name.size(), directory) >> 6) + 1;
}

EntryBucket::EntryBucket(const Reader& store, InodeId directory, uint64_t name_hash)
    : directory_(directory), name_hash_(name_hash) {
  if (auto record = store.load<pb::EntryBucket>(make_bucket_key(directory, name_hash))) {
    record_ = std::move(*record);
  }
}

const pb::StoredEntry* EntryBucket::find_entry(std::string_view name) const {
  for (const auto& entry : record_.entries()) {
    if (entry.name() == name) return &entry;
  }
  return nullptr;
}

uint64_t EntryBucket::get_cookie(const pb::StoredEntry& entry) const {
  return make_cookie(name_hash_, entry);
}

bool EntryBucket::is_full() const { return record_.entries_size() >= kSlotCount - 1; }

pb::StoredEntry& EntryBucket::edit_entry(std::string_view name) {
  is_edited_ = true;
  auto& entries = *record_.mutable_entries();
  for (auto& entry : entries) {
    if (entry.name() == name) return entry;
  }
  int slot = 0;
  while (slot < entries.size() && entries[slot].slot() == static_cast<uint32_t>(slot)) ++slot;
  CHECK(slot < kSlotCount);
  pb::StoredEntry& entry = *entries.Add();
  entry.set_name(name.data(), name.size());
  entry.set_slot(slot);
  std::rotate(entries.pointer_begin() + slot, entries.pointer_end() - 1, entries.pointer_end());
  return entry;
}

void EntryBucket::flush(Transaction& store) {
  if (!is_edited_) return;
  auto& entries = *record_.mutable_entries();
  const auto is_unused = [](const auto& entry) { return entry.inode() == 0 && !entry.has_lock(); };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_unused), entries.end());
  const Key key = make_bucket_key(directory_, name_hash_);
  preserve_record(store, key);
  if (entries.empty()) {
    store.erase(key);
  } else {
    store.store(key, record_);
  }
}

}  // namespace exnode::meta
