#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <span>

#include "client/meta/cache_leases.h"
#include "client/meta/inode_watch.h"
#include "client/namespace/generational_map.h"
#include "meta/leader/holder_set.h"
#include "meta/leader/observation_table.h"
#include "proto/cache_lease.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::meta {

using client::LeaseKey;

/// Allows for clock drift, and for the time that a client takes to notice a lapse.
inline constexpr Duration kLeaderLeaseDuration = client::kCacheLeaseDuration * 21 / 20;
/// After a revocation, its key gets no lease for this long.
inline constexpr Duration kContentionPeriod = 1s;
/// A record with fewer holders is revoked at each change, without rounds.
inline constexpr size_t kMinRoundSize = 8;
/// A round without an acknowledgement for this long ends, as a holder may be waiting for the next.
inline constexpr Duration kRoundStallTimeout = 100ms;
/// Added for each holder, up to a lease's duration in all, as more holders have longer pauses.
inline constexpr Duration kRoundStallTimeoutPerHolder = 5ms;
/// A round of this multiple of the least size is followed by a pause as long as itself, up to the
/// next limit. Rounds would otherwise fill a busy leader's queues, in which the holders' own
/// requests wait, and so keep the file open for more rounds.
inline constexpr size_t kPausedRoundSizeFactor = 8;
inline constexpr Duration kMaxRoundPause = kLeaderLeaseDuration / 2;

/// The cache leases that a shard's leader has granted in one term. Performs no I/O, reads no clock
/// and is not thread-safe.
///
/// A renewal always reaches a client together with its outstanding revocations. So a revocation is
/// complete once the client acknowledges it, or once the renewals that preceded it have run out.
/// Pages and sizes in a kernel have no timeout, so for an inode's record later renewals count too.
///
/// A record with many holders is revoked in rounds. The changes during one round share the next,
/// which revokes from each holder once. Their revocations are pending from the time of the change.
class LeaseTable {
 public:
  using Task = std::move_only_function<void()>;
  /// For few sessions, in units of HolderSet::get_cost: a key takes one for up to 3,072 holders.
  static constexpr size_t kMaxGrantCount = size_t{1} << 18;

  /// `schedule` receives the tasks that become ready; it must not run them re-entrantly.
  LeaseTable(TimePoint now, std::function<void(Task)> schedule,
             size_t min_round_size = kMinRoundSize);

  /// `may_hold_earlier_leases` delays all replies until the client reports that it dropped the
  /// leases of earlier terms, or until they have run out.
  void add_session(SessionId session, bool may_hold_earlier_leases);
  void remove_session(SessionId session);
  bool has_session(SessionId session) const { return holders_.contains(session); }

  /// Grants the value of `key` that was read at log index `index`, unless it has changed since, is
  /// contended, or the table is full. `is_required` overrides contention and has reserved space.
  /// A key from make_watch_key replaces the watch of `session`.
  bool grant_lease(SessionId session, const LeaseKey& key, uint64_t index, TimePoint now,
                   bool is_required = false);
  /// Records that `operation` changed `keys` at `index`, and revokes them from all but `caller`.
  /// Those with `is_renamed` complete together.
  void invalidate_keys(std::span<const LeaseKey> keys, SessionId caller, uint64_t index,
                       uint32_t operation, TimePoint now);
  /// Revokes the entry `key` and its directory's listing from all but `caller`, ahead of a change.
  void revoke_entry(const LeaseKey& key, SessionId caller, uint32_t operation, TimePoint now);
  /// Revokes `intent_key` from all but `caller` that may serve the record of its inode.
  void announce_intent(const LeaseKey& intent_key, SessionId caller, TimePoint now);
  bool may_have_changed(const LeaseKey& key, uint64_t index) {
    return get_bucket(key).changed_index > index;
  }
  /// If a transaction has just changed `key`, revokes its names from its caller, which serves their
  /// old values until its reply arrives. `reader` is about to learn the new value. A key from
  /// make_all_entries_key stands for each name in its directory.
  void revoke_from_renamer(const LeaseKey& key, SessionId reader, TimePoint now);
  /// Schedules `task` once the revocations of `keys` so far and all earlier terms' leases are
  /// complete. Later revocations concern newer values.
  void wait_for_revocations(std::span<const LeaseKey> keys, Task task);
  /// Returns whether no client can serve a value of `key` that has been changed.
  bool is_revocation_complete(const LeaseKey& key) const;
  bool has_earlier_leases() const;
  /// Returns whether many late clients are still reporting that they have dropped the leases of
  /// earlier terms. Asking each of them about each changed inode would only delay those reports.
  bool expects_late_reports(TimePoint now) const;
  /// As wait_for_revocations for the record of `inode`, but ignores the revocations of `caller`,
  /// and includes the live clients that are late in dropping the leases of earlier terms. Requires
  /// that has_earlier_leases is false.
  void wait_for_other_holders(InodeId inode, SessionId caller, TimePoint now, Task task);
  /// Returns whether a session other than `session` may have read `inode` in the last minute.
  bool has_other_reader(InodeId inode, bool predates_term, SessionId session, TimePoint now);
  /// For the reads that the leader answers. This table records the ends of its leases itself.
  ObservationTable& get_observations() { return observations_; }
  /// Returns false only if no other session than `session` can have shown the record or entry `key`
  /// to an application since `mark`, from a reply or from its cache.
  bool may_be_observed(const LeaseKey& key, SessionId session,
                       const pb::ObservationMark& mark) const;
  /// Returns the keys that `operation` changed and whose revocation is not yet complete.
  std::vector<LeaseKey> list_revoking_keys(uint32_t operation) const;

  /// Processes acknowledgements, renews if `can_renew`, and keeps `wake` until there is an update.
  void record_heartbeat(const pb::SessionHeartbeat& heartbeat, bool can_renew, TimePoint now,
                        Task wake);
  /// The client may learn of this only from a later fill_update.
  void renew_leases(SessionId session, TimePoint now);
  /// Adds the updates for the reply to `heartbeat`; may clear `is_renewed`.
  void fill_update(const pb::SessionHeartbeat& heartbeat, pb::SessionUpdate& update);
  void signal_session(SessionId session, op::Signal signal);
  /// See LeaderContext::send_unlinked_inodes.
  void send_unlinked_inodes(SessionId session, std::string inodes);
  /// Tells the holders of the file's record, without waiting for them.
  void announce_change(const client::LayoutChange& change);
  /// Completes the revocations whose leases have run out, forgets old grants, and revokes some
  /// while the table is nearly full.
  void tick(TimePoint now);

 private:
  struct Rename {
    std::vector<LeaseKey> keys;  ///< Each is pending while any revocation of this rename is.
    std::vector<std::pair<SessionId, LeaseKey>> caller_grants;  ///< Those that may be the caller's.
    TimePoint time;
  };
  using RenamePointer = std::shared_ptr<Rename>;
  struct Revocation {
    LeaseKey key;
    TimePoint deadline;
    uint64_t sequence = 0;              // Among those of all holders.
    std::vector<LeaseKey> linked_keys;  ///< Pending for as long as `key` is.
    bool is_complete = false;
  };
  struct Holder {
    TimePoint expiry;
    std::deque<Revocation> revocations;  // Not yet acknowledged; numbered from `first_number`.
    uint64_t first_number = 1;
    size_t complete_count = 0;  // A prefix of `revocations`; later ones may be complete too.
    bool may_hold_earlier_leases = false;
    bool confirms_inode_revocations = false;
    uint32_t signals = 0;
    std::string unlinked_inodes;
    std::vector<client::LayoutChange> layout_changes;
    Task wake;
  };
  struct Watch {
    client::InodeRanges ranges;
    uint64_t sequence = 0;
    TimePoint expiry;
  };
  struct Barrier {
    size_t revoking_key_count = 0;
    Task task;
  };
  struct SelectiveBarrier {
    SessionId caller = 0;  ///< It does not wait for the revocations of this session.
    Task task;
  };
  struct RevokingKey {
    absl::btree_multimap<uint64_t, SessionId> sequences;  // Of its pending revocations.
    uint32_t operation = 0;
    /// By the last sequence that each waits for.
    absl::btree_multimap<uint64_t, std::shared_ptr<Barrier>> barriers;
    /// Each has a sequence of its own, and waits for the lower ones.
    absl::btree_map<uint64_t, SelectiveBarrier> selective_barriers;
    absl::btree_set<std::pair<SessionId, uint64_t>> selective_barriers_by_caller;
  };
  struct Round {
    /// Its revocations have the sequences in (previous_sequence, last_sequence].
    uint64_t previous_sequence = 0;
    uint64_t last_sequence = 0;
    TimePoint progress_time;
    int64_t size = 0;
    TimePoint start_time = progress_time;
    std::optional<TimePoint> pause_end_time;  ///< Set once it is complete.
    bool has_progress = false;                ///< Since the last tick.
    /// The revocations of the next round, by holder.
    absl::btree_map<SessionId, uint64_t> deferred_sequences;
    bool defers_late_sessions = false;
  };
  struct KeyOrder {
    bool operator()(const LeaseKey& left, const LeaseKey& right) const {
      return std::tie(left.inode, left.name) < std::tie(right.inode, right.name);
    }
  };
  /// Changes are remembered by hash, in constant memory; a collision only forgoes a lease.
  struct Bucket {
    uint64_t changed_index = 0;
    TimePoint contended_until;
  };
  using Grants = absl::flat_hash_map<LeaseKey, HolderSet>;

  /// Returns the limit of the grants' cost, which grows with the sessions.
  size_t get_capacity() const;
  /// Includes the sessions that have ended since their grant, and may visit a session twice.
  void visit_holders(const LeaseKey& key, absl::FunctionRef<void(SessionId)> visitor) const;
  /// Returns whether `slot` has been added to the new generation's holders of `key`.
  bool add_grant(const LeaseKey& key, HolderSlot slot);
  bool has_other_holder(const LeaseKey& key, SessionId session) const;
  void record_unleased_reader(SessionId session, const LeaseKey& key);
  Bucket& get_bucket(const LeaseKey& key);
  bool grant_watch(SessionId session, const pb::InodeWatch& request, TimePoint now);
  void notify_watchers(InodeId inode, SessionId caller, TimePoint now);
  void invalidate_key(const LeaseKey& key, SessionId caller, uint64_t index, uint32_t operation,
                      TimePoint now, const RenamePointer& rename);
  void revoke_from_others(const LeaseKey& key, SessionId caller, uint32_t operation, TimePoint now,
                          const RenamePointer& rename);
  void revoke_caller_grants(const RenamePointer& rename, SessionId reader, TimePoint now);
  void revoke_lease(SessionId session, const LeaseKey& key, uint32_t operation, TimePoint now,
                    const RenamePointer& rename = nullptr);
  /// As revoke_lease, but leaves the revocation of a record to its next round if one is running.
  void revoke_in_round(SessionId session, const LeaseKey& key, uint32_t operation, TimePoint now,
                       const RenamePointer& rename = nullptr);
  /// Makes `key` pending, or records the `operation` of a further change.
  RevokingKey& record_revoking_key(SessionId session, const LeaseKey& key, uint32_t operation,
                                   TimePoint now);
  void queue_revocation(Holder& holder, Revocation revocation, TimePoint now);
  /// Makes a round of the revocations of `inode` since `previous_sequence`, if there are enough.
  void start_round(InodeId inode, uint64_t previous_sequence, TimePoint now);
  bool is_round_complete(InodeId inode, const Round& round) const;
  /// Ends the round of `inode`, and sends the deferred revocations as the next one.
  void advance_round(InodeId inode, TimePoint now);
  void advance_completed_rounds(TimePoint now);
  /// Also those whose pause has ended.
  void advance_stalled_rounds(TimePoint now);
  /// Returns null unless one of `keys` has `is_renamed`.
  RenamePointer record_rename(std::span<const LeaseKey> keys, SessionId caller, TimePoint now);
  /// Drops a grant that a new one outlasts, as its eviction would revoke both.
  void erase_old_grant(const LeaseKey& key, HolderSlot slot);
  void rotate_generations(TimePoint now);
  void evict_old_grants(TimePoint now);
  /// Moves an old grant to the new generation if it may cover a directory's entry.
  bool retain_directory_grant(const Grants::value_type& grant, TimePoint now);
  void release_selective_barriers(RevokingKey& pending);
  void complete_key_revocation(const LeaseKey& key, uint64_t sequence);
  void complete_revocation(Revocation& revocation);
  void complete_next_revocation(Holder& holder);
  void complete_acknowledged_ranges(Holder& holder, const pb::SessionHeartbeat& heartbeat);
  void complete_expired_revocations(Holder& holder, TimePoint now);
  void end_earlier_leases(Holder& holder);
  void wake_holder(Holder& holder);

  std::function<void(Task)> schedule_;
  size_t min_round_size_;
  TimePoint earlier_leases_expiry_;
  std::map<SessionId, Holder> holders_;  // Ordered, so that tick() is deterministic.
  std::map<SessionId, Watch> watches_;
  /// These renew, but had not dropped the leases of earlier terms when those ran out.
  absl::btree_set<SessionId> late_sessions_;
  TimePoint late_report_deadline_;  ///< A lease's duration after their last report.
  /// The first inodes that changed in this term, for the watches that resume an earlier leader's.
  absl::btree_set<InodeId> early_changes_;
  TimePoint early_changes_expiry_;
  // The new generation, then the old one, which is dropped when all its grants are past their age.
  std::array<Grants, 2> grants_;
  std::array<size_t, 2> grant_counts_{};  // The sums of HolderSet::get_cost.
  HolderSlots slots_;
  /// Until when the entries of directories are leased. Revoking one makes a mount's kernel drop the
  /// whole cached subtree while lookups in its parent wait, so evictions spare them.
  absl::flat_hash_map<LeaseKey, TimePoint> directory_expiries_;
  size_t retained_grant_count_ = 0;  // In the new generation.
  TimePoint rotation_time_;
  TimePoint next_eviction_time_;
  /// Ordered, because its destruction answers the waiting commands, which must be deterministic.
  absl::btree_map<LeaseKey, RevokingKey, KeyOrder> revoking_keys_;
  absl::btree_map<InodeId, Round> rounds_;
  std::vector<InodeId> completed_rounds_;  ///< A completion itself must queue no revocation.
  /// The last rename of each entry, for at least kMaxOwnKernelChangeDelay.
  client::GenerationalMap<LeaseKey, RenamePointer> recent_renames_;
  /// Those renames by directory, oldest first.
  client::GenerationalMap<InodeId, std::deque<RenamePointer>> directory_renames_;
  TimePoint rename_rotation_time_;
  /// The session whose lease on each inode was recently refused or revoked, or 0 for several.
  client::GenerationalMap<InodeId, std::optional<SessionId>> unleased_readers_;
  size_t earlier_holder_count_ = 0;  ///< The sessions that may have held leases of earlier terms.
  uint64_t last_sequence_ = 0;
  std::vector<Bucket> buckets_;
  ObservationTable observations_;
};

}  // namespace exnode::meta
