#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/ids.h"
#include "protocol/lease_key.h"

namespace exnode::client {

/// Permission to serve one cached value, until its key is revoked, whenever get_remaining is
/// positive. A renewal ends a lapse, as it comes with all revocations since the grant.
struct Lease {
  ShardId shard = 0;
  uint64_t epoch = 0;
  TimePoint expiry;  ///< The grant's maximum age, after which the shard forgets it.
};

/// The grants of one reply. While it exists, revocations since the call's start are remembered.
class LeaseReceipt {
 public:
  virtual ~LeaseReceipt() = default;

  /// Returns a lease if the reply granted `key` and no later change has revoked it. A revocation is
  /// recorded before the listener runs, so a cache is race-free if it calls this and stores the
  /// value under a lock that its listener also takes.
  virtual std::optional<Lease> accept(const LeaseKey& key) const = 0;
  /// Returns whether the reply, or a revocation since, may have had make_intent_key of `inode`.
  virtual bool may_have_intent(InodeId /*inode*/) const { return false; }
  /// See MetaReply.is_early.
  virtual bool is_early() const { return false; }
};

/// A change that leaves cached values correct but slow to use, and so revokes nothing.
struct LayoutChange {
  InodeId inode = 0;
  PolicyId policy = 0;  ///< The file's new policy, or 0 if a swap has moved bytes [begin, end).
  uint64_t begin = 0;
  uint64_t end = 0;
};

/// Called on I/O threads, so it must not block.
class LeaseListener {
 public:
  virtual ~LeaseListener() = default;

  /// Another client changed `keys`; the process's own cache must drop them before this returns.
  /// Call `done` with the index of each key, from any thread and in any order, once no cache (the
  /// kernel's included) can serve its old value.
  virtual void revoke(std::vector<LeaseKey> keys, std::function<void(size_t index)> done) = 0;
  /// This client's own command changed `keys`. Runs before that call returns.
  virtual void forget(const std::vector<LeaseKey>& keys) = 0;
  /// Every lease of `shard` ended: the leader changed, or a command's outcome is unknown.
  virtual void revoke_shard(ShardId shard, std::function<void()> done) = 0;
  /// No lease of `shard` is valid until the next renewal, and changes may not wait for this client.
  virtual void handle_lapse(ShardId /*shard*/) {}
  /// A planned change of leader follows in about kTransferNotice. Only a hint, by which the
  /// listener can make the revoke_shard call of that change complete at once.
  virtual void prepare_shard_revocation() {}
};

}  // namespace exnode::client
