#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <mutex>
#include <optional>

#include "client/meta/cache_leases.h"
#include "client/namespace/generational_map.h"
#include "proto/namespace.pb.h"

namespace exnode::client {

/// For each directory to which this client adds entries, a superset of its names, under a lease on
/// its listing key. It spares a create or rename the lookup of its new name. Bounded and
/// thread-safe; performs no I/O.
class ListingCache {
 public:
  enum class NameState : uint8_t {
    kAbsent,
    kUnknown,
    kNeedsListing,  ///< Unknown, and the lookup should request the directory's names.
  };

  /// See MetaClient::get_remaining.
  explicit ListingCache(std::function<Duration(const Lease&)> get_remaining)
      : get_remaining_(std::move(get_remaining)) {}

  NameState check_name(const LeaseKey& entry);
  /// Makes the next lookup in `directory` request its names, unless they are cached.
  void record_addition(InodeId directory);
  void store_listing(InodeId directory, const pb::LookupReply& reply, const LeaseReceipt& receipt);
  /// Takes a revoked listing key, or an entry that may have changed.
  void handle_change(const LeaseKey& key);

 private:
  struct Listing {
    absl::flat_hash_set<size_t> name_hashes;
    std::optional<Lease> lease;
    bool is_requested = false;
  };

  void limit_size();

  const std::function<Duration(const Lease&)> get_remaining_;
  std::mutex mutex_;
  GenerationalMap<InodeId, Listing> listings_;
  size_t added_name_count_ = 0;  ///< During the current generation.
};

}  // namespace exnode::client
