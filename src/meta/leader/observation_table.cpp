#include "meta/leader/observation_table.h"

#include "common/random.h"

namespace exnode::meta {
namespace {

constexpr size_t kBucketCount = 8192;

}  // namespace

ObservationTable::ObservationTable() : nonce_(generate_random_id()), buckets_(kBucketCount) {}

void ObservationTable::record_observation(const client::LeaseKey& key, SessionId observer) {
  Bucket& bucket = buckets_[key.get_stable_hash() % kBucketCount];
  if (bucket.last_observer != observer) bucket.other_number = bucket.last_number;
  bucket.last_observer = observer;
  bucket.last_number = ++count_;
}

pb::ObservationMark ObservationTable::get_mark() const {
  pb::ObservationMark mark;
  mark.set_table_nonce(nonce_);
  mark.set_count(count_);
  return mark;
}

bool ObservationTable::has_foreign_observation(const client::LeaseKey& key, SessionId session,
                                               const pb::ObservationMark& mark) const {
  const Bucket& bucket = buckets_[key.get_stable_hash() % kBucketCount];
  const uint64_t number =
      bucket.last_observer == session ? bucket.other_number : bucket.last_number;
  return mark.table_nonce() != nonce_ || std::max(number, last_unknown_number_) > mark.count();
}

}  // namespace exnode::meta
