#pragma once

#include <deque>
#include <map>

#include "raft/core/configuration.h"
#include "raft/core/context.h"

namespace exnode::raft {

/// What the log remembers of an entry whose command is on disk only.
struct StoredEntry {
  Term term = 0;
  uint32_t command_size = 0;
  LogPosition position;
};

/// One replica as the node's log describes it.
struct StoredReplica {
  pb::RaftReplicaState state;
  std::deque<StoredEntry> entries;  ///< From state.base().index() + 1.
  std::map<Index, Configuration> configurations;
  std::map<Index, uint64_t> term_nonces;
  Index commit_index = 0;       ///< As of the last write.
  Index unconfirmed_count = 0;  ///< Of the entries up to `commit_index`.

  Index get_last_index() const { return state.base().index() + entries.size(); }
  const Configuration& get_configuration() const {
    return configurations.empty() ? state.base().configuration() : configurations.rbegin()->second;
  }
};

/// One group's entries, the configurations among them, and how much of them is durable. Commands
/// are cached in memory from some index on; older ones are read back through the Context.
class ReplicaLog {
 public:
  ReplicaLog(Context& context, GroupId group, const StoredReplica& stored);

  Index get_base_index() const { return base_index_; }
  Index get_last_index() const { return base_index_ + entries_.size(); }
  Index get_durable_index() const { return durable_index_; }
  /// Returns the last index that a started or finished write covers.
  Index get_submitted_index() const { return std::max(durable_index_, writing_last_); }
  Term get_last_term() const { return get_term(get_last_index()); }
  EntryId get_last_entry() const { return {get_last_term(), get_last_index()}; }
  /// `index` must be from the base index to the last index.
  Term get_term(Index index) const;
  /// Returns pb::RaftEntry.term_nonce for the term of `index`, or 0 if that is unknown.
  uint64_t get_term_nonce(Index index) const;
  bool contains(Index index, Term term, uint64_t term_nonce = 0) const;
  /// Returns the highest index up to `limit` whose term is at most `term`. Below the base index it
  /// is exact only for the latest terms, and otherwise too high.
  Index find_possible_match(Index limit, Term term) const;
  /// Returns the size of the entries in (`after`, `last`], with a fixed overhead for each.
  size_t count_bytes(Index after, Index last) const;
  /// Returns whether an entry from `first` on is a command.
  bool has_commands(Index first) const;
  /// Returns the end of the longest range from `first`, up to `limit`, that fits in one message.
  /// It needs at most one log file to be read, which bounds the time under the node's lock.
  Index find_batch_end(Index first, Index limit) const;
  bool is_cached(Index index) const { return index > evicted_index_; }
  Buffer read_command(Index index) const;
  void copy_entries(Index first, Index last,
                    google::protobuf::RepeatedPtrField<pb::RaftEntry>& output) const;

  /// The latest configuration is in effect, committed or not.
  const Configuration& get_configuration() const { return configurations_.rbegin()->second; }
  Index get_configuration_index() const { return configurations_.rbegin()->first; }
  const Configuration& get_configuration_at(Index index) const;
  pb::RaftSnapshot describe_prefix(Index index) const;

  void append_command(Term term, Buffer command);
  void append_no_op(Term term, uint64_t term_nonce);
  void append_configuration(Term term, const Configuration& configuration);
  void append_entry(const pb::RaftEntry& entry);
  /// Removes the entries from `first` on.
  void truncate_suffix(Index first);
  /// Removes the entries up to `index`, which must be durable.
  void truncate_prefix(Index index);
  /// Replaces all entries by an installed snapshot.
  void reset(const pb::RaftSnapshot& snapshot);
  /// Evicts the oldest durable commands until at most `limit_bytes` are cached, and those up to
  /// `applied_index` that are older than Options::entry_cache_age.
  void evict_commands(size_t limit_bytes, Index applied_index);

  bool has_unwritten_changes() const {
    return discards_entries_ || next_write_ <= get_last_index();
  }
  /// Adds the unwritten entries to `update`. One write is in progress at a time.
  void start_write(pb::RaftReplicaUpdate& update);
  void finish_write(LogPosition position);
  /// Writes all entries again, which frees the files that hold them.
  void request_rewrite() { next_write_ = base_index_ + 1; }
  /// Returns the last durable index in a file before `file`, or the base index.
  Index find_last_before_file(uint64_t file) const;
  /// Returns the oldest file that holds an entry, or UINT64_MAX.
  uint64_t get_first_file() const;

 private:
  struct Entry {
    Term term;
    uint64_t end_bytes;  ///< Cumulative size, including this entry.
    LogPosition position;
  };

  using TermEnds = google::protobuf::RepeatedPtrField<pb::RaftEntryId>;

  /// Returns pb::RaftSnapshot.term_ends for the prefix up to `index`.
  TermEnds list_term_ends(Index index) const;
  const Entry& get_entry(Index index) const { return entries_[index - base_index_ - 1]; }
  Entry& get_entry(Index index) { return entries_[index - base_index_ - 1]; }
  uint64_t get_end_bytes(Index index) const;
  void push_entry(Term term, size_t command_size, LogPosition position);
  void evict_through(Index index);

  Context& context_;
  GroupId group_;
  Index base_index_;
  Term base_term_;
  TermEnds base_term_ends_;
  uint64_t base_bytes_ = 0;
  std::deque<Entry> entries_;
  std::map<Index, Configuration> configurations_;  ///< The first is the one at the base index.
  std::map<Index, uint64_t> term_nonces_;          ///< Of the base index and each later no-op.
  Index evicted_index_;                            ///< Later entries are cached.
  std::deque<Buffer> commands_;                    ///< From evicted_index_ + 1.
  Index aging_index_ = 0;                          ///< The last index at `aging_time_`.
  TimePoint aging_time_;
  Index durable_index_;
  Index next_write_;
  Index writing_first_ = 1;
  Index writing_last_ = 0;
  bool discards_entries_ = false;
};

}  // namespace exnode::raft
