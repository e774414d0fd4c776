#pragma once

#include "meta/leader/shard_leader.h"

namespace exnode::meta {

/// Connects a shard's Raft group to its store and, while this node leads, to a ShardLeader.
class ShardReplica final : public raft::StateMachine {
 public:
  ShardReplica(NodeContext& node, ShardId shard, std::shared_ptr<raft::Group> group,
               std::shared_ptr<RocksStore> store);
  ~ShardReplica() override;

  /// Returns null unless this replica serves as the leader. Thread-safe.
  std::shared_ptr<ShardLeader> get_leader() const;
  /// Thread-safe, and does not block.
  void tick();
  /// Records that a client has seen a leader with the recovery rank `rank`. Until the node
  /// restarts, the replica serves in no term of a lower rank. Thread-safe.
  void report_recovery(uint64_t rank);
  bool is_term_superseded(raft::Term term) const;
  /// For a leader that waits for a map that lists its shard: proposes a freeze that only a
  /// namespace repair ends. Returns true once it is applied, and before format version 3.
  /// Thread-safe.
  bool try_freeze_links();

  void apply_entries(std::span<raft::CommittedEntry> entries) override;
  raft::Index get_durable_index() override { return store_->get_durable_index(); }
  void request_flush() override { store_->request_flush(); }
  Status create_checkpoint(const std::filesystem::path& directory) override {
    return store_->create_checkpoint(directory);
  }
  Status verify_checkpoint(const std::filesystem::path& directory) override {
    return store_->verify_checkpoint(directory);
  }
  Status check_checkpoint_lineage(const std::filesystem::path& directory) override;
  Status install_checkpoint(const std::filesystem::path& directory, raft::Index index) override;
  void handle_leadership_gain(raft::Term term) override;
  void handle_leadership_loss() override;
  void prepare_leadership_transfer(std::function<void()> proceed) override;

 private:
  /// Applies and writes a prefix of `entries`, and returns its length.
  size_t apply_batch(std::span<raft::CommittedEntry> entries);
  void publish_map();
  void record_outdated_backup(uint64_t command_index, const Reader& store);
  void retry_outdated_backup();
  bool needs_epoch(const Reader& snapshot, uint32_t format_version) const;
  void propose_entry(const op::Descriptor& operation, std::string body);
  /// Marks the shard as rolled back, so that this group frees nothing after a restart either.
  void propose_rollback_mark(const StoreSnapshot& snapshot);
  /// Proposes what must be applied before this leader serves.
  void propose_first_entries(const StoreSnapshot& snapshot, const pb::ClusterMap& map);
  void start_leader_if_ready();
  void stop_leader();

  NodeContext& node_;
  const ShardId shard_;
  const std::shared_ptr<raft::Group> group_;
  const std::shared_ptr<RocksStore> store_;
  uint64_t index_offset_;  ///< That of the stored pb::Lineage; only for the apply thread.

  std::mutex apply_mutex_;  // Orders the start of a leader with the application of entries.
  /// A term that this replica leads, while it waits for the shard's initialization, for the term's
  /// epoch or for a map that lists its group, or because the term is superseded.
  std::atomic<raft::Term> waiting_term_ = 0;
  std::atomic<uint64_t> reported_rank_ = 0;
  raft::Term logged_superseded_term_ = 0;
  TimePoint next_initialization_time_;
  std::atomic<bool> has_unsaved_mark_ = false;  ///< The last record_outdated_backup() has failed.
  uint64_t unsaved_mark_index_ = 0;
  TimePoint next_mark_retry_time_;
  mutable std::mutex leader_mutex_;
  std::shared_ptr<ShardLeader> leader_;
};

}  // namespace exnode::meta
