#pragma once

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "client/meta/cache_leases.h"
#include "client/namespace/generational_map.h"
#include "client/namespace/listing_cache.h"
#include "proto/namespace.pb.h"

namespace exnode::client {

/// Inode records, directory entries and extended attributes, each served only under a valid lease.
/// Bounded and thread-safe; performs no I/O.
class MetadataCache {
 public:
  using InodeRecord = std::shared_ptr<const pb::Inode>;
  using Xattrs = std::shared_ptr<const pb::GetXattrsReply>;
  /// See MetaClient::get_remaining.
  using LeaseClock = std::function<Duration(const Lease&)>;

  struct CachedInode {
    InodeRecord record;
    Duration remaining;  ///< Positive.
    /// When the reply to this client's command brought the record, or else the clock's epoch. No
    /// mount has an older record than such a one (I7).
    TimePoint own_change_time;
    bool has_intent = false;  ///< See make_intent_key.
  };
  struct CachedEntry {
    InodeId inode;  ///< 0 if the name does not exist.
    Duration remaining;
  };

  /// Holds about `capacity` inodes and as many entries at most.
  explicit MetadataCache(LeaseClock get_remaining, size_t capacity = size_t{1} << 19);

  std::optional<CachedInode> find_inode(InodeId inode);
  /// Returns the lease of a record that has not been revoked, even if it is not valid.
  std::optional<Lease> find_inode_lease(InodeId inode);
  std::optional<CachedEntry> find_entry(const LeaseKey& key);
  /// Returns null unless the attributes belong to the cached version of `inode`.
  Xattrs find_xattrs(InodeId inode);

  void store_inode(const pb::Inode& record, const LeaseReceipt& receipt,
                   bool is_own_change = false);
  void store_entry(const LeaseKey& key, InodeId inode, const LeaseReceipt& receipt);
  void store_xattrs(InodeId inode, Xattrs xattrs);

  /// A key from make_intent_key only sets `has_intent`.
  void erase(const LeaseKey& key);

  ListingCache& get_listings() { return listings_; }

 private:
  struct InodeSlot {
    InodeRecord record;
    Xattrs xattrs;
    Lease lease;
    TimePoint store_time;
    bool is_own_change = false;
    bool has_intent = false;
  };
  struct EntrySlot {
    InodeId inode = 0;
    Lease lease;
  };
  struct alignas(64) Stripe {
    std::mutex mutex;
    GenerationalMap<InodeId, InodeSlot> inodes;
    GenerationalMap<LeaseKey, EntrySlot> entries;
    size_t xattr_bytes = 0;  ///< Stored during the current generation of `inodes`.
    TimePoint aging_time;
  };
  static constexpr size_t kStripeCount = 64;

  template <typename Key>
  Stripe& get_stripe(const Key& key) {
    // The maps use the low bits of the same hash.
    return stripes_[(absl::Hash<Key>{}(key) >> 48) % kStripeCount];
  }
  void limit_size(Stripe& stripe) const;

  LeaseClock get_remaining_;
  size_t generation_limit_;
  ListingCache listings_{get_remaining_};
  std::array<Stripe, kStripeCount> stripes_;
};

}  // namespace exnode::client
