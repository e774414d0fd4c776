#include "client/meta/held_leases.h"

#include <absl/container/flat_hash_set.h>

#include "protocol/lease_key_conversion.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::client {

// The reader loads in the reverse order of these stores, so a revocation whose hash has been
// overwritten is already covered by the previous position.
void HeldLeases::Bucket::record_revocation(uint64_t key_hash, uint64_t position) {
  previous_revocation_position = revocation_position.load();
  revoked_key_hash = key_hash;
  revocation_position = position;
}

bool HeldLeases::Bucket::may_be_revoked_after(uint64_t key_hash, uint64_t position) const {
  return revocation_position > position &&
         (revoked_key_hash == key_hash || previous_revocation_position > position);
}

class HeldLeases::Receipt final : public LeaseReceipt {
 public:
  Receipt(std::shared_ptr<const HeldLeases> leases, const RequestMark& mark,
          const pb::MetaReply& reply)
      : leases_(std::move(leases)),
        mark_(mark),
        index_(reply.index()),
        is_early_(reply.is_early()) {
    if (reply.term() != mark.term) mark_.epoch = 0;
    granted_.reserve(reply.granted_size());
    for (const pb::LeaseKey& key : reply.granted()) granted_.insert({key.inode(), key.name()});
  }

  std::optional<Lease> accept(const LeaseKey& key) const override {
    // A revocation counts whatever its log index, as the shard then forgets this holder.
    const Bucket& bucket = leases_->buckets_[get_bucket_index(key)];
    if (!granted_.contains(key) || leases_->epoch_ != mark_.epoch ||
        bucket.may_be_revoked_after(key.get_stable_hash(), mark_.revocation_position) ||
        bucket.own_change_index > index_) {
      return std::nullopt;
    }
    return Lease{leases_->shard_, mark_.epoch, mark_.send_time + kMaxGrantAge};
  }
  bool may_have_intent(InodeId inode) const override {
    const LeaseKey key = make_intent_key(inode);
    return granted_.contains(key) || leases_->buckets_[get_bucket_index(key)].may_be_revoked_after(
                                         key.get_stable_hash(), mark_.revocation_position);
  }
  bool is_early() const override { return is_early_; }

 private:
  std::shared_ptr<const HeldLeases> leases_;
  RequestMark mark_;
  uint64_t index_;
  bool is_early_;
  absl::flat_hash_set<LeaseKey> granted_;
};

size_t HeldLeases::get_bucket_index(const LeaseKey& key) {
  return key.get_stable_hash() % kBucketCount;
}

Duration HeldLeases::get_remaining(const Lease& lease, TimePoint now) const {
  // Loaded before the epoch, so that a later epoch's renewal never extends this lease.
  const TimePoint valid_until = valid_until_;
  if (lease.epoch != epoch_) return Duration::zero();
  return std::max(std::min(valid_until, lease.expiry) - now, Duration::zero());
}

HeldLeases::RequestMark HeldLeases::mark_request(TimePoint now) const {
  return {epoch_, term_, revocation_position_, now};
}

std::unique_ptr<LeaseReceipt> HeldLeases::make_receipt(const RequestMark& mark,
                                                       const pb::MetaReply& reply) const {
  return std::make_unique<Receipt>(shared_from_this(), mark, reply);
}

HeldLeases::Ticket HeldLeases::restart(uint64_t term) {
  drop_leases();
  valid_until_ = TimePoint();
  term_ = term;
  has_dropped_earlier_terms_ = false;
  received_revocation_ = 0;
  pending_revocations_.clear();
  pending_counts_.clear();
  return {++generation_, 0};
}

bool HeldLeases::detect_lapse(TimePoint now) {
  const TimePoint valid_until = valid_until_;
  if (valid_until == TimePoint() || now < valid_until) return false;
  valid_until_ = TimePoint();
  return true;
}

void HeldLeases::renew_leases(TimePoint start_time) {
  valid_until_ = std::max(valid_until_.load(), start_time + kCacheLeaseDuration);
}

void HeldLeases::record_own_change(const std::vector<LeaseKey>& keys, uint64_t index) {
  const auto record_key = [&](const LeaseKey& key) {
    auto& own_change_index = buckets_[get_bucket_index(key)].own_change_index;
    own_change_index = std::max(own_change_index.load(), index);
  };
  for (const LeaseKey& key : keys) {
    record_key(key);
    if (!key.name.empty()) record_key(make_listing_key(key.inode));
  }
}

std::vector<LeaseKey> HeldLeases::record_revocations(const pb::SessionUpdate& update,
                                                     Ticket& ticket) {
  std::vector<LeaseKey> keys;
  uint64_t number = update.first_revocation();
  for (const pb::LeaseKey& key : update.revoked()) {
    if (number > received_revocation_) {
      received_revocation_ = number;
      pending_revocations_.insert(pending_revocations_.end(), number);
      keys.push_back(decode_lease_key(key));
      buckets_[get_bucket_index(keys.back())].record_revocation(keys.back().get_stable_hash(),
                                                                ++revocation_position_);
    }
    ++number;
  }
  if (!keys.empty()) {
    pending_counts_[received_revocation_] = keys.size();
    ticket = {generation_, received_revocation_ - keys.size() + 1};
  }
  return keys;
}

HeldLeases::Completion HeldLeases::complete_revocation(const Ticket& ticket) {
  if (ticket.generation != generation_) return Completion::kObsolete;
  if (ticket.revocation == 0) {
    return std::exchange(has_dropped_earlier_terms_, true) ? Completion::kObsolete
                                                           : Completion::kFull;
  }
  if (pending_revocations_.erase(ticket.revocation) == 0) return Completion::kObsolete;
  const auto update = pending_counts_.lower_bound(ticket.revocation);
  if (--update->second > 0) return Completion::kPartial;
  pending_counts_.erase(update);
  return Completion::kFull;
}

void HeldLeases::fill_heartbeat(pb::SessionHeartbeat& heartbeat) const {
  heartbeat.set_term(term_);
  heartbeat.set_confirms_inode_revocations(true);
  heartbeat.set_received_revocation(received_revocation_);
  const auto get_preceding_number = [&](auto pending) {
    return pending == pending_revocations_.end() ? received_revocation_ : *pending - 1;
  };
  auto pending = pending_revocations_.begin();
  heartbeat.set_completed_revocation(get_preceding_number(pending));
  for (size_t count = 0; count < kMaxSkippedCount && pending != pending_revocations_.end();
       ++count) {
    const uint64_t first = *pending + 1;
    const uint64_t last = get_preceding_number(++pending);
    if (first > last) continue;
    pb::RevocationRange& range = *heartbeat.add_completed_ranges();
    range.set_first(first);
    range.set_last(last);
  }
  heartbeat.set_has_dropped_earlier_terms(has_dropped_earlier_terms_);
  heartbeat.set_is_lapsed(valid_until_.load() == TimePoint());
}

}  // namespace exnode::client
