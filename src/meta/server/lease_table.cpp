#include "meta/server/lease_table.h"

#include <algorithm>

#include "client/meta/lease_key_conversion.h"
#include "client/meta/reserved_lease_keys.h"

namespace exnode::meta {
namespace {

constexpr size_t kBucketCount = 16384;
constexpr size_t kMaxRevocationsPerUpdate = 4096;
/// Above this count, grants of the old generation are revoked to make room for new ones.
constexpr size_t kEvictionThreshold = LeaseTable::kMaxGrantCount * 3 / 4;
/// Well below kMaxRevocationsPerUpdate, beyond which a holder gets no renewal.
constexpr size_t kMaxEvictionsPerInterval = 1024;
/// Bounds the directory entries, and their grants, that evictions spare.
constexpr size_t kMaxRetainedCount = LeaseTable::kMaxGrantCount / 8;
/// Below the node's tick of 50 ms, so that a slightly early tick is not skipped.
constexpr Duration kEvictionInterval = 40ms;
/// Marks the revocation of a value that has not changed; no operation has this ID.
constexpr uint32_t kNoOperation = 0;
constexpr size_t kMaxLayoutChangesPerUpdate = 1024;
constexpr size_t kMaxUnleasedInodeCount = 65536;
constexpr size_t kMaxEarlyChangeCount = 65536;
constexpr Duration kGenerationPeriod = client::kMaxGrantAge * 21 / 20;

/// Stands for all leases of earlier terms; no inode has ID 0.
LeaseKey make_earlier_terms_key() { return {}; }
/// Precedes every reply, so that replies also wait for later revocations of that key.
constexpr uint64_t kEarlierTermsSequence = 0;

}  // namespace

LeaseTable::LeaseTable(TimePoint now, std::function<void(Task)> schedule)
    : schedule_(std::move(schedule)),
      earlier_leases_expiry_(now + kLeaderLeaseDuration),
      early_changes_expiry_(now + kGenerationPeriod),
      rotation_time_(now + kGenerationPeriod),
      buckets_(kBucketCount) {}

void LeaseTable::add_session(SessionId session, bool may_hold_earlier_leases) {
  Holder& holder = holders_[session];
  if (!may_hold_earlier_leases) return;
  holder.may_hold_earlier_leases = true;
  ++earlier_holder_count_;
  // Its kernel uses the sizes of open files even before this leader can renew its leases.
  holder.expiry = earlier_leases_expiry_;
  unsettled_keys_[make_earlier_terms_key()].sequences.insert(kEarlierTermsSequence);
}

void LeaseTable::remove_session(SessionId session) {
  auto entry = holders_.extract(session);
  if (!entry) return;
  watches_.erase(session);
  late_sessions_.erase(session);
  Holder& holder = entry.mapped();
  while (holder.settled_count < holder.revocations.size()) settle_next_revocation(holder);
  settle_earlier_leases(holder);
  wake_holder(holder);
}

LeaseTable::Bucket& LeaseTable::get_bucket(const LeaseKey& key) {
  return buckets_[key.get_stable_hash() % kBucketCount];
}

bool LeaseTable::grant_lease(SessionId session, const LeaseKey& key, uint64_t index, TimePoint now,
                             bool is_required) {
  if (const auto watch = client::parse_watch_key(key)) return grant_watch(session, *watch, now);
  const Bucket& bucket = get_bucket(key);
  const auto holder = holders_.find(session);
  const bool is_contended = now < bucket.contended_until || unsettled_keys_.contains(key) ||
                            (key == client::make_listing_key(key.inode) &&
                             unsettled_keys_.contains(client::make_all_entries_key(key.inode)));
  if (holder == holders_.end() || bucket.changed_index > index || (is_contended && !is_required) ||
      holder->second.revocations.size() >= kMaxRevocationsPerUpdate ||
      grant_counts_[0] + grant_counts_[1] >= (is_required ? 2 : 1) * kMaxGrantCount) {
    record_unleased_reader(session, key);
    return false;
  }
  if (key.names_directory &&
      (directory_expiries_.size() < kMaxRetainedCount || directory_expiries_.contains(key))) {
    directory_expiries_[key] = now + kGenerationPeriod;
  }
  auto& sessions = grants_[0][key];
  if (std::ranges::count(sessions, session) == 0) {
    sessions.push_back(session);
    ++grant_counts_[0];
    erase_old_grant(session, key);
  }
  return true;
}

void LeaseTable::record_unleased_reader(SessionId session, const LeaseKey& key) {
  if (!key.name.empty()) return;
  if (unleased_readers_.get_generation_size() >= kMaxUnleasedInodeCount) {
    unleased_readers_.start_generation();
  }
  std::optional<SessionId>& reader = unleased_readers_.find_or_insert(key.inode);
  reader = reader.value_or(session) == session ? session : 0;
}

bool LeaseTable::has_other_reader(InodeId inode, bool predates_term, SessionId session,
                                  TimePoint now) {
  if (predates_term && earlier_holder_count_ > 1 && now < early_changes_expiry_) return true;
  const std::optional<SessionId>* reader = unleased_readers_.find(inode);
  if (reader != nullptr && *reader != session) return true;
  return std::ranges::any_of(grants_, [&](const Grants& grants) {
    const auto grant = grants.find({inode});
    return grant != grants.end() &&
           std::ranges::any_of(grant->second, [&](SessionId holder) { return holder != session; });
  });
}

bool LeaseTable::grant_watch(SessionId session, const pb::InodeWatch& request, TimePoint now) {
  const auto holder = holders_.find(session);
  auto ranges = client::InodeRanges::decode(request);
  if (holder == holders_.end() || !ranges) return false;
  const auto [entry, is_first] = watches_.try_emplace(session);
  Watch& watch = entry->second;
  if (request.sequence() < watch.sequence) return false;
  watch = {std::move(*ranges), request.sequence(), now + kGenerationPeriod};
  if (!is_first || !request.is_resumed()) return true;
  for (const InodeId inode : early_changes_) {
    if (watch.ranges.contains(inode)) revoke_lease(session, {inode}, kNoOperation, now);
  }
  // This key settles in order, so the replies that wait for this session also wait for those.
  if (holder->second.may_hold_earlier_leases) {
    revoke_lease(session, make_earlier_terms_key(), kNoOperation, now);
  }
  return true;
}

void LeaseTable::notify_watchers(InodeId inode, SessionId caller, TimePoint now) {
  if (now < early_changes_expiry_ && early_changes_.size() < kMaxEarlyChangeCount) {
    early_changes_.insert(inode);
  }
  const LeaseKey key{inode};
  for (const auto& [session, watch] : watches_) {
    if (session == caller || !watch.ranges.contains(inode)) continue;
    const bool holds_lease = std::ranges::any_of(grants_, [&](const Grants& grants) {
      const auto grant = grants.find(key);
      return grant != grants.end() && std::ranges::count(grant->second, session) > 0;
    });
    if (!holds_lease) revoke_lease(session, key, kNoOperation, now);
  }
}

void LeaseTable::erase_old_grant(SessionId session, const LeaseKey& key) {
  const auto grant = grants_[1].find(key);
  if (grant == grants_[1].end()) return;
  const auto* holder = std::ranges::find(grant->second, session);
  if (holder == grant->second.end()) return;
  grant->second.erase(holder);
  --grant_counts_[1];
  if (grant->second.empty()) grants_[1].erase(grant);
}

void LeaseTable::invalidate_keys(std::span<const LeaseKey> keys, SessionId caller, uint64_t index,
                                 uint32_t operation, TimePoint now) {
  const RenamePointer rename = record_rename(keys, caller, now);
  for (const LeaseKey& key : keys) {
    invalidate_key(key, caller, index, operation, now, key.is_renamed ? rename : nullptr);
    if (key.name.empty()) continue;
    invalidate_key(client::make_listing_key(key.inode), caller, index, operation, now, rename);
  }
}

LeaseTable::RenamePointer LeaseTable::record_rename(std::span<const LeaseKey> keys,
                                                    SessionId caller, TimePoint now) {
  if (std::ranges::none_of(keys, &LeaseKey::is_renamed)) return nullptr;
  auto rename = std::make_shared<Rename>(Rename{.time = now});
  for (const LeaseKey& key : keys) {
    if (!key.is_renamed) continue;
    rename->keys.push_back(key);
    recent_renames_.find_or_insert(key) = rename;
    auto& renames = directory_renames_.find_or_insert(key.inode);
    renames.push_back(rename);
    while (now - renames.front()->time > client::kMaxOwnKernelChangeDelay) renames.pop_front();
    // That session may lease only the name on the other shard.
    if (key.renaming_session != 0)
      rename->caller_grants.emplace_back(key.renaming_session, LeaseKey{key.inode, key.name});
    for (const Grants& grants : grants_) {
      for (const LeaseKey& leased : {key, client::make_listing_key(key.inode)}) {
        const auto grant = grants.find(leased);
        if (grant == grants.end()) continue;
        for (const SessionId session : grant->second) {
          // Only the coordinator of a transaction knows its caller's session.
          if (caller == 0 || session == caller) {
            rename->caller_grants.emplace_back(session, LeaseKey{key.inode, key.name});
          }
        }
      }
    }
  }
  return rename;
}

void LeaseTable::revoke_from_renamer(const LeaseKey& key, SessionId reader, TimePoint now) {
  if (key != client::make_all_entries_key(key.inode)) {
    if (const auto* rename = recent_renames_.find(key)) revoke_caller_grants(*rename, reader, now);
  } else if (const auto* renames = directory_renames_.find(key.inode)) {
    for (const RenamePointer& rename : *renames) revoke_caller_grants(rename, reader, now);
  }
}

void LeaseTable::revoke_caller_grants(const RenamePointer& rename, SessionId reader,
                                      TimePoint now) {
  if (now - rename->time > client::kMaxOwnKernelChangeDelay) return;
  std::erase_if(rename->caller_grants, [&](const auto& grant) {
    if (grant.first == reader) return false;
    revoke_lease(grant.first, grant.second, kNoOperation, now, rename);
    return true;
  });
}

void LeaseTable::invalidate_key(const LeaseKey& key, SessionId caller, uint64_t index,
                                uint32_t operation, TimePoint now, const RenamePointer& rename) {
  get_bucket(key).changed_index = index;
  if (key.name.empty()) notify_watchers(key.inode, caller, now);
  if (const auto unsettled = unsettled_keys_.find(key);
      unsettled != unsettled_keys_.end() && unsettled->second.operation == kNoOperation) {
    unsettled->second.operation = operation;
  }
  revoke_from_others(key, caller, operation, now, rename);
}

void LeaseTable::revoke_entry(const LeaseKey& key, SessionId caller, uint32_t operation,
                              TimePoint now) {
  for (const LeaseKey& leased : {key, client::make_listing_key(key.inode)})
    revoke_from_others(leased, caller, operation, now, nullptr);
}

void LeaseTable::announce_intent(InodeId inode, SessionId caller, TimePoint now) {
  const LeaseKey key{inode};
  absl::btree_set<SessionId> sessions;
  for (const Grants& grants : grants_) {
    if (const auto grant = grants.find(key); grant != grants.end())
      sessions.insert(grant->second.begin(), grant->second.end());
  }
  // These may not have received their revocation yet.
  if (unsettled_keys_.contains(key)) {
    for (const auto& [session, holder] : holders_) {
      if (std::ranges::count(holder.revocations, key, &Revocation::key) > 0)
        sessions.insert(session);
    }
  }
  sessions.erase(caller);
  for (const SessionId session : sessions)
    revoke_lease(session, client::make_intent_key(inode), kNoOperation, now);
}

void LeaseTable::revoke_from_others(const LeaseKey& key, SessionId caller, uint32_t operation,
                                    TimePoint now, const RenamePointer& rename) {
  for (size_t generation = 0; generation < grants_.size(); ++generation) {
    const auto grant = grants_[generation].find(key);
    if (grant == grants_[generation].end()) continue;
    // The caller stays a holder: it serves the old value until its reply arrives, so another
    // client's change must still revoke it.
    absl::InlinedVector<SessionId, 1> remaining;
    for (const SessionId session : grant->second) {
      session == caller ? remaining.push_back(session)
                        : revoke_lease(session, key, operation, now, rename);
    }
    grant_counts_[generation] -= grant->second.size() - remaining.size();
    grant->second = std::move(remaining);
    if (grant->second.empty()) grants_[generation].erase(grant);
  }
}

void LeaseTable::revoke_lease(SessionId session, const LeaseKey& key, uint32_t operation,
                              TimePoint now, const RenamePointer& rename) {
  const auto entry = holders_.find(session);
  if (entry == holders_.end()) return;
  Holder& holder = entry->second;
  const uint64_t sequence =
      key == make_earlier_terms_key() ? kEarlierTermsSequence : ++last_sequence_;
  record_unleased_reader(session, key);
  std::vector<LeaseKey> linked_keys = rename ? rename->keys : std::vector<LeaseKey>();
  if (rename) {
    for (const LeaseKey& entry : rename->keys)
      linked_keys.push_back(client::make_all_entries_key(entry.inode));
  } else if (operation != kNoOperation && !key.name.empty()) {
    linked_keys.push_back(client::make_all_entries_key(key.inode));
  }
  for (const LeaseKey& linked : linked_keys) unsettled_keys_[linked].sequences.insert(sequence);
  holder.revocations.push_back({key, holder.expiry, sequence, std::move(linked_keys)});
  UnsettledKey& unsettled = unsettled_keys_[key];
  unsettled.sequences.insert(sequence);
  if (operation != kNoOperation) {
    unsettled.operation = operation;
    get_bucket(key).contended_until = now + kContentionPeriod;
  }
  if (holder.expiry <= now) {
    while (holder.settled_count < holder.revocations.size()) settle_next_revocation(holder);
  }
  wake_holder(holder);
}

void LeaseTable::wait_for_revocations(std::span<const LeaseKey> keys, Task task) {
  if (unsettled_keys_.empty()) return schedule_(std::move(task));
  const auto barrier = std::make_shared<Barrier>(0, std::move(task));
  const auto add_key = [&](const LeaseKey& key) {
    const auto unsettled = unsettled_keys_.find(key);
    if (unsettled == unsettled_keys_.end()) return;
    ++barrier->unsettled_key_count;
    unsettled->second.barriers.emplace_back(last_sequence_, barrier);
  };
  add_key(make_earlier_terms_key());
  for (const LeaseKey& key : keys) {
    add_key(key);
    if (!key.name.empty()) add_key(client::make_listing_key(key.inode));
  }
  if (barrier->unsettled_key_count == 0) schedule_(std::move(barrier->task));
}

bool LeaseTable::is_settled(const LeaseKey& key) const {
  return !unsettled_keys_.contains(key) && !has_earlier_leases() && late_sessions_.empty();
}

bool LeaseTable::has_earlier_leases() const {
  return unsettled_keys_.contains(make_earlier_terms_key());
}

void LeaseTable::wait_for_other_holders(InodeId inode, SessionId caller, TimePoint now, Task task) {
  const LeaseKey key{inode};
  for (const SessionId session : late_sessions_) {
    if (session != caller) revoke_lease(session, key, kNoOperation, now);
  }
  const auto unsettled = unsettled_keys_.find(key);
  if (unsettled == unsettled_keys_.end()) return schedule_(std::move(task));
  auto sequences = unsettled->second.sequences;
  if (const auto holder = holders_.find(caller); holder != holders_.end()) {
    for (const Revocation& own : holder->second.revocations) sequences.erase(own.sequence);
  }
  if (sequences.empty()) return schedule_(std::move(task));
  unsettled->second.selective_barriers.push_back(
      std::make_shared<SelectiveBarrier>(std::move(sequences), std::move(task)));
}

std::vector<LeaseKey> LeaseTable::list_unsettled_keys(uint32_t operation) const {
  std::vector<LeaseKey> keys;
  for (const auto& [key, unsettled] : unsettled_keys_) {
    if (unsettled.operation == operation) keys.push_back(key);
  }
  return keys;
}

void LeaseTable::settle_key(const LeaseKey& key, uint64_t sequence) {
  const auto unsettled = unsettled_keys_.find(key);
  auto& sequences = unsettled->second.sequences;
  auto& barriers = unsettled->second.barriers;
  sequences.erase(sequences.find(sequence));
  const uint64_t first_sequence = sequences.empty() ? UINT64_MAX : *sequences.begin();
  auto entry = barriers.begin();
  for (; entry != barriers.end() && entry->first < first_sequence; ++entry) {
    Barrier& barrier = *entry->second;
    if (--barrier.unsettled_key_count == 0) schedule_(std::move(barrier.task));
  }
  barriers.erase(barriers.begin(), entry);
  std::erase_if(unsettled->second.selective_barriers, [&](const auto& barrier) {
    barrier->sequences.erase(sequence);
    if (barrier->sequences.empty()) schedule_(std::move(barrier->task));
    return barrier->sequences.empty();
  });
  if (sequences.empty()) unsettled_keys_.erase(unsettled);
}

void LeaseTable::settle_revocation(Revocation& revocation) {
  if (std::exchange(revocation.is_settled, true)) return;
  settle_key(revocation.key, revocation.sequence);
  for (const LeaseKey& linked : revocation.linked_keys) settle_key(linked, revocation.sequence);
}

void LeaseTable::settle_next_revocation(Holder& holder) {
  settle_revocation(holder.revocations[holder.settled_count++]);
}

void LeaseTable::settle_completed_ranges(Holder& holder, const pb::SessionHeartbeat& heartbeat) {
  const uint64_t end_number = holder.first_number + holder.revocations.size();
  uint64_t number = holder.first_number + holder.settled_count;
  for (const pb::RevocationRange& range : heartbeat.completed_ranges()) {
    number = std::max(number, range.first());
    for (; number <= range.last() && number < end_number; ++number) {
      Revocation& revocation = holder.revocations[number - holder.first_number];
      if (revocation.key != make_earlier_terms_key()) settle_revocation(revocation);
    }
  }
}

void LeaseTable::settle_expired_revocations(Holder& holder, TimePoint now) {
  const bool awaits_confirmation = holder.confirms_inode_revocations && now < holder.expiry;
  for (size_t index = holder.settled_count;
       index < holder.revocations.size() && holder.revocations[index].deadline <= now; ++index) {
    Revocation& revocation = holder.revocations[index];
    const bool is_record = revocation.key.inode != 0 && revocation.key.name.empty();
    if (!is_record || !awaits_confirmation) settle_revocation(revocation);
    if (revocation.is_settled && index == holder.settled_count) ++holder.settled_count;
  }
}

void LeaseTable::settle_earlier_leases(Holder& holder) {
  if (std::exchange(holder.may_hold_earlier_leases, false)) {
    settle_key(make_earlier_terms_key(), kEarlierTermsSequence);
  }
}

void LeaseTable::wake_holder(Holder& holder) {
  if (holder.wake) schedule_(std::exchange(holder.wake, nullptr));
}

void LeaseTable::record_heartbeat(const pb::SessionHeartbeat& heartbeat, bool can_renew,
                                  TimePoint now, Task wake) {
  const auto entry = holders_.find(heartbeat.session());
  if (entry == holders_.end()) return schedule_(std::move(wake));
  Holder& holder = entry->second;
  holder.confirms_inode_revocations = heartbeat.confirms_inode_revocations();
  if (heartbeat.has_dropped_earlier_terms()) {
    settle_earlier_leases(holder);
    late_sessions_.erase(heartbeat.session());
  }
  while (!holder.revocations.empty() && holder.first_number <= heartbeat.completed_revocation()) {
    if (holder.settled_count == 0) settle_next_revocation(holder);
    holder.revocations.pop_front();
    --holder.settled_count;
    ++holder.first_number;
  }
  settle_completed_ranges(holder, heartbeat);
  if (can_renew) holder.expiry = std::max(holder.expiry, now + kLeaderLeaseDuration);

  wake_holder(holder);  // Ends the heartbeat that this one replaces.
  holder.wake = std::move(wake);
  const uint64_t last_number = holder.first_number + holder.revocations.size() - 1;
  if ((!holder.revocations.empty() && last_number > heartbeat.received_revocation()) ||
      holder.signals != 0 ||
      std::ranges::any_of(holder.layout_changes, &client::LayoutChange::policy) ||
      (can_renew && heartbeat.is_lapsed())) {
    wake_holder(holder);
  }
}

void LeaseTable::fill_update(const pb::SessionHeartbeat& heartbeat, pb::SessionUpdate& update) {
  const auto entry = holders_.find(heartbeat.session());
  if (entry == holders_.end()) {
    update.set_is_renewed(false);
    return update.set_is_expired(true);
  }
  Holder& holder = entry->second;
  update.set_signals(std::exchange(holder.signals, 0));
  for (const client::LayoutChange& change : std::exchange(holder.layout_changes, {})) {
    pb::LayoutHint& hint = *update.add_layout_hints();
    hint.set_inode(change.inode);
    hint.set_policy(change.policy);
    hint.set_begin(change.begin);
    hint.set_end(change.end);
  }
  update.set_first_revocation(std::max(holder.first_number, heartbeat.received_revocation() + 1));
  for (uint64_t index = update.first_revocation() - holder.first_number;
       index < holder.revocations.size(); ++index) {
    if (update.revoked_size() == kMaxRevocationsPerUpdate) return update.set_is_renewed(false);
    const LeaseKey& key = holder.revocations[index].key;
    client::append_lease_key(key, *update.mutable_revoked());
    update.mutable_revoked()->rbegin()->set_origin_session(key.origin_session);
  }
}

void LeaseTable::signal_session(SessionId session, op::Signal signal) {
  const auto holder = holders_.find(session);
  if (holder == holders_.end()) return;
  holder->second.signals |= 1U << static_cast<int>(signal);
  wake_holder(holder->second);
}

void LeaseTable::announce_change(const client::LayoutChange& change) {
  for (const Grants& grants : grants_) {
    const auto grant = grants.find({change.inode});
    if (grant == grants.end()) continue;
    for (const SessionId session : grant->second) {
      const auto holder = holders_.find(session);
      if (holder == holders_.end() ||
          holder->second.layout_changes.size() >= kMaxLayoutChangesPerUpdate)
        continue;
      holder->second.layout_changes.push_back(change);
      // The old policy is refused at once, whereas old copies stay for seconds.
      if (change.policy != 0) wake_holder(holder->second);
    }
  }
}

void LeaseTable::rotate_generations(TimePoint now) {
  rotation_time_ = now + kGenerationPeriod;
  // The task frees the old generation outside the caller's lock.
  schedule_([expired = std::exchange(grants_[1], std::exchange(grants_[0], {}))] {});
  grant_counts_ = {0, grant_counts_[0]};
  retained_grant_count_ = 0;
  absl::erase_if(directory_expiries_, [&](const auto& entry) { return entry.second <= now; });
}

bool LeaseTable::retain_directory_grant(const Grants::value_type& grant, TimePoint now) {
  const auto& [key, sessions] = grant;
  const auto expiry = directory_expiries_.find(key);
  if (expiry == directory_expiries_.end() || expiry->second <= now ||
      retained_grant_count_ + sessions.size() > kMaxRetainedCount) {
    return false;
  }
  // By erase_old_grant, no session is in both generations.
  auto& new_sessions = grants_[0][key];
  new_sessions.insert(new_sessions.end(), sessions.begin(), sessions.end());
  grant_counts_[0] += sessions.size();
  retained_grant_count_ += sessions.size();
  return true;
}

void LeaseTable::evict_old_grants(TimePoint now) {
  if (now < next_eviction_time_) return;
  next_eviction_time_ = now + kEvictionInterval;
  if (grants_[1].empty()) rotate_generations(now);
  const size_t target_count =
      grant_counts_[1] - std::min(grant_counts_[1], kMaxEvictionsPerInterval);
  for (auto grant = grants_[1].begin(); grant_counts_[1] > target_count;
       grants_[1].erase(grant++)) {
    grant_counts_[1] -= grant->second.size();
    if (retain_directory_grant(*grant, now)) continue;
    for (const SessionId session : grant->second)
      revoke_lease(session, grant->first, kNoOperation, now);
  }
}

void LeaseTable::tick(TimePoint now) {
  if (now >= rotation_time_) {
    rotate_generations(now);
    unleased_readers_.start_generation();
  }
  if (now >= rename_rotation_time_) {
    rename_rotation_time_ = now + client::kMaxOwnKernelChangeDelay;
    recent_renames_.start_generation();
    directory_renames_.start_generation();
  }
  if (now >= early_changes_expiry_) early_changes_.clear();
  std::erase_if(watches_, [&](const auto& entry) { return entry.second.expiry <= now; });
  if (grant_counts_[0] + grant_counts_[1] > kEvictionThreshold) evict_old_grants(now);
  absl::erase_if(late_sessions_,
                 [&](SessionId session) { return holders_.at(session).expiry <= now; });
  if (unsettled_keys_.empty()) return;
  for (auto& [session, holder] : holders_) {
    if (holder.may_hold_earlier_leases && now >= earlier_leases_expiry_) {
      if (holder.confirms_inode_revocations) late_sessions_.insert(session);
      settle_earlier_leases(holder);
    }
    settle_expired_revocations(holder, now);
  }
}

}  // namespace exnode::meta
