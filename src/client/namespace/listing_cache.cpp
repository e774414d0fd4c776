#include "client/namespace/listing_cache.h"

#include "protocol/reserved_lease_keys.h"

namespace exnode::client {
namespace {

constexpr size_t kDirectoriesPerGeneration = 1024;
/// Also the limit of one listing.
constexpr size_t kNamesPerGeneration = size_t{1} << 18;

size_t hash_name(std::string_view name) { return absl::Hash<std::string_view>()(name); }

}  // namespace

ListingCache::NameState ListingCache::check_name(const LeaseKey& entry) {
  const std::lock_guard lock(mutex_);
  Listing* listing = listings_.find(entry.inode);
  if (listing == nullptr) return NameState::kUnknown;
  if (listing->lease && get_remaining_(*listing->lease) > 0s) {
    const bool may_exist = listing->name_hashes.contains(hash_name(entry.name));
    return may_exist ? NameState::kUnknown : NameState::kAbsent;
  }
  const bool is_requested = listing->is_requested;
  listings_.erase(entry.inode);
  return is_requested ? NameState::kNeedsListing : NameState::kUnknown;
}

void ListingCache::record_addition(InodeId directory) {
  const std::lock_guard lock(mutex_);
  limit_size();
  listings_.find_or_insert(directory).is_requested = true;
}

void ListingCache::store_listing(InodeId directory, const pb::LookupReply& reply,
                                 const LeaseReceipt& receipt) {
  Listing listing;
  for (const std::string& name : reply.names()) listing.name_hashes.insert(hash_name(name));
  const std::lock_guard lock(mutex_);
  limit_size();
  listing.lease = receipt.accept(make_listing_key(directory));
  if (!listing.lease) return;
  added_name_count_ += listing.name_hashes.size();
  listings_.find_or_insert(directory) = std::move(listing);
}

void ListingCache::handle_change(const LeaseKey& key) {
  const std::lock_guard lock(mutex_);
  limit_size();
  Listing* listing = listings_.find(key.inode);
  if (listing == nullptr || !listing->lease) return;
  if (key == make_listing_key(key.inode) || listing->name_hashes.size() >= kNamesPerGeneration) {
    return listings_.erase(key.inode);
  }
  added_name_count_ += listing->name_hashes.insert(hash_name(key.name)).second ? 1 : 0;
}

void ListingCache::limit_size() {
  if (listings_.get_generation_size() < kDirectoriesPerGeneration &&
      added_name_count_ < kNamesPerGeneration) {
    return;
  }
  listings_.start_generation();
  added_name_count_ = 0;
}

}  // namespace exnode::client
