#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "common/error.h"
#include "raft/types.h"

namespace exnode::raft {

struct RestoredGroup {
  EntryId last_entry;  ///< The store of every voter must have exactly the state at this entry.
  std::vector<NodeId> voters;
};

/// As Host::bootstrap(), for stores that come from a backup. `restore_id` is the replicas'
/// incarnation, their disk ID and their founding ID, so they never merge with those of another
/// restore. `directory` must hold no log.
Status create_restored_log(const std::filesystem::path& directory, NodeId node_id,
                           const AddressBook& peers, const std::map<GroupId, RestoredGroup>& groups,
                           uint64_t restore_id);

}  // namespace exnode::raft
