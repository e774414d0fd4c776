#include "raft/core/replica_log.h"

#include "common/error.h"

namespace exnode::raft {
namespace {

constexpr size_t kEntryOverheadBytes = 64;
constexpr int kMaxTermEndCount = 16;

}  // namespace

ReplicaLog::ReplicaLog(Context& context, GroupId group, const StoredReplica& stored)
    : context_(context),
      group_(group),
      base_index_(stored.state.base().index()),
      base_term_(stored.state.base().term()),
      base_term_ends_(stored.state.base().term_ends()),
      configurations_(stored.configurations),
      term_nonces_(stored.term_nonces) {
  term_nonces_[base_index_] = stored.state.base().term_nonce();
  configurations_[base_index_] = stored.state.base().configuration();
  for (const StoredEntry& entry : stored.entries) {
    push_entry(entry.term, entry.command_size, entry.position);
  }
  evicted_index_ = durable_index_ = get_last_index();
  next_write_ = durable_index_ + 1;
}

Term ReplicaLog::get_term(Index index) const {
  CHECK(index >= base_index_ && index <= get_last_index());
  return index == base_index_ ? base_term_ : get_entry(index).term;
}

uint64_t ReplicaLog::get_term_nonce(Index index) const {
  const Term term = get_term(index);
  const auto& [first_index, nonce] = *std::prev(term_nonces_.upper_bound(index));
  return get_term(first_index) == term ? nonce : 0;
}

bool ReplicaLog::contains(Index index, Term term, uint64_t term_nonce) const {
  if (index < base_index_ || index > get_last_index() || get_term(index) != term) return false;
  const uint64_t own_nonce = get_term_nonce(index);
  return term_nonce == own_nonce || term_nonce == 0 || own_nonce == 0;
}

Index ReplicaLog::find_possible_match(Index limit, Term term) const {
  if (base_term_ > term) {
    Index index = base_index_ - 1;
    for (const pb::RaftEntryId& end : base_term_ends_) {
      if (end.term() <= term) return std::min(limit, end.index());
      index = end.index() - 1;
    }
    return std::min(limit, index);
  }
  auto end = std::ranges::upper_bound(entries_, term, {}, &Entry::term);
  return std::min<Index>(limit, base_index_ + (end - entries_.begin()));
}

uint64_t ReplicaLog::get_end_bytes(Index index) const {
  return index <= base_index_ ? base_bytes_ : get_entry(index).end_bytes;
}

size_t ReplicaLog::count_bytes(Index after, Index last) const {
  return last <= after ? 0 : get_end_bytes(last) - get_end_bytes(after);
}

bool ReplicaLog::has_commands(Index first) const {
  const Index last = get_last_index();
  return first <= last && count_bytes(first - 1, last) > (last - first + 1) * kEntryOverheadBytes;
}

Index ReplicaLog::find_batch_end(Index first, Index limit) const {
  if (!is_cached(first)) {
    limit = std::min(limit, find_last_before_file(get_entry(first).position.file + 1));
  }
  const uint64_t end_bytes = get_end_bytes(first - 1) + context_.options.max_append_bytes;
  if (get_end_bytes(limit) <= end_bytes) return limit;
  auto end = std::ranges::upper_bound(entries_, end_bytes, {}, &Entry::end_bytes);
  return std::max<Index>(first, base_index_ + (end - entries_.begin()));
}

Buffer ReplicaLog::read_command(Index index) const {
  const Entry& entry = get_entry(index);
  if (is_cached(index)) return commands_[index - evicted_index_ - 1];
  const std::shared_ptr<const pb::RaftLogBatch> batch = context_.load_batch(entry.position);
  auto update = std::ranges::find_if(batch->updates(), [&](const pb::RaftReplicaUpdate& update) {
    return update.group() == group_ && !update.is_removed();
  });
  CHECK(update != batch->updates().end());
  const pb::RaftEntry& stored = update->entries().at(index - update->first_index());
  CHECK(stored.term() == entry.term);
  return stored.command().empty() ? Buffer() : Buffer::copy_from(stored.command());
}

void ReplicaLog::copy_entries(Index first, Index last,
                              google::protobuf::RepeatedPtrField<pb::RaftEntry>& output) const {
  for (Index index = first; index <= last; ++index) {
    pb::RaftEntry& entry = *output.Add();
    entry.set_term(get_entry(index).term);
    if (const Buffer command = read_command(index); !command.empty()) {
      entry.set_command(command.data(), command.size());
    } else if (auto found = configurations_.find(index); found != configurations_.end()) {
      *entry.mutable_configuration() = found->second;
    } else if (term_nonces_.contains(index)) {
      entry.set_term_nonce(term_nonces_.at(index));
    }
  }
}

const Configuration& ReplicaLog::get_configuration_at(Index index) const {
  CHECK(index >= base_index_);
  return std::prev(configurations_.upper_bound(index))->second;
}

pb::RaftSnapshot ReplicaLog::describe_prefix(Index index) const {
  pb::RaftSnapshot snapshot;
  snapshot.set_index(index);
  snapshot.set_term(get_term(index));
  snapshot.set_term_nonce(get_term_nonce(index));
  *snapshot.mutable_configuration() = get_configuration_at(index);
  *snapshot.mutable_term_ends() = list_term_ends(index);
  return snapshot;
}

ReplicaLog::TermEnds ReplicaLog::list_term_ends(Index index) const {
  TermEnds ends;
  while (get_term(index) > base_term_ && ends.size() < kMaxTermEndCount) {
    index = find_possible_match(index, get_term(index) - 1);
    if (index == 0) break;
    pb::RaftEntryId& end = *ends.Add();
    end.set_term(get_term(index));
    end.set_index(index);
  }
  for (const pb::RaftEntryId& end : base_term_ends_) {
    if (ends.size() < kMaxTermEndCount) *ends.Add() = end;
  }
  return ends;
}

void ReplicaLog::push_entry(Term term, size_t command_size, LogPosition position) {
  const uint64_t end_bytes = get_end_bytes(get_last_index()) + command_size + kEntryOverheadBytes;
  entries_.push_back({term, end_bytes, position});
}

void ReplicaLog::append_command(Term term, Buffer command) {
  push_entry(term, command.size(), {});
  commands_.push_back(std::move(command));
}

void ReplicaLog::append_no_op(Term term, uint64_t term_nonce) {
  append_command(term, {});
  term_nonces_[get_last_index()] = term_nonce;
}

void ReplicaLog::append_configuration(Term term, const Configuration& configuration) {
  append_command(term, {});
  configurations_[get_last_index()] = configuration;
}

void ReplicaLog::append_entry(const pb::RaftEntry& entry) {
  if (entry.has_configuration()) {
    append_configuration(entry.term(), entry.configuration());
  } else if (entry.term_nonce() != 0) {
    append_no_op(entry.term(), entry.term_nonce());
  } else {
    append_command(entry.term(),
                   entry.command().empty() ? Buffer() : Buffer::copy_from(entry.command()));
  }
}

void ReplicaLog::truncate_suffix(Index first) {
  CHECK(first > base_index_);
  entries_.erase(entries_.begin() + (first - base_index_ - 1), entries_.end());
  configurations_.erase(configurations_.lower_bound(first), configurations_.end());
  term_nonces_.erase(term_nonces_.lower_bound(first), term_nonces_.end());
  next_write_ = std::min(next_write_, first);
  for (Index* index : {&evicted_index_, &durable_index_, &writing_last_}) {
    *index = std::min(*index, first - 1);
  }
  commands_.resize(get_last_index() - evicted_index_);
}

void ReplicaLog::truncate_prefix(Index index) {
  CHECK(index > base_index_ && index <= durable_index_);
  base_term_ends_ = list_term_ends(index);
  Configuration configuration = get_configuration_at(index);
  configurations_.erase(configurations_.begin(), configurations_.upper_bound(index));
  configurations_[index] = std::move(configuration);
  term_nonces_.try_emplace(index, get_term_nonce(index));
  term_nonces_.erase(term_nonces_.begin(), term_nonces_.find(index));
  base_term_ = get_term(index);
  base_bytes_ = get_end_bytes(index);
  entries_.erase(entries_.begin(), entries_.begin() + (index - base_index_));
  base_index_ = index;
  evict_through(index);
  next_write_ = std::max(next_write_, index + 1);
}

void ReplicaLog::reset(const pb::RaftSnapshot& snapshot) {
  entries_.clear();
  commands_.clear();
  configurations_ = {{snapshot.index(), snapshot.configuration()}};
  term_nonces_ = {{snapshot.index(), snapshot.term_nonce()}};
  base_term_ = snapshot.term();
  base_term_ends_ = snapshot.term_ends();
  // The pending snapshot and the store are both durable, so recovery repeats this reset.
  base_index_ = evicted_index_ = durable_index_ = snapshot.index();
  next_write_ = base_index_ + 1;
  writing_last_ = 0;
  discards_entries_ = true;
}

void ReplicaLog::evict_through(Index index) {
  for (; evicted_index_ < index; ++evicted_index_) commands_.pop_front();
}

void ReplicaLog::evict_commands(size_t limit_bytes, Index applied_index) {
  while (evicted_index_ < durable_index_ &&
         count_bytes(evicted_index_, get_last_index()) > limit_bytes) {
    evict_through(evicted_index_ + 1);
  }
  if (context_.now < aging_time_ + context_.options.entry_cache_age) return;
  aging_time_ = context_.now;
  evict_through(
      std::min({std::exchange(aging_index_, get_last_index()), applied_index, durable_index_}));
}

void ReplicaLog::start_write(pb::RaftReplicaUpdate& update) {
  update.set_discards_entries(std::exchange(discards_entries_, false));
  writing_first_ = std::exchange(next_write_, get_last_index() + 1);
  writing_last_ = get_last_index();
  update.set_first_index(writing_first_);
  copy_entries(writing_first_, writing_last_, *update.mutable_entries());
}

void ReplicaLog::finish_write(LogPosition position) {
  for (Index index = std::max(writing_first_, base_index_ + 1); index <= writing_last_; ++index) {
    get_entry(index).position = position;
  }
  durable_index_ = std::max(durable_index_, std::exchange(writing_last_, 0));
}

Index ReplicaLog::find_last_before_file(uint64_t file) const {
  auto end =
      std::partition_point(entries_.begin(), entries_.begin() + (durable_index_ - base_index_),
                           [&](const Entry& entry) { return entry.position.file < file; });
  return base_index_ + (end - entries_.begin());
}

uint64_t ReplicaLog::get_first_file() const {
  return durable_index_ > base_index_ ? entries_.front().position.file : UINT64_MAX;
}

}  // namespace exnode::raft
