#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <atomic>
#include <map>
#include <memory>

#include "client/meta/cache_leases.h"
#include "proto/cache_lease.pb.h"

namespace exnode::client {

/// A client's side of the cache leases of one shard. Performs no I/O. get_remaining() and receipts
/// are lock-free; other calls must be serialized.
class HeldLeases : public std::enable_shared_from_this<HeldLeases> {
 public:
  /// The state when a request was sent, against which its grants are checked.
  struct RequestMark {
    uint64_t epoch = 0;  ///< 0 refuses all grants.
    uint64_t term = 0;
    uint64_t revocation_position = 0;
    TimePoint send_time;
  };
  /// Names work of the listener; pass it to complete_revocation() once that is done.
  struct Ticket {
    uint64_t generation = 0;
    uint64_t revocation = 0;  ///< Its number; 0 stands for all leases of earlier terms.
  };
  enum class Completion {
    kObsolete,  ///< The ticket was already completed, or precedes restart().
    kPartial,   ///< Other revocations of the same update are pending.
    kFull,
  };

  explicit HeldLeases(ShardId shard) : shard_(shard) {}

  uint64_t get_term() const { return term_; }
  uint64_t get_received_revocation() const { return received_revocation_; }
  Duration get_remaining(const Lease& lease, TimePoint now) const;
  bool has_ended(const Lease& lease, TimePoint now) const {
    return lease.epoch != epoch_ || lease.expiry <= now;
  }
  bool is_lapsed(TimePoint now) const { return valid_until_.load() <= now; }
  RequestMark mark_request(TimePoint now) const;
  std::unique_ptr<LeaseReceipt> make_receipt(const RequestMark& mark,
                                             const pb::MetaReply& reply) const;

  /// Ends every lease, and starts over with the leader of `term` or with a new session.
  Ticket restart(uint64_t term);
  /// Ends every lease.
  void drop_leases() { ++epoch_; }
  /// Returns true, once, if the leases ran out before `now`. They are valid again after a renewal.
  bool detect_lapse(TimePoint now);
  /// Call it after detect_lapse(), and after the listener has seen all recorded revocations.
  void renew_leases(TimePoint start_time);

  /// Records that this client's command at log index `index` changed `keys`.
  void record_own_change(const std::vector<LeaseKey>& keys, uint64_t index);
  /// Records and returns the revocations of `update` that are new, which have consecutive numbers.
  /// Sets `ticket` to that of the first.
  std::vector<LeaseKey> record_revocations(const pb::SessionUpdate& update, Ticket& ticket);
  Completion complete_revocation(const Ticket& ticket);
  void fill_heartbeat(pb::SessionHeartbeat& heartbeat) const;

 private:
  class Receipt;
  /// Changes are remembered by hash, in constant memory; a collision only forgoes a lease.
  struct Bucket {
    void record_revocation(uint64_t key_hash, uint64_t position);
    bool may_be_revoked_after(uint64_t key_hash, uint64_t position) const;

    std::atomic<uint64_t> revocation_position = 0;
    std::atomic<uint64_t> revoked_key_hash = 0;
    std::atomic<uint64_t> previous_revocation_position = 0;
    std::atomic<uint64_t> own_change_index = 0;
  };
  /// Several times a shard's batch of evictions, which would otherwise void a concurrent listing.
  static constexpr size_t kBucketCount = 4096;
  /// A heartbeat reports no completion that follows more pending revocations than this.
  static constexpr size_t kMaxSkippedCount = 256;
  static size_t get_bucket_index(const LeaseKey& key);

  ShardId shard_;
  std::atomic<uint64_t> epoch_ = 1;
  std::atomic<TimePoint> valid_until_ = TimePoint();  // The clock's epoch while lapsed.
  std::array<Bucket, kBucketCount> buckets_;
  uint64_t revocation_position_ = 0;

  uint64_t term_ = 0;
  uint64_t generation_ = 0;
  bool has_dropped_earlier_terms_ = false;
  uint64_t received_revocation_ = 0;
  absl::btree_set<uint64_t> pending_revocations_;
  std::map<uint64_t, size_t> pending_counts_;  // By the last revocation of each update.
};

}  // namespace exnode::client
