#pragma once

#include "meta/leader/intent_table.h"
#include "meta/leader/leader_term.h"
#include "meta/leader/lease_table.h"

namespace exnode::meta {

/// Keeps clients' caches coherent for one term: grants leases, registers intents, and withholds
/// each reply until no client can contradict it. All functions but announce_batch and
/// try_defer_change require the term's mutex.
class LeaseManager {
 public:
  using Task = LeaseTable::Task;

  explicit LeaseManager(LeaderTerm& term);
  /// Makes all withheld replies answer kNotLeader.
  void stop();
  void tick(TimePoint now);

  LeaseTable& get_leases() { return leases_; }
  IntentTable& get_intents() { return intents_; }

  /// Serves op::kDeclareIntent.
  void declare_intent(const pb::MetaRequest& request, PendingReply caller);
  /// Serves the IntentClaim of a command. Returns true if the claim now names an active intent.
  /// Otherwise takes `caller`, and answers it with a declared one.
  bool serve_claim(pb::MetaRequest& request, PendingReply& caller);
  /// Returns a new intent for `key`, which ends with IntentTable::finish_proposal.
  uint64_t start_proposal_with_intent(SessionId session, LeaseKey key);
  /// Serves op::kCancelIntent.
  void cancel_intent(const pb::MetaRequest& request);
  /// If `request` changes the bytes of a file whose make_commit_key has another session's intent,
  /// takes both arguments, submits the command again after that intent, and returns true.
  bool try_defer_change(pb::MetaRequest& request, PendingReply& caller);

  /// Adds to `reply` those of `offers` that the session of `request` may cache.
  void grant_leases(const pb::MetaRequest& request, std::span<const LeaseKey> offers, TimePoint now,
                    pb::MetaReply& reply);
  /// Runs `respond`, which shows `key` to `reader`, once no client can serve an older value.
  void release_query_reply(LeaseKey key, SessionId reader, uint64_t index, Task respond);
  /// Runs `task` once no client can serve a value of `key` that an applied command has changed.
  void wait_for_revocations(LeaseKey key, Task task);
  /// Sends `reply` after LeaseTable::wait_for_other_holders.
  void wait_for_other_holders(InodeId inode, SessionId session, pb::MetaReply reply,
                              PendingReply caller);

  /// The store is about to show the changes up to `index`, whose keys are not yet revoked.
  void announce_batch(uint64_t index) { publishing_index_ = index; }
  /// The revocations of that batch have started.
  void finish_batch();

 private:
  static constexpr uint64_t kNoIndex = UINT64_MAX;

  std::function<void(Task)> make_scheduler();
  /// Adds the intent `id`, and sends `reply` once the other sessions have dropped `keys`.
  void start_declaration(uint64_t id, SessionId session, std::vector<LeaseKey> keys,
                         Duration timeout, pb::MetaReply reply, PendingReply caller);
  /// Adds an intent for the make_commit_key `key`, once no other session has one.
  void declare_commit_intent(SessionId session, LeaseKey key, Duration timeout,
                             PendingReply caller);
  /// Runs `task` under the mutex: in finish_batch if `is_early`, and otherwise at once.
  void run_after_batch(bool is_early, Task task);

  LeaderTerm& term_;
  LeaseTable leases_;
  IntentTable intents_;
  std::atomic<uint64_t> publishing_index_ = kNoIndex;
  std::atomic<TimePoint> commit_intent_expiry_;  ///< The latest of any such intent.
  std::vector<Task> early_tasks_;
};

}  // namespace exnode::meta
