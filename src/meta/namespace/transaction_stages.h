#pragma once

#include <cerrno>

#include "meta/context.h"
#include "proto/namespace_store.pb.h"

namespace exnode::meta {

/// Ends a search among ancestors on damaged parent links.
inline constexpr size_t kMaxDirectoryDepth = 1 << 20;

/// Returns the entry whose inode loses a link, or null.
const pb::TransactionEntry* find_removed_entry(const pb::NamespaceTransaction& transaction);

/// Returns whether run_lookups must precede the next stage.
bool needs_lookups(const pb::NamespaceTransaction& transaction);

/// The result of a cycle check that could not reach a shard. Only a coordinator at format version 3
/// sends it.
inline constexpr int kIncompleteCycleCheck = EAGAIN;

/// Returns the shard that must run the current stage of an unfinished transaction.
ShardId get_next_shard(const pb::NamespaceTransaction& transaction);

/// Returns true if the current stage needs the result of a cycle check.
bool needs_cycle_check(const pb::NamespaceTransaction& transaction);

/// Returns whether the next hop, on `shard`, may take effect only under the intent of its mount.
bool needs_intent(const pb::NamespaceTransaction& transaction, ShardId shard);

bool is_exchange(const pb::NamespaceTransaction& transaction);

/// Returns whether the coordinator's record is of a mkdir that op::kAbandonMkdir may still refuse.
bool is_undecided_mkdir(const pb::NamespaceTransaction& transaction);

/// Unlocks the name of a transaction for which is_undecided_mkdir holds.
void unlock_new_name(CommandContext& context, pb::NamespaceTransaction& transaction);

/// Reverses the decision of a mkdir, if it has committed. No name has ever led to the new inode.
void discard_new_directory(pb::NamespaceTransaction& transaction);

/// Runs consecutive stages of `transaction` for as long as this shard can, and locks the local
/// entries of a transaction that is still undecided. These are all the rules of create, link,
/// remove and rename, on one shard or several. Returns the other inodes that changed.
///
/// A refusal becomes the transaction's decision. The only error is kBusy: the transaction waits
/// for a lock, and the caller discards the command.
Result<std::vector<pb::Inode>> run_stages(CommandContext& context,
                                          pb::NamespaceTransaction& transaction,
                                          std::optional<int> cycle_errno);

}  // namespace exnode::meta
