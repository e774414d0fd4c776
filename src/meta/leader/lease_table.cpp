#include "meta/leader/lease_table.h"

#include <algorithm>

#include "protocol/lease_key_conversion.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::meta {
namespace {

constexpr size_t kBucketCount = 16384;
constexpr size_t kMaxRevocationsPerUpdate = 4096;
/// Above this share of the capacity, grants of the old generation are revoked to make room.
constexpr size_t kEvictionThresholdPercent = 75;
/// Each session between the next two counts adds this to the capacity. A key that many sessions
/// hold is in both generations.
constexpr size_t kCapacityPerSession = 256;
constexpr size_t kMinCountedSessionCount = 32;
constexpr size_t kMaxCountedSessionCount = 2080;
/// Well below kMaxRevocationsPerUpdate, beyond which a holder gets no renewal.
constexpr size_t kMaxEvictionsPerInterval = 1024;
/// Bounds the directory entries, and their grants, that evictions spare.
constexpr size_t kMaxRetainedCount = LeaseTable::kMaxGrantCount / 8;
/// Below the node's tick of 50 ms, so that a slightly early tick is not skipped.
constexpr Duration kEvictionInterval = 40ms;
/// A pause ends with a tick, which would multiply a shorter one.
constexpr Duration kMinRoundPause = 10ms;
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

LeaseTable::LeaseTable(TimePoint now, std::function<void(Task)> schedule, size_t min_round_size)
    : schedule_(std::move(schedule)),
      min_round_size_(min_round_size),
      earlier_leases_expiry_(now + kLeaderLeaseDuration),
      late_report_deadline_(now + 2 * kLeaderLeaseDuration),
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
  revoking_keys_[make_earlier_terms_key()].sequences.emplace(kEarlierTermsSequence, session);
}

void LeaseTable::remove_session(SessionId session) {
  auto entry = holders_.extract(session);
  if (!entry) return;
  slots_.release_slot(session);
  watches_.erase(session);
  late_sessions_.erase(session);
  Holder& holder = entry.mapped();
  while (holder.complete_count < holder.revocations.size()) complete_next_revocation(holder);
  end_earlier_leases(holder);
  wake_holder(holder);
}

size_t LeaseTable::get_capacity() const {
  const size_t count =
      std::clamp(holders_.size(), kMinCountedSessionCount, kMaxCountedSessionCount);
  return kMaxGrantCount + (count - kMinCountedSessionCount) * kCapacityPerSession;
}

LeaseTable::Bucket& LeaseTable::get_bucket(const LeaseKey& key) {
  return buckets_[key.get_stable_hash() % kBucketCount];
}

bool LeaseTable::grant_lease(SessionId session, const LeaseKey& key, uint64_t index, TimePoint now,
                             bool is_required) {
  if (const auto watch = client::parse_watch_key(key)) return grant_watch(session, *watch, now);
  const Bucket& bucket = get_bucket(key);
  const auto holder = holders_.find(session);
  const bool is_contended = now < bucket.contended_until || revoking_keys_.contains(key) ||
                            (key == client::make_listing_key(key.inode) &&
                             revoking_keys_.contains(client::make_all_entries_key(key.inode)));
  if (holder == holders_.end() || bucket.changed_index > index || (is_contended && !is_required) ||
      holder->second.revocations.size() >= kMaxRevocationsPerUpdate ||
      grant_counts_[0] + grant_counts_[1] >= (is_required ? 2 : 1) * get_capacity()) {
    record_unleased_reader(session, key);
    return false;
  }
  if (key.names_directory &&
      (directory_expiries_.size() < kMaxRetainedCount || directory_expiries_.contains(key))) {
    directory_expiries_[key] = now + kGenerationPeriod;
  }
  if (const HolderSlot slot = slots_.acquire_slot(session); add_grant(key, slot))
    erase_old_grant(key, slot);
  return true;
}

bool LeaseTable::add_grant(const LeaseKey& key, HolderSlot slot) {
  HolderSet& holders = grants_[0][key];
  grant_counts_[0] -= holders.get_cost();
  const bool is_new = holders.insert(slot);
  grant_counts_[0] += holders.get_cost();
  return is_new;
}

void LeaseTable::visit_holders(const LeaseKey& key,
                               absl::FunctionRef<void(SessionId)> visitor) const {
  for (const Grants& grants : grants_) {
    if (const auto grant = grants.find(key); grant != grants.end())
      grant->second.visit_slots([&](HolderSlot slot) { visitor(slots_.get_session(slot)); });
  }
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
  return has_other_holder({inode}, session);
}

bool LeaseTable::may_be_observed(const LeaseKey& key, SessionId session,
                                 const pb::ObservationMark& mark) const {
  const auto is_observed = [&](const LeaseKey& other) {
    return !is_revocation_complete(other) || has_other_holder(other, session) ||
           observations_.has_foreign_observation(other, session, mark);
  };
  return is_observed(key) ||
         (!key.name.empty() && (is_observed(client::make_listing_key(key.inode)) ||
                                is_observed(client::make_all_entries_key(key.inode))));
}

bool LeaseTable::has_other_holder(const LeaseKey& key, SessionId session) const {
  return std::ranges::any_of(grants_, [&](const Grants& grants) {
    const auto grant = grants.find(key);
    if (grant == grants.end()) return false;
    const auto slot = slots_.find_slot(session);
    return !slot || !grant->second.contains(*slot) || grant->second.get_count() > 1;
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
  // This key completes in order, so the replies that wait for this session also wait for those.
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
    const auto slot = slots_.find_slot(session);
    const bool holds_lease = slot && std::ranges::any_of(grants_, [&](const Grants& grants) {
                               const auto grant = grants.find(key);
                               return grant != grants.end() && grant->second.contains(*slot);
                             });
    if (!holds_lease) revoke_in_round(session, key, kNoOperation, now);
  }
}

void LeaseTable::erase_old_grant(const LeaseKey& key, HolderSlot slot) {
  const auto grant = grants_[1].find(key);
  if (grant == grants_[1].end()) return;
  grant_counts_[1] -= grant->second.get_cost();
  grant->second.erase(slot);
  grant_counts_[1] += grant->second.get_cost();
  if (grant->second.is_empty()) grants_[1].erase(grant);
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
    for (const LeaseKey& leased : {key, client::make_listing_key(key.inode)}) {
      visit_holders(leased, [&](SessionId session) {
        // Only the coordinator of a transaction knows its caller's session.
        if (caller == 0 || session == caller)
          rename->caller_grants.emplace_back(session, LeaseKey{key.inode, key.name});
      });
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
  const uint64_t previous_sequence = last_sequence_;
  if (key.name.empty()) notify_watchers(key.inode, caller, now);
  if (const auto pending = revoking_keys_.find(key);
      pending != revoking_keys_.end() && pending->second.operation == kNoOperation) {
    pending->second.operation = operation;
  }
  revoke_from_others(key, caller, operation, now, rename);
  if (key.name.empty()) start_round(key.inode, previous_sequence, now);
}

void LeaseTable::revoke_entry(const LeaseKey& key, SessionId caller, uint32_t operation,
                              TimePoint now) {
  for (const LeaseKey& leased : {key, client::make_listing_key(key.inode)})
    revoke_from_others(leased, caller, operation, now, nullptr);
}

void LeaseTable::announce_intent(const LeaseKey& intent_key, SessionId caller, TimePoint now) {
  const LeaseKey key{intent_key.inode};
  absl::btree_set<SessionId> sessions;
  visit_holders(key, [&](SessionId session) { sessions.insert(session); });
  // These may not have received their revocation yet.
  if (revoking_keys_.contains(key)) {
    for (const auto& [session, holder] : holders_) {
      if (std::ranges::count(holder.revocations, key, &Revocation::key) > 0)
        sessions.insert(session);
    }
  }
  if (const auto round = rounds_.find(key.inode); round != rounds_.end()) {
    for (const auto& [session, sequence] : round->second.deferred_sequences)
      sessions.insert(session);
  }
  sessions.erase(caller);
  for (const SessionId session : sessions) revoke_lease(session, intent_key, kNoOperation, now);
}

void LeaseTable::revoke_from_others(const LeaseKey& key, SessionId caller, uint32_t operation,
                                    TimePoint now, const RenamePointer& rename) {
  for (size_t generation = 0; generation < grants_.size(); ++generation) {
    const auto grant = grants_[generation].find(key);
    if (grant == grants_[generation].end()) continue;
    // The caller stays a holder: it serves the old value until its reply arrives, so another
    // client's change must still revoke it.
    HolderSet remaining;
    grant->second.visit_slots([&](HolderSlot slot) {
      if (const SessionId session = slots_.get_session(slot); session == caller) {
        remaining.insert(slot);
      } else {
        revoke_in_round(session, key, operation, now, rename);
      }
    });
    grant_counts_[generation] -= grant->second.get_cost() - remaining.get_cost();
    grant->second = std::move(remaining);
    if (grant->second.is_empty()) grants_[generation].erase(grant);
  }
}

void LeaseTable::revoke_lease(SessionId session, const LeaseKey& key, uint32_t operation,
                              TimePoint now, const RenamePointer& rename) {
  const auto entry = holders_.find(session);
  if (entry == holders_.end()) return observations_.record_observation(key, session);
  Holder& holder = entry->second;
  const uint64_t sequence =
      key == make_earlier_terms_key() ? kEarlierTermsSequence : ++last_sequence_;
  std::vector<LeaseKey> linked_keys = rename ? rename->keys : std::vector<LeaseKey>();
  if (rename) {
    for (const LeaseKey& entry : rename->keys)
      linked_keys.push_back(client::make_all_entries_key(entry.inode));
  } else if (operation != kNoOperation && !key.name.empty()) {
    linked_keys.push_back(client::make_all_entries_key(key.inode));
  }
  for (const LeaseKey& linked : linked_keys)
    revoking_keys_[linked].sequences.emplace(sequence, session);
  record_revoking_key(session, key, operation, now).sequences.emplace(sequence, session);
  queue_revocation(holder, {key, holder.expiry, sequence, std::move(linked_keys)}, now);
}

LeaseTable::RevokingKey& LeaseTable::record_revoking_key(SessionId session, const LeaseKey& key,
                                                         uint32_t operation, TimePoint now) {
  record_unleased_reader(session, key);
  RevokingKey& pending = revoking_keys_[key];
  if (operation != kNoOperation) {
    pending.operation = operation;
    get_bucket(key).contended_until = now + kContentionPeriod;
  }
  return pending;
}

void LeaseTable::queue_revocation(Holder& holder, Revocation revocation, TimePoint now) {
  holder.revocations.push_back(std::move(revocation));
  if (holder.expiry <= now) {
    while (holder.complete_count < holder.revocations.size()) complete_next_revocation(holder);
  }
  wake_holder(holder);
}

void LeaseTable::revoke_in_round(SessionId session, const LeaseKey& key, uint32_t operation,
                                 TimePoint now, const RenamePointer& rename) {
  const auto round = key.name.empty() && !rename ? rounds_.find(key.inode) : rounds_.end();
  const auto holder = round == rounds_.end() ? holders_.end() : holders_.find(session);
  if (holder == holders_.end() || holder->second.expiry <= now)
    return revoke_lease(session, key, operation, now, rename);
  RevokingKey& pending = record_revoking_key(session, key, operation, now);
  // An earlier deferred revocation reaches the holder after this change too.
  if (round->second.deferred_sequences.try_emplace(session, last_sequence_ + 1).second)
    pending.sequences.emplace(++last_sequence_, session);
}

void LeaseTable::start_round(InodeId inode, uint64_t previous_sequence, TimePoint now) {
  const uint64_t size = last_sequence_ - previous_sequence;
  if (size < min_round_size_) return;
  Round round{previous_sequence, last_sequence_, now, static_cast<int64_t>(size)};
  if (!is_round_complete(inode, round)) rounds_.try_emplace(inode, std::move(round));
}

bool LeaseTable::is_round_complete(InodeId inode, const Round& round) const {
  const auto pending = revoking_keys_.find({inode});
  if (pending == revoking_keys_.end()) return true;
  const auto first = pending->second.sequences.upper_bound(round.previous_sequence);
  return first == pending->second.sequences.end() || first->first > round.last_sequence;
}

void LeaseTable::advance_round(InodeId inode, TimePoint now) {
  const Round round = std::move(rounds_.extract(inode).mapped());
  if (round.deferred_sequences.empty()) return;
  rounds_[inode] = {round.last_sequence, last_sequence_, now, std::ssize(round.deferred_sequences)};
  for (const auto& [session, sequence] : round.deferred_sequences) {
    Revocation revocation{.key = {inode}, .sequence = sequence};
    if (const auto holder = holders_.find(session); holder != holders_.end()) {
      revocation.deadline = holder->second.expiry;
      queue_revocation(holder->second, std::move(revocation), now);
    } else {
      complete_revocation(revocation);
    }
  }
}

void LeaseTable::advance_completed_rounds(TimePoint now) {
  for (const InodeId inode : std::exchange(completed_rounds_, {})) {
    const auto entry = rounds_.find(inode);
    if (entry == rounds_.end() || !is_round_complete(inode, entry->second)) continue;
    Round& round = entry->second;
    const Duration pause = std::min(now - round.start_time, kMaxRoundPause);
    if (round.deferred_sequences.size() < kPausedRoundSizeFactor * min_round_size_ ||
        pause < kMinRoundPause) {
      advance_round(inode, now);
    } else if (!round.pause_end_time) {
      round.pause_end_time = now + pause;
    }
  }
}

void LeaseTable::advance_stalled_rounds(TimePoint now) {
  std::vector<InodeId> stalled_inodes;
  for (auto& [inode, round] : rounds_) {
    if (std::exchange(round.has_progress, false)) round.progress_time = now;
    const Duration timeout = std::min(kRoundStallTimeout + round.size * kRoundStallTimeoutPerHolder,
                                      kLeaderLeaseDuration);
    if (now >= round.pause_end_time.value_or(round.progress_time + timeout))
      stalled_inodes.push_back(inode);
  }
  for (const InodeId inode : stalled_inodes) advance_round(inode, now);
}

void LeaseTable::wait_for_revocations(std::span<const LeaseKey> keys, Task task) {
  if (revoking_keys_.empty()) return schedule_(std::move(task));
  const auto barrier = std::make_shared<Barrier>(0, std::move(task));
  const auto add_key = [&](const LeaseKey& key) {
    const auto pending = revoking_keys_.find(key);
    if (pending == revoking_keys_.end()) return;
    ++barrier->revoking_key_count;
    pending->second.barriers.emplace(last_sequence_, barrier);
  };
  add_key(make_earlier_terms_key());
  for (const LeaseKey& key : keys) {
    add_key(key);
    if (!key.name.empty()) add_key(client::make_listing_key(key.inode));
  }
  if (barrier->revoking_key_count == 0) schedule_(std::move(barrier->task));
}

bool LeaseTable::is_revocation_complete(const LeaseKey& key) const {
  return !revoking_keys_.contains(key) && !has_earlier_leases() && late_sessions_.empty();
}

bool LeaseTable::has_earlier_leases() const {
  return revoking_keys_.contains(make_earlier_terms_key());
}

bool LeaseTable::expects_late_reports(TimePoint now) const {
  return late_sessions_.size() >= min_round_size_ && now < late_report_deadline_;
}

void LeaseTable::wait_for_other_holders(InodeId inode, SessionId caller, TimePoint now, Task task) {
  const LeaseKey key{inode};
  const auto round = rounds_.find(inode);
  const bool has_round = round != rounds_.end();
  if (!has_round || !std::exchange(round->second.defers_late_sessions, true)) {
    const uint64_t previous_sequence = last_sequence_;
    // The next round serves later callers too.
    for (const SessionId session : late_sessions_) {
      if (session != caller || has_round) revoke_in_round(session, key, kNoOperation, now);
    }
    start_round(inode, previous_sequence, now);
  }
  const auto pending = revoking_keys_.find(key);
  if (pending == revoking_keys_.end()) return schedule_(std::move(task));
  pending->second.selective_barriers[++last_sequence_] = {caller, std::move(task)};
  pending->second.selective_barriers_by_caller.emplace(caller, last_sequence_);
  release_selective_barriers(pending->second);
}

void LeaseTable::release_selective_barriers(RevokingKey& pending) {
  auto& barriers = pending.selective_barriers;
  auto& callers = pending.selective_barriers_by_caller;
  auto awaited = pending.sequences.begin();
  const auto try_release = [&](uint64_t sequence) {
    if (awaited != pending.sequences.end() && awaited->first < sequence) return false;
    SelectiveBarrier barrier = std::move(barriers.extract(sequence).mapped());
    callers.erase({barrier.caller, sequence});
    schedule_(std::move(barrier.task));
    return true;
  };
  while (!barriers.empty() && try_release(barriers.begin()->first)) {
  }
  if (barriers.empty()) return;
  // Only the holder of the first pending revocation does not wait for that one.
  const SessionId holder = awaited->second;
  for (auto own = callers.lower_bound({holder, 0}); own != callers.end() && own->first == holder;
       own = callers.lower_bound({holder, 0})) {
    while (awaited != pending.sequences.end() && awaited->second == holder) ++awaited;
    if (!try_release(own->second)) return;
  }
}

std::vector<LeaseKey> LeaseTable::list_revoking_keys(uint32_t operation) const {
  std::vector<LeaseKey> keys;
  for (const auto& [key, pending] : revoking_keys_) {
    if (pending.operation == operation) keys.push_back(key);
  }
  return keys;
}

void LeaseTable::complete_key_revocation(const LeaseKey& key, uint64_t sequence) {
  if (key == make_earlier_terms_key()) observations_.record_unknown_observations();
  const auto pending = revoking_keys_.find(key);
  auto& sequences = pending->second.sequences;
  auto& barriers = pending->second.barriers;
  sequences.erase(sequences.find(sequence));
  const uint64_t first_sequence = sequences.empty() ? UINT64_MAX : sequences.begin()->first;
  auto entry = barriers.begin();
  for (; entry != barriers.end() && entry->first < first_sequence; ++entry) {
    Barrier& barrier = *entry->second;
    if (--barrier.revoking_key_count == 0) schedule_(std::move(barrier.task));
  }
  barriers.erase(barriers.begin(), entry);
  release_selective_barriers(pending->second);
  if (sequences.empty()) revoking_keys_.erase(pending);
  const auto round = key.name.empty() ? rounds_.find(key.inode) : rounds_.end();
  if (round == rounds_.end() || sequence <= round->second.previous_sequence) return;
  round->second.has_progress = true;
  if (is_round_complete(key.inode, round->second)) completed_rounds_.push_back(key.inode);
}

void LeaseTable::complete_revocation(Revocation& revocation) {
  if (std::exchange(revocation.is_complete, true)) return;
  observations_.record_observation(revocation.key, /*observer=*/0);
  complete_key_revocation(revocation.key, revocation.sequence);
  for (const LeaseKey& linked : revocation.linked_keys)
    complete_key_revocation(linked, revocation.sequence);
}

void LeaseTable::complete_next_revocation(Holder& holder) {
  complete_revocation(holder.revocations[holder.complete_count++]);
}

void LeaseTable::complete_acknowledged_ranges(Holder& holder,
                                              const pb::SessionHeartbeat& heartbeat) {
  const uint64_t end_number = holder.first_number + holder.revocations.size();
  uint64_t number = holder.first_number + holder.complete_count;
  for (const pb::RevocationRange& range : heartbeat.completed_ranges()) {
    number = std::max(number, range.first());
    for (; number <= range.last() && number < end_number; ++number) {
      Revocation& revocation = holder.revocations[number - holder.first_number];
      if (revocation.key != make_earlier_terms_key()) complete_revocation(revocation);
    }
  }
}

void LeaseTable::complete_expired_revocations(Holder& holder, TimePoint now) {
  const bool awaits_confirmation = holder.confirms_inode_revocations && now < holder.expiry;
  for (size_t index = holder.complete_count;
       index < holder.revocations.size() && holder.revocations[index].deadline <= now; ++index) {
    Revocation& revocation = holder.revocations[index];
    const bool is_record = revocation.key.inode != 0 && revocation.key.name.empty();
    if (!is_record || !awaits_confirmation) complete_revocation(revocation);
    if (revocation.is_complete && index == holder.complete_count) ++holder.complete_count;
  }
}

void LeaseTable::end_earlier_leases(Holder& holder) {
  if (std::exchange(holder.may_hold_earlier_leases, false)) {
    complete_key_revocation(make_earlier_terms_key(), kEarlierTermsSequence);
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
    end_earlier_leases(holder);
    if (late_sessions_.erase(heartbeat.session()) > 0)
      late_report_deadline_ = now + kLeaderLeaseDuration;
  }
  while (!holder.revocations.empty() && holder.first_number <= heartbeat.completed_revocation()) {
    if (holder.complete_count == 0) complete_next_revocation(holder);
    holder.revocations.pop_front();
    --holder.complete_count;
    ++holder.first_number;
  }
  complete_acknowledged_ranges(holder, heartbeat);
  if (can_renew) renew_leases(heartbeat.session(), now);

  wake_holder(holder);  // Ends the heartbeat that this one replaces.
  holder.wake = std::move(wake);
  const uint64_t last_number = holder.first_number + holder.revocations.size() - 1;
  if ((!holder.revocations.empty() && last_number > heartbeat.received_revocation()) ||
      holder.signals != 0 ||
      std::ranges::any_of(holder.layout_changes, &client::LayoutChange::policy) ||
      (can_renew && heartbeat.is_lapsed())) {
    wake_holder(holder);
  }
  advance_completed_rounds(now);
}

void LeaseTable::renew_leases(SessionId session, TimePoint now) {
  Holder& holder = holders_.at(session);
  holder.expiry = std::max(holder.expiry, now + kLeaderLeaseDuration);
}

void LeaseTable::fill_update(const pb::SessionHeartbeat& heartbeat, pb::SessionUpdate& update) {
  const auto entry = holders_.find(heartbeat.session());
  if (entry == holders_.end()) {
    update.set_is_renewed(false);
    return update.set_is_expired(true);
  }
  Holder& holder = entry->second;
  if (!holder.unlinked_inodes.empty()) {
    update.set_unlinked_inodes(std::exchange(holder.unlinked_inodes, {}));
    holder.signals |= 1U << static_cast<int>(op::Signal::kUnlinkedInodes);
  }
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
  if (signal == op::Signal::kUnlinkedInodes) holder->second.unlinked_inodes.clear();
  holder->second.signals |= 1U << static_cast<int>(signal);
  wake_holder(holder->second);
}

void LeaseTable::send_unlinked_inodes(SessionId session, std::string inodes) {
  if (const auto holder = holders_.find(session); holder != holders_.end())
    holder->second.unlinked_inodes = std::move(inodes);
}

void LeaseTable::announce_change(const client::LayoutChange& change) {
  visit_holders({change.inode}, [&](SessionId session) {
    const auto holder = holders_.find(session);
    if (holder == holders_.end() ||
        holder->second.layout_changes.size() >= kMaxLayoutChangesPerUpdate)
      return;
    holder->second.layout_changes.push_back(change);
    // The old policy is refused at once, whereas old copies stay for seconds.
    if (change.policy != 0) wake_holder(holder->second);
  });
}

void LeaseTable::rotate_generations(TimePoint now) {
  rotation_time_ = now + kGenerationPeriod;
  observations_.record_unknown_observations();
  // The task frees the old generation outside the caller's lock.
  schedule_([expired = std::exchange(grants_[1], std::exchange(grants_[0], {}))] {});
  grant_counts_ = {0, grant_counts_[0]};
  slots_.start_generation();
  retained_grant_count_ = 0;
  absl::erase_if(directory_expiries_, [&](const auto& entry) { return entry.second <= now; });
}

bool LeaseTable::retain_directory_grant(const Grants::value_type& grant, TimePoint now) {
  const auto& [key, holders] = grant;
  const auto expiry = directory_expiries_.find(key);
  if (expiry == directory_expiries_.end() || expiry->second <= now ||
      retained_grant_count_ + holders.get_cost() > kMaxRetainedCount) {
    return false;
  }
  holders.visit_slots([&](HolderSlot slot) {
    // The slots of ended sessions must leave the table with their generation.
    if (has_session(slots_.get_session(slot))) {
      add_grant(key, slot);
    } else {
      observations_.record_observation(key, /*observer=*/0);
    }
  });
  retained_grant_count_ += holders.get_cost();
  return true;
}

void LeaseTable::evict_old_grants(TimePoint now) {
  if (now < next_eviction_time_) return;
  next_eviction_time_ = now + kEvictionInterval;
  if (grants_[1].empty()) rotate_generations(now);
  size_t holder_count = 0;
  for (auto grant = grants_[1].begin();
       grant != grants_[1].end() && holder_count < kMaxEvictionsPerInterval;
       grants_[1].erase(grant++)) {
    holder_count += grant->second.get_count();
    grant_counts_[1] -= grant->second.get_cost();
    if (retain_directory_grant(*grant, now)) continue;
    grant->second.visit_slots([&](HolderSlot slot) {
      revoke_lease(slots_.get_session(slot), grant->first, kNoOperation, now);
    });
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
  if (grant_counts_[0] + grant_counts_[1] > get_capacity() * kEvictionThresholdPercent / 100)
    evict_old_grants(now);
  absl::erase_if(late_sessions_,
                 [&](SessionId session) { return holders_.at(session).expiry <= now; });
  advance_completed_rounds(now);
  advance_stalled_rounds(now);
  if (revoking_keys_.empty()) return;
  for (auto& [session, holder] : holders_) {
    if (holder.may_hold_earlier_leases && now >= earlier_leases_expiry_) {
      if (holder.confirms_inode_revocations) late_sessions_.insert(session);
      end_earlier_leases(holder);
    }
    complete_expired_revocations(holder, now);
  }
}

}  // namespace exnode::meta
