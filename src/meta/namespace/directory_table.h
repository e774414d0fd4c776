#pragma once

#include "common/ids.h"
#include "meta/store/store.h"
#include "proto/namespace.pb.h"
#include "proto/namespace_store.pb.h"

namespace exnode::meta {

/// Visits the entries of `directory` whose cookie exceeds `cookie` (0 starts), in cookie order,
/// until `visitor` returns false. An entry keeps its cookie for as long as its name exists. A name
/// that a cross-shard transaction has locked shows its old state; EntryAdded follows.
void scan_entries(const Reader& store, InodeId directory, uint64_t cookie,
                  absl::FunctionRef<bool(const pb::DirectoryEntry&)> visitor);

/// As scan_entries, with the lock of each entry and the locked names that do not exist.
void scan_stored_entries(const Reader& store, InodeId directory, uint64_t cookie,
                         absl::FunctionRef<bool(const pb::StoredEntry&, uint64_t cookie)> visitor);

/// As scan_entries, continuing with the directories that have higher IDs.
void scan_all_entries(const Reader& store, InodeId directory, uint64_t cookie,
                      absl::FunctionRef<bool(InodeId, pb::DirectoryEntry)> visitor);

pb::DirectoryEntry make_directory_entry(const pb::StoredEntry& stored, uint64_t cookie);
/// An entry without a stored link ID has the hash of its name as one.
pb::LinkIdentity get_link_identity(InodeId directory, const pb::StoredEntry& stored);

/// The stored record that holds every name of one directory with one hash.
class EntryBucket {
 public:
  static uint64_t hash_name(InodeId directory, std::string_view name);

  EntryBucket(const Reader& store, InodeId directory, uint64_t name_hash);

  /// Returns null if `name` is neither present nor locked.
  const pb::StoredEntry* find_entry(std::string_view name) const;
  uint64_t get_cookie(const pb::StoredEntry& entry) const;
  /// Returns true if at most one slot is free. A rename may need two.
  bool is_full() const;
  /// Returns the entry for `name`, which is added with inode 0 if absent.
  pb::StoredEntry& edit_entry(std::string_view name);
  /// Writes the bucket, if edited, without the entries that have neither an inode nor a lock.
  void flush(Transaction& store);

 private:
  InodeId directory_;
  uint64_t name_hash_;
  pb::EntryBucket record_;
  bool is_edited_ = false;
};

}  // namespace exnode::meta
