#include "meta/namespace/queries.h"

#include <sys/stat.h>

#include <algorithm>

#include "client/meta/inode_watch.h"
#include "meta/namespace/directory_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/names.h"
#include "meta/namespace/preconditions.h"
#include "protocol/operations/inode_watch.h"
#include "protocol/operations/namespace_internal.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::meta {
namespace {

constexpr int kMaxPageSize = 1024;
constexpr int kMaxAncestorCount = 256;
constexpr uint64_t kMaxListedNameCount = 256;

std::unexpected<Error> make_locked_error(const pb::StoredEntry& entry) {
  return make_error(ErrorCode::kBusy, "the name is locked by transaction {:#x}",
                    entry.lock().transaction());
}

Status check_directory(const Reader& store, InodeId id) {
  if (!S_ISDIR(TRY(load_inode(store, id)).mode())) return make_posix_error(ENOTDIR);
  return {};
}

/// Adds the record of a local inode to `entry`, and offers leases on both.
void attach_record(QueryContext& context, InodeId directory, pb::DirectoryEntry& entry) {
  context.lease_offers.push_back({directory, entry.name(), S_ISDIR(entry.type())});
  if (get_shard(entry.inode()) != context.shard) return;
  if (auto inode = find_inode(context.store, entry.inode())) {
    *entry.mutable_record() = std::move(*inode);
    context.lease_offers.push_back({entry.inode()});
  }
}

/// Adds the names of `directory` to `reply`, unless it has too many.
void attach_listing(QueryContext& context, InodeId directory, pb::LookupReply& reply) {
  const auto record = find_inode(context.store, directory);
  if (!record || record->entry_count() + record->locked_entry_count() > kMaxListedNameCount) return;
  scan_stored_entries(context.store, directory, 0, [&](const pb::StoredEntry& stored, uint64_t) {
    reply.add_names(stored.name());
    return true;
  });
  context.lease_offers.push_back(client::make_listing_key(directory));
}

Result<pb::LookupReply> look_up_name(QueryContext& context, const pb::LookupRequest& request) {
  const InodeId directory = request.directory();
  TRY(validate_name(request.name()));
  const EntryBucket bucket(context.store, directory,
                           EntryBucket::hash_name(directory, request.name()));
  const pb::StoredEntry* stored = bucket.find_entry(request.name());
  if (stored && stored->lock().blocks_readers()) return make_locked_error(*stored);
  // Otherwise a caller could save a file under a name that other mounts do not yet see (P2).
  context.awaited_key = {directory, request.name()};
  pb::LookupReply reply;
  if (stored && stored->inode() != 0) {
    *reply.mutable_entry() = make_directory_entry(*stored, bucket.get_cookie(*stored));
    attach_record(context, directory, *reply.mutable_entry());
  } else {
    TRY(check_directory(context.store, directory));
    context.lease_offers.push_back({directory, request.name()});
    if (request.requests_listing()) attach_listing(context, directory, reply);
  }
  return reply;
}

Result<pb::GetInodesReply> get_inodes(QueryContext& context, const pb::GetInodesRequest& request) {
  if (request.inodes_size() > op::kMaxInodeBatch) {
    return make_error(ErrorCode::kInvalidArgument, "requested {} inodes; the limit is {}",
                      request.inodes_size(), op::kMaxInodeBatch);
  }
  pb::GetInodesReply reply;
  for (const InodeId id : request.inodes()) {
    if (auto inode = find_inode(context.store, id)) {
      *reply.add_inodes() = std::move(*inode);
      context.lease_offers.push_back({id});
    }
  }
  return reply;
}

Result<pb::GetInodesReply> lease_permissions(QueryContext& context,
                                             const pb::GetInodesRequest& request) {
  auto reply = get_inodes(context, request);
  for (auto& key : context.lease_offers) key = client::make_permissions_key(key.inode);
  return reply;
}

Result<pb::Empty> watch_inodes(QueryContext& context, const pb::InodeWatch& request) {
  TRY(client::InodeRanges::decode(request));
  context.lease_offers.push_back(client::make_watch_key(request));
  return pb::Empty();
}

/// ShardLeader keeps the intents, and answers these operations itself.
template <typename Request, typename Reply>
Result<Reply> make_empty_reply(QueryContext& /*context*/, const Request& /*request*/) {
  return Reply();
}

/// A page ends before a locked name, whose state another shard may already have decided.
Result<pb::ReadDirectoryReply> read_directory(QueryContext& context,
                                              const pb::ReadDirectoryRequest& request) {
  const int limit =
      request.limit() == 0 ? kMaxPageSize : std::min<uint32_t>(request.limit(), kMaxPageSize);
  pb::ReadDirectoryReply reply;
  Status status;
  scan_stored_entries(context.store, request.directory(), request.cookie(),
                      [&](const pb::StoredEntry& stored, uint64_t cookie) {
                        const bool is_locked = stored.lock().blocks_readers();
                        if (!is_locked && stored.inode() == 0) return true;
                        if (is_locked || reply.entries_size() == limit) {
                          if (reply.entries().empty()) status = make_locked_error(stored);
                          reply.set_has_more(true);
                          return false;
                        }
                        *reply.add_entries() = make_directory_entry(stored, cookie);
                        return true;
                      });
  TRY(status);
  context.awaited_key = client::make_all_entries_key(request.directory());
  if (reply.entries().empty()) TRY(check_directory(context.store, request.directory()));
  if (request.include_records()) {
    // Neighboring records are cheapest to read in ascending order.
    auto& entries = *reply.mutable_entries();
    std::vector<pb::DirectoryEntry*> sorted(entries.pointer_begin(), entries.pointer_end());
    std::ranges::sort(sorted, {}, &pb::DirectoryEntry::inode);
    for (pb::DirectoryEntry* entry : sorted) attach_record(context, request.directory(), *entry);
  }
  return reply;
}

Result<pb::GetAncestorsReply> get_ancestors(QueryContext& context,
                                            const pb::GetAncestorsRequest& request) {
  pb::GetAncestorsReply reply;
  InodeId position = request.directory();
  do {
    position = TRY(load_inode(context.store, position)).parent();
    reply.add_ancestors(position);
  } while (position != kRootInode && get_shard(position) == context.shard &&
           reply.ancestors_size() < kMaxAncestorCount);
  return reply;
}

Result<pb::ScanInodesReply> scan_inode_page(QueryContext& context,
                                            const pb::ScanInodesRequest& request) {
  pb::ScanInodesReply reply;
  scan_inodes(context.store, request.start(), [&](const pb::Inode& inode) {
    (*reply.add_inodes() = inode).clear_symlink_target();
    return reply.inodes_size() < kMaxPageSize;
  });
  return reply;
}

Result<pb::ScanEntriesReply> scan_entry_page(QueryContext& context,
                                             const pb::ScanEntriesRequest& request) {
  pb::ScanEntriesReply reply;
  scan_all_entries(context.store, request.directory(), request.cookie(),
                   [&](InodeId directory, pb::DirectoryEntry entry) {
                     pb::ScannedEntry& scanned = *reply.add_entries();
                     scanned.set_directory(directory);
                     *scanned.mutable_entry() = std::move(entry);
                     return reply.entries_size() < kMaxPageSize;
                   });
  return reply;
}

}  // namespace

void register_namespace_queries(Registry& registry) {
  registry.add_query(op::kLookup, look_up_name);
  registry.add_query(op::kGetLeaderTime, get_leader_time);
  registry.add_query(op::kDeclareIntent, make_empty_reply<pb::DeclareIntentRequest, pb::Intent>);
  registry.add_query(op::kCancelIntent, make_empty_reply<pb::Intent, pb::Empty>);
  registry.add_query(op::kGetInodes, get_inodes);
  registry.add_long_query(op::kReadDirectory, read_directory,
                          [](const pb::ReadDirectoryRequest& request) {
                            // Most directories end within a first page, which is short or has no
                            // records.
                            return request.cookie() != 0;
                          });
  registry.add_query(op::kLeasePermissions, lease_permissions);
  registry.add_query(op::kWatchInodes, watch_inodes);
  registry.add_query(op::kGetAncestors, get_ancestors);
  registry.add_long_query(op::kScanInodes, scan_inode_page);
  registry.add_long_query(op::kScanEntries, scan_entry_page);
}

}  // namespace exnode::meta
