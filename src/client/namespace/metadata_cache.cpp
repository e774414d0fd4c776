#include "client/namespace/metadata_cache.h"

#include "common/buffer.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::client {
namespace {

constexpr size_t kXattrBytesPerGeneration = 512 * kKiB;

}  // namespace

MetadataCache::MetadataCache(LeaseClock get_remaining, size_t capacity)
    : get_remaining_(std::move(get_remaining)),
      generation_limit_(std::max<size_t>(1, capacity / kStripeCount / 2)) {}

std::optional<MetadataCache::CachedInode> MetadataCache::find_inode(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  limit_size(stripe);
  const InodeSlot* slot = stripe.inodes.find(inode);
  if (slot == nullptr) return std::nullopt;
  const Duration remaining = get_remaining_(slot->lease);
  if (remaining <= 0s) return std::nullopt;
  return CachedInode{slot->record, remaining, slot->is_own_change ? slot->store_time : TimePoint(),
                     slot->has_intent};
}

std::optional<Lease> MetadataCache::find_inode_lease(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const InodeSlot* slot = stripe.inodes.find(inode);
  return slot != nullptr ? std::optional(slot->lease) : std::nullopt;
}

std::optional<MetadataCache::CachedEntry> MetadataCache::find_entry(const LeaseKey& key) {
  Stripe& stripe = get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  limit_size(stripe);
  const EntrySlot* slot = stripe.entries.find(key);
  if (slot == nullptr) return std::nullopt;
  const Duration remaining = get_remaining_(slot->lease);
  if (remaining <= 0s) return std::nullopt;
  return CachedEntry{slot->inode, remaining};
}

MetadataCache::Xattrs MetadataCache::find_xattrs(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const InodeSlot* slot = stripe.inodes.find(inode);
  if (slot == nullptr || !slot->xattrs || get_remaining_(slot->lease) <= 0s) return nullptr;
  return slot->xattrs->inode_version() == slot->record->version() ? slot->xattrs : nullptr;
}

void MetadataCache::store_inode(const pb::Inode& record, const LeaseReceipt& receipt,
                                bool is_own_change) {
  auto shared_record = std::make_shared<const pb::Inode>(record);
  Stripe& stripe = get_stripe(record.id());
  const std::lock_guard lock(stripe.mutex);
  limit_size(stripe);
  const std::optional<Lease> lease = receipt.accept({record.id()});
  // Without a grant, a newer record may still replace an older one under the existing lease.
  InodeSlot* slot =
      lease ? &stripe.inodes.find_or_insert(record.id()) : stripe.inodes.find(record.id());
  if (slot == nullptr) return;
  if (slot->record && slot->record->version() > record.version()) return;
  if (lease) {
    slot->lease = *lease;
    slot->has_intent = receipt.may_have_intent(record.id());
  }
  slot->record = std::move(shared_record);
  slot->store_time = Clock::now();
  slot->is_own_change = is_own_change;
}

void MetadataCache::store_entry(const LeaseKey& key, InodeId inode, const LeaseReceipt& receipt) {
  Stripe& stripe = get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  limit_size(stripe);
  if (const auto lease = receipt.accept(key)) stripe.entries.find_or_insert(key) = {inode, *lease};
}

void MetadataCache::store_xattrs(InodeId inode, Xattrs xattrs) {
  const size_t byte_count = xattrs->ByteSizeLong();
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  limit_size(stripe);
  InodeSlot* slot = stripe.inodes.find(inode);
  if (slot == nullptr || slot->record->version() != xattrs->inode_version()) return;
  slot->xattrs = std::move(xattrs);
  stripe.xattr_bytes += byte_count;
}

void MetadataCache::erase(const LeaseKey& key) {
  if (key == make_intent_key(key.inode)) {
    Stripe& stripe = get_stripe(key.inode);
    const std::lock_guard lock(stripe.mutex);
    if (InodeSlot* slot = stripe.inodes.find(key.inode)) slot->has_intent = true;
    return;
  }
  if (!key.name.empty()) listings_.handle_change(key);
  Stripe& stripe = key.name.empty() ? get_stripe(key.inode) : get_stripe(key);
  const std::lock_guard lock(stripe.mutex);
  if (key.name.empty()) {
    stripe.inodes.erase(key.inode);
  } else {
    stripe.entries.erase(key);
  }
}

void MetadataCache::limit_size(Stripe& stripe) const {
  // A value that is older than kMaxGrantAge has no lease, so expiry by age costs no hit.
  const TimePoint now = Clock::now();
  const bool is_aged = now >= stripe.aging_time + kMaxGrantAge;
  if (is_aged) stripe.aging_time = now;
  if (is_aged || stripe.entries.get_generation_size() >= generation_limit_)
    stripe.entries.start_generation();
  if (is_aged || stripe.inodes.get_generation_size() >= generation_limit_ ||
      stripe.xattr_bytes >= kXattrBytesPerGeneration) {
    stripe.inodes.start_generation();
    stripe.xattr_bytes = 0;
  }
}

}  // namespace exnode::client
