#include "meta/leader/intent_table.h"

#include "protocol/reserved_lease_keys.h"

namespace exnode::meta {

void IntentTable::add_intent(uint64_t id, SessionId session, std::vector<LeaseKey> entries) {
  for (const LeaseKey& entry : entries) ids_by_entry_.emplace(entry.inode, entry.name, id);
  intents_[id] = {session, std::move(entries)};
}

void IntentTable::activate_intent(uint64_t id, TimePoint expiry) {
  if (const auto intent = intents_.find(id); intent != intents_.end())
    intent->second.expiry = expiry;
}

bool IntentTable::is_active(uint64_t id) const {
  const auto intent = intents_.find(id);
  return intent != intents_.end() && intent->second.expiry > TimePoint::min();
}

void IntentTable::expire_intent(uint64_t id) {
  const auto position = intents_.find(id);
  if (position == intents_.end()) return;
  Intent& intent = position->second;
  intent.expiry = TimePoint::min();
  if (intent.proposal_count > 0) return;
  for (const LeaseKey& entry : intent.entries)
    ids_by_entry_.erase(std::tuple(entry.inode, entry.name, id));
  for (const auto& read : intent.reads) {
    if (--read->intent_count == 0) schedule_(std::move(read->task));
  }
  intents_.erase(position);
}

bool IntentTable::start_proposal(uint64_t id) {
  const auto intent = intents_.find(id);
  if (intent == intents_.end() || intent->second.expiry == TimePoint::min()) return false;
  ++intent->second.proposal_count;
  return true;
}

void IntentTable::finish_proposal(uint64_t id) {
  const auto intent = intents_.find(id);
  if (intent == intents_.end()) return;
  --intent->second.proposal_count;
  if (intent->second.expiry == TimePoint::min()) expire_intent(id);
}

std::vector<uint64_t> IntentTable::list_conflicts(const LeaseKey& key, SessionId session) const {
  const bool is_directory_key =
      key == client::make_listing_key(key.inode) || key == client::make_all_entries_key(key.inode);
  std::vector<uint64_t> ids;
  for (auto position = ids_by_entry_.lower_bound({key.inode, is_directory_key ? "" : key.name, 0});
       position != ids_by_entry_.end(); ++position) {
    const auto& [directory, name, id] = *position;
    if (directory != key.inode || (!is_directory_key && name != key.name)) break;
    if (name.empty() == key.name.empty() && intents_.at(id).session != session) ids.push_back(id);
  }
  return ids;
}

bool IntentTable::has_conflict(const LeaseKey& key, SessionId session) const {
  return !is_empty() && !list_conflicts(key, session).empty();
}

void IntentTable::wait_for_intents(const LeaseKey& key, SessionId session, Task task) {
  std::vector<uint64_t> ids = list_conflicts(key, session);
  std::erase_if(ids, [&](uint64_t id) { return !intents_.at(id).expiry; });
  if (ids.empty()) return schedule_(std::move(task));
  const auto read = std::make_shared<DeferredRead>(ids.size(), std::move(task));
  for (const uint64_t id : ids) intents_.at(id).reads.push_back(read);
}

void IntentTable::tick(TimePoint now) {
  for (auto position = intents_.begin(); position != intents_.end();) {
    const auto& [id, intent] = *position++;
    if (intent.expiry && *intent.expiry <= now) expire_intent(id);
  }
}

}  // namespace exnode::meta
