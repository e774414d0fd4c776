#pragma once

#include <algorithm>

#include "raft/types.h"

namespace exnode::raft {

inline EntryId get_entry(const pb::WitnessRecord& record) {
  return {record.entry_term(), record.entry_index()};
}

inline pb::WitnessRecord make_witness_record(Term term, EntryId entry) {
  pb::WitnessRecord record;
  record.set_term(term);
  record.set_entry_term(entry.term);
  record.set_entry_index(entry.index);
  return record;
}

/// Returns a record with the higher term and the later entry of `first` and `second`.
inline pb::WitnessRecord merge_records(const pb::WitnessRecord& first,
                                       const pb::WitnessRecord& second) {
  return make_witness_record(std::max(first.term(), second.term()),
                             std::max(get_entry(first), get_entry(second)));
}

/// Returns whether a log that ends with `last_entry` lacks no entry and no forced recovery that
/// `record` knows of.
inline bool covers_record(EntryId last_entry, const pb::WitnessRecord& record) {
  return last_entry >= get_entry(record) &&
         get_recovery_rank(last_entry.term) >= get_recovery_rank(record.term());
}

}  // namespace exnode::raft
