#pragma once

#include <vector>

#include "proto/meta.pb.h"
#include "protocol/lease_key.h"

namespace exnode::meta {

/// Numbers the moments at which sessions may have shown the values of keys to applications, for one
/// term of one shard. Keys are remembered by hash, in constant memory, so a query may report an
/// observation of another key. Reads no clock and is not thread-safe.
class ObservationTable {
 public:
  ObservationTable();

  /// An `observer` of 0 is foreign to every session.
  void record_observation(const client::LeaseKey& key, SessionId observer);
  /// Counts as an observation of every key by an unknown session.
  void record_unknown_observations() { last_unknown_number_ = ++count_; }

  /// Returns a mark that follows all observations so far.
  pb::ObservationMark get_mark() const;
  /// Returns false only if `mark` is from this table, and no other session than `session` has
  /// observed `key` after it.
  bool has_foreign_observation(const client::LeaseKey& key, SessionId session,
                               const pb::ObservationMark& mark) const;

 private:
  struct Bucket {
    SessionId last_observer = 0;
    uint64_t last_number = 0;
    uint64_t other_number =
        0;  ///< Of the last observation by another session than `last_observer`.
  };

  uint64_t nonce_;
  uint64_t count_ = 0;
  uint64_t last_unknown_number_ = 0;
  std::vector<Bucket> buckets_;
};

}  // namespace exnode::meta
