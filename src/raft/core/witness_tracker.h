#pragma once

#include "raft/core/configuration.h"
#include "raft/core/context.h"
#include "raft/witness_record.h"

namespace exnode::raft {

/// One replica's requests to its group's witnesses, and their answers. Requests are sent in rounds,
/// one at a time to each witness, and repeated until that witness has answered the latest round.
class WitnessTracker {
 public:
  WitnessTracker(Context& context, GroupId group) : context_(context), group_(group) {}

  /// Forgets all answers, and stops sending.
  void reset();
  bool has_round() const { return round_ != 0; }
  /// Makes send_requests() send `record`. Returns the new round, which is never 0.
  uint64_t start_round(const pb::WitnessRecord& record);
  /// Sends the due requests to the sets of `configuration`, and creates the records of
  /// `prepared_set`. Forgets all other sets.
  void send_requests(const Configuration& configuration, const pb::WitnessSet& prepared_set);
  void handle_reply(const pb::WitnessRequest& request, const Result<pb::WitnessRecord>& reply);

  /// Returns the entry of the latest round.
  EntryId get_sent_entry() const { return get_entry(record_); }
  /// Returns the latest sent entry that one member of each set of `configuration` has stored.
  EntryId get_stored_entry(const Configuration& configuration) const;
  /// Returns whether every member of `set` has answered `round` or a later one.
  bool has_all_answers(const pb::WitnessSet& set, uint64_t round = 1) const;
  /// Likewise for both sets of `configuration`. Returns false if it has no witness.
  bool has_read_quorum(const Configuration& configuration, uint64_t round) const;
  pb::WitnessRecord merge_answers() const;
  /// Returns whether a witness has answered that it has no record of its set.
  bool has_missing_record() const;
  /// Returns the witnesses whose requests have failed or stayed unanswered for `duration`.
  std::set<WitnessId> list_silent_witnesses(Duration duration) const;

 private:
  struct Link {
    uint64_t open_round = 0;  ///< Of the request in progress; 0 if there is none.
    uint64_t answered_round = 0;
    EntryId stored_entry;  ///< Of the request of `answered_round`.
    pb::WitnessRecord answer;
    bool lacks_record = false;
    std::optional<TimePoint> first_unanswered_time;
    TimePoint retry_time;
  };
  using LinkKey = std::pair<uint64_t, WitnessId>;  ///< The first is the ID of the set.

  const Link& get_link(const pb::WitnessSet& set, WitnessId witness) const;

  Context& context_;
  GroupId group_;
  uint64_t round_ = 0;
  pb::WitnessRecord record_;
  std::map<LinkKey, Link> links_;
};

}  // namespace exnode::raft
