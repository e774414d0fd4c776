#pragma once

#include <span>

#include "common/ids.h"
#include "meta/store/store.h"
#include "proto/snapshot.pb.h"

/// The values that inodes, entry buckets and attribute lists had in snapshots. The first change of
/// a record after a snapshot copies it to the key (snapshot, key). A snapshot therefore has the
/// value of the first such copy under its own or a later ID, or else the live one.
namespace exnode::meta {

using ShardSnapshot = pb::ShardSnapshots::Snapshot;

pb::ShardSnapshots load_shard_snapshots(const Reader& store);
void store_shard_snapshots(Transaction& store, const pb::ShardSnapshots& snapshots);

/// `key` is the bytes of a key in the namespace family. An empty value means that it was absent.
Key make_old_record_key(uint64_t snapshot, std::string_view key);
/// Returns the bytes that make_old_record_key has received.
std::string_view get_original_key(std::string_view old_record_key);

/// Must precede each change of `key`, whose first field is an inode ID.
void preserve_record(Transaction& store, const Key& key);

}  // namespace exnode::meta
