#include "raft/host/restored_log.h"

#include "common/random.h"
#include "raft/log/shared_log.h"
#include "raft/options.h"

namespace exnode::raft {

Status create_restored_log(const std::filesystem::path& directory, NodeId node_id,
                           const AddressBook& peers, const std::map<GroupId, RestoredGroup>& groups,
                           uint64_t restore_id) {
  pb::RaftLogBatch batch = make_bootstrap_batch(node_id, peers, {});
  batch.mutable_disk()->set_disk_id(restore_id);
  batch.mutable_disk()->set_sync_count(batch.sync_count());
  for (const auto& [id, group] : groups) {
    pb::RaftReplicaUpdate& update = *batch.add_updates();
    update.set_group(id);
    update.mutable_state()->set_incarnation(restore_id);
    update.mutable_state()->set_term(group.last_entry.term);
    pb::RaftSnapshot& base = *update.mutable_state()->mutable_base();
    base.set_index(group.last_entry.index);
    base.set_term(group.last_entry.term);
    base.mutable_configuration()->set_bootstrap_id(restore_id);
    for (const NodeId voter : group.voters)
      set_member(*base.mutable_configuration(), voter, pb::RaftMember::VOTER, restore_id);
  }
  const size_t file_bytes = Options().log_file_bytes;
  const std::unique_ptr<LogDevice> device = TRY(open_log_directory(directory / "log", file_bytes));
  SharedLog log(*device, file_bytes, generate_random_id());
  CHECK(TRY(log.recover()).node == 0);
  TRY(log.append_batch(batch));
  return {};
}

}  // namespace exnode::raft
