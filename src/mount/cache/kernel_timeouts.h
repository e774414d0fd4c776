#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <future>
#include <mutex>
#include <unordered_map>

#include "client/namespace/metadata_cache.h"

namespace exnode::mount {

using client::LeaseKey;

/// The longest entry or attribute timeout, and so the longest wait for a blocked invalidation.
inline constexpr Duration kMaxKernelTimeout = 250ms;
/// Covers the delivery of a reply and the kernel's rounding to clock ticks.
inline constexpr Duration kKernelTimeoutSlack = 25ms;

/// Grants the kernel's entry and attribute timeouts within the leases, and remembers them.
/// A grant checks the lease under the lock that get_deadline takes, and a revocation erases the
/// lease first. So either the revocation sees the deadline or the grant is zero. Thread-safe.
class KernelTimeouts {
 public:
  /// Marks an entry that a request of this mount is changing. The kernel holds the directory's lock
  /// meanwhile, so an invalidation of the entry cannot complete before that request does.
  class [[nodiscard]] Mutation {
   public:
    Mutation(KernelTimeouts& timeouts, LeaseKey key);
    Mutation(const Mutation&) = delete;
    Mutation& operator=(const Mutation&) = delete;
    ~Mutation();

   private:
    KernelTimeouts& timeouts_;
    LeaseKey key_;
  };

  /// Covers a rename between two shards, each of which can revoke only its own name. Meanwhile
  /// neither name gets a timeout, and the revocation of each waits for the timeouts of both.
  class [[nodiscard]] CrossShardRename {
   public:
    CrossShardRename(KernelTimeouts& timeouts, const LeaseKey& source, const LeaseKey& target);
    CrossShardRename(const CrossShardRename&) = delete;
    CrossShardRename& operator=(const CrossShardRename&) = delete;
    ~CrossShardRename();

   private:
    InodeId get_other_directory(const LeaseKey& key) const {
      return keys_[key == keys_[0] ? 1 : 0].inode;
    }

    KernelTimeouts& timeouts_;
    std::array<LeaseKey, 2> keys_;
  };

  static constexpr Duration kSearchCheckPeriod = 10s;

  explicit KernelTimeouts(client::MetadataCache& cache) : cache_(cache) {}

  /// Returns zero unless `record` is the cached version.
  Duration grant_attributes(const pb::Inode& record);
  /// Returns how long an entry may name `record`. A path walk by a cached entry refreshes no
  /// attributes, so until then a revocation of the inode must update the kernel's owner.
  Duration grant_ownership(const pb::Inode& record);
  /// Returns whether a timeout of `inode` is running. It is not extended for a while.
  bool revoke_inode(InodeId inode);
  /// Returns zero unless the cached entry names `inode`, which is 0 for an absent name.
  Duration grant_entry(const LeaseKey& key, InodeId inode);
  /// Another mount changed an entry of `directory`, whose entries then get no timeout for a while.
  /// Two mounts that change one directory would otherwise each wait for the other's timeouts.
  void mark_shared(InodeId directory);
  bool is_shared(InodeId directory) const;
  /// For kSearchCheckPeriod, the attributes of `directory` get no timeout, so that each search of
  /// it begins with a GETATTR.
  void require_search_checks(InodeId directory);
  /// Grants nothing for a while, so that all timeouts have run out at a planned change of leader.
  void suspend_grants();
  /// Gives no entry a timeout from now on.
  void disable_entry_grants() { grants_entries_ = false; }
  /// Accounts for a timeout that a rename carried over to `key`. Returns false if no lease covers
  /// it.
  bool adopt_entry(const LeaseKey& key, InodeId inode);
  /// Accounts for a timeout of the entry `key`, which names `inode`, that runs until `deadline`.
  void extend_deadline(const LeaseKey& key, TimePoint deadline, InodeId inode = 0);

  /// Returns the time until which the kernel may serve `key` by itself.
  TimePoint get_deadline(const LeaseKey& key);
  /// Returns the time by which the kernel has applied the last grant for `key`.
  TimePoint get_delivery_deadline(const LeaseKey& key);
  /// Returns the inode of the last grant for the entry `key`, which is 0 for an absent name.
  InodeId get_granted_inode(const LeaseKey& key) { return get_grant(key).inode; }
  /// Returns the latest deadline of any key.
  TimePoint get_latest_deadline();
  bool is_being_mutated(const LeaseKey& key);
  /// Returns the directory of the entry `key`, and the other one of each CrossShardRename of it.
  std::vector<InodeId> list_related_directories(const LeaseKey& key);

  /// The kernel checks a directory's permissions before it uses any of its entries. Until `end` is
  /// ready, the attributes of `directory` get no timeout, so that this check sends a GETATTR.
  void add_walk_barrier(InodeId directory, std::shared_future<void> end);
  /// Blocks until the present barriers of `directory` have ended.
  void wait_for_walk_barriers(InodeId directory);

 private:
  struct Grant {
    TimePoint deadline;
    TimePoint delivery_deadline;
    InodeId inode = 0;  ///< For an entry.
    bool is_revoked = false;
  };
  struct WalkBarrier {
    InodeId directory = 0;
    std::shared_future<void> end;
  };
  struct alignas(64) Stripe {
    std::mutex mutex;
    client::GenerationalMap<LeaseKey, Grant> grants;
    TimePoint generation_start;
    TimePoint latest_deadline;
    absl::flat_hash_map<LeaseKey, int> mutation_counts;
    /// The other directory of each CrossShardRename of an entry.
    std::unordered_multimap<LeaseKey, InodeId, absl::Hash<LeaseKey>> cross_shard_renames;
    std::vector<WalkBarrier> walk_barriers;
  };

  /// Requires the mutex of `stripe`, from which it erases the barriers that have ended.
  static std::vector<WalkBarrier> list_walk_barriers(Stripe& stripe, InodeId directory);
  Grant get_grant(const LeaseKey& key);
  Stripe& get_stripe(const LeaseKey& key);
  Duration record_timeout(Stripe& stripe, const LeaseKey& key, Duration remaining_lease);

  client::MetadataCache& cache_;
  std::array<Stripe, 32> stripes_;
  /// By directory hash; a collision costs only cache hits.
  std::array<std::atomic<TimePoint>, 1021> shared_until_;
  std::array<std::atomic<TimePoint>, 1021> search_checks_until_;  ///< Likewise.
  std::atomic<TimePoint> suspended_until_;
  std::atomic<bool> grants_entries_ = true;
};

}  // namespace exnode::mount
