// Operations on the directory of a node that is not running.
#include <set>

#include "common/random.h"
#include "raft/host.h"
#include "raft/log/shared_log.h"

namespace exnode::raft {
namespace {

/// Recovers the log in `directory` and appends the batch that `make_batch` derives from it.
Status append_to_log(const std::filesystem::path& directory,
                     const std::function<Result<pb::RaftLogBatch>(const StoredNode&)>& make_batch) {
  const size_t file_bytes = Options().log_file_bytes;
  const std::unique_ptr<LogDevice> device = TRY(open_log_directory(directory / "log", file_bytes));
  SharedLog log(*device, file_bytes, generate_random_id());
  const StoredNode stored = TRY(log.recover());
  const pb::RaftLogBatch batch = TRY(make_batch(stored));
  TRY(log.append_batch(batch));
  return {};
}

Status check_voters(GroupId group, const std::vector<NodeId>& voters, NodeId node_id,
                    const AddressBook& peers) {
  if (voters.empty() || std::set(voters.begin(), voters.end()).size() != voters.size()) {
    return make_error(ErrorCode::kInvalidArgument, "group {} needs distinct voters", group);
  }
  for (const NodeId voter : voters) {
    if (voter == 0 || (voter != node_id && !peers.contains(voter))) {
      return make_error(ErrorCode::kInvalidArgument, "voter {} of group {} has no address", voter,
                        group);
    }
  }
  return {};
}

}  // namespace

Status Host::bootstrap(const std::filesystem::path& directory, NodeId node_id,
                       const AddressBook& peers,
                       const std::map<GroupId, std::vector<NodeId>>& groups) {
  for (const auto& [group, voters] : groups) TRY(check_voters(group, voters, node_id, peers));
  return append_to_log(directory, [&](const StoredNode& stored) -> Result<pb::RaftLogBatch> {
    if (stored.node != 0) {
      return make_error(ErrorCode::kConflict, "{} already holds a Raft log", directory.native());
    }
    return make_bootstrap_batch(node_id, peers, groups);
  });
}

Result<std::map<GroupId, GroupStatus>> Host::read_groups(const std::filesystem::path& directory) {
  const std::unique_ptr<LogDevice> device = TRY(inspect_log_directory(directory / "log"));
  const StoredNode stored = TRY(SharedLog(*device, Options().log_file_bytes, 0).recover());
  std::map<GroupId, GroupStatus> groups;
  for (const auto& [id, replica] : stored.replicas)
    groups[id] = get_stored_status(stored.node, replica);
  return groups;
}

Status Host::force_single_voter(const std::filesystem::path& directory, NodeId node_id,
                                const std::vector<GroupId>& groups) {
  return append_to_log(directory, [&](const StoredNode& stored) -> Result<pb::RaftLogBatch> {
    if (stored.node != node_id || stored.replicas.empty()) {
      return make_error(ErrorCode::kNotFound, "{} holds no replica of node {}", directory.native(),
                        node_id);
    }
    return make_recovery_batch(stored, groups);
  });
}

Status Host::remove_stored_groups(const std::filesystem::path& directory,
                                  const std::vector<GroupId>& groups) {
  return append_to_log(
      directory, [&](const StoredNode& stored) { return make_removal_batch(stored, groups); });
}

Status Host::restore_saved_log(const std::filesystem::path& directory,
                               const pb::RaftReplicaUpdate& saved_log) {
  return append_to_log(directory, [&](const StoredNode& stored) {
    return make_replacement_batch(stored, saved_log);
  });
}

}  // namespace exnode::raft
