#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <tuple>

#include "meta/leader/lease_table.h"

namespace exnode::meta {

/// The entries and inode records that mounts are about to change, as declared to one shard's leader
/// in one term. A command may be proposed only while its intent exists, and other sessions' reads
/// wait until that has ended. So a command that outlives its mount cannot take effect after a later
/// read of its names. Performs no I/O, reads no clock and is not thread-safe.
class IntentTable {
 public:
  using Task = LeaseTable::Task;

  /// `schedule` receives the tasks that become ready; it must not run them re-entrantly.
  explicit IntentTable(std::function<void(Task)> schedule) : schedule_(std::move(schedule)) {}

  bool is_empty() const { return intents_.empty(); }
  /// Until activate_intent, the intent only prevents leases: its mount cannot use it yet.
  void add_intent(uint64_t id, SessionId session, std::vector<LeaseKey> entries);
  void activate_intent(uint64_t id, TimePoint expiry);
  bool is_active(uint64_t id) const;
  /// Ends the intent, or makes it end with its last proposal.
  void expire_intent(uint64_t id);
  /// Returns false if intent `id` has ended. Otherwise it lasts at least until finish_proposal.
  bool start_proposal(uint64_t id);
  /// Requires that the proposal has been applied, or never will be.
  void finish_proposal(uint64_t id);

  /// Returns whether an intent of another session than `session` covers `key`, which is a record
  /// or an entry, or stands for all entries of a directory.
  bool has_conflict(const LeaseKey& key, SessionId session) const;
  /// Schedules `task` once the intents that conflict with `key` and are active now have ended.
  void wait_for_intents(const LeaseKey& key, SessionId session, Task task);
  void tick(TimePoint now);

 private:
  struct DeferredRead {
    size_t intent_count = 0;
    Task task;
  };
  struct Intent {
    SessionId session = 0;
    std::vector<LeaseKey> entries;
    std::optional<TimePoint> expiry;  ///< Set once it is active.
    int proposal_count = 0;
    std::vector<std::shared_ptr<DeferredRead>> reads;
  };

  std::vector<uint64_t> list_conflicts(const LeaseKey& key, SessionId session) const;

  std::function<void(Task)> schedule_;
  std::map<uint64_t, Intent> intents_;
  absl::btree_set<std::tuple<InodeId, std::string, uint64_t>> ids_by_entry_;
};

}  // namespace exnode::meta
