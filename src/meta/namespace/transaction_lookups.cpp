#include "meta/namespace/transaction_lookups.h"

#include "exnode/inode_flags.h"
#include "meta/namespace/transaction_stages.h"
#include "meta/namespace/trash_table.h"
#include "protocol/operations/namespace.h"
#include "rpc/error_conversion.h"

namespace exnode::meta {
namespace {

using Record = pb::NamespaceTransaction;

struct Lookups {
  std::vector<InodeId> moved_inodes;  ///< Whose shards the transaction has not visited.
  InodeId directory = 0;              ///< At which the search for the period continues, if any.
  size_t depth = 0;

  bool is_empty() const { return moved_inodes.empty() && directory == 0; }
};

Lookups list_lookups(const Reader& store, const Record& record) {
  Lookups lookups;
  const auto* removed = find_removed_entry(record);
  if (removed != nullptr && is_trash_in_use(store)) lookups.directory = removed->directory();
  if (record.kind() != Record::KIND_RENAME) return lookups;
  const pb::TransactionEntry& source = record.source();
  const ShardId target_shard = get_shard(record.target().directory());
  if (get_shard(source.inode()) != get_shard(source.directory()) &&
      get_shard(source.inode()) != target_shard)
    lookups.moved_inodes.push_back(source.inode());
  if (is_exchange(record) && get_shard(record.target().inode()) != target_shard)
    lookups.moved_inodes.push_back(record.target().inode());
  return lookups;
}

/// Applies the reply for the next inode of `lookups`. After kConflict, the client repeats its call.
Status apply_reply(Record& record, Lookups& lookups, const Result<pb::GetInodesReply>& reply) {
  // Waiting would keep the names, and perhaps the rename lock, locked.
  if (!reply) return make_error(ErrorCode::kConflict, "a lookup has failed: {}", reply.error());
  if (!lookups.moved_inodes.empty()) {
    lookups.moved_inodes.pop_back();
    // A dangling entry stays movable.
    return reply->inodes().empty() ? Status() : check_inode_flags(reply->inodes(0));
  }
  if (reply->inodes().empty())
    return make_error(ErrorCode::kConflict, "ancestor {} was deleted", lookups.directory);
  if (++lookups.depth > kMaxDirectoryDepth) return make_posix_error(ELOOP);
  const pb::Inode& directory = reply->inodes(0);
  const bool is_found = directory.has_trash_period_ms() || directory.id() == kRootInode;
  lookups.directory = is_found ? 0 : directory.parent();
  record.set_found_trash_period_ms(directory.trash_period_ms());
  return {};
}

void continue_lookups(LeaderContext& context, Record& record, Lookups lookups,
                      std::function<void()> done) {
  if (lookups.is_empty() || record.has_lookup_error()) {
    record.clear_needs_lookups();
    return done();
  }
  pb::GetInodesRequest request;
  request.add_inodes(lookups.moved_inodes.empty() ? lookups.directory
                                                  : lookups.moved_inodes.back());
  context.call_shard(op::kGetInodes, get_shard(request.inodes(0)), request,
                     [&context, &record, lookups = std::move(lookups),
                      done = std::move(done)](const Result<pb::GetInodesReply>& reply) mutable {
                       if (const Status status = apply_reply(record, lookups, reply); !status)
                         *record.mutable_lookup_error() = rpc::encode_error(status.error());
                       continue_lookups(context, record, std::move(lookups), std::move(done));
                     });
}

}  // namespace

bool has_lookups(const Reader& store, const Record& transaction) {
  return !list_lookups(store, transaction).is_empty();
}

void run_lookups(LeaderContext& context, Record& transaction, std::function<void()> done) {
  continue_lookups(context, transaction, list_lookups(*context.get_snapshot(), transaction),
                   std::move(done));
}

}  // namespace exnode::meta
