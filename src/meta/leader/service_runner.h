#pragma once

#include <atomic>
#include <random>

#include "meta/server/node_context.h"
#include "meta/store/rocks_store.h"

namespace exnode::meta {

class ShardLeader;

/// Runs one LeaderService on its own strand for one term. Thread-safe.
class ServiceRunner final : public LeaderContext,
                            public std::enable_shared_from_this<ServiceRunner> {
 public:
  ServiceRunner(NodeContext& node, ShardId shard, const Registry::Service& type,
                std::shared_ptr<const RocksStore> store, std::weak_ptr<ShardLeader> leader);

  void start();
  /// Destroys the service after its running task; queued tasks are dropped.
  void stop();
  /// Does nothing while the previous tick is still queued.
  void post_tick();
  /// Delivers those of `events` that the service registered for.
  void post_events(const std::vector<std::any>& events);
  void post_call(const Registry::Handler& handler, Caller caller, std::string body,
                 MetaCallback callback);
  std::type_index get_service_type() const { return type_.type; }

  ShardId get_shard_id() const override { return shard_; }
  TimePoint get_time() const override { return node_.active_clock.get_time(); }
  int64_t get_wall_time_ns() const override { return exnode::get_wall_time_ns(); }
  uint64_t generate_random() override { return random_(); }
  std::shared_ptr<const ClusterView> get_cluster() const override { return node_.maps->get_view(); }
  std::shared_ptr<const Reader> get_snapshot() const override {
    return store_->get_snapshot()->create_batch_reader();
  }
  uint64_t get_applied_index() const override { return store_->get_snapshot()->get_index(); }
  std::vector<NodeId> list_lagging_replicas() const override;
  bool has_foreground() const override;
  bool has_unlogged_rollback() const override;
  bool has_unsaved_backup_mark() const override { return node_.unsaved_mark_count > 0; }
  size_t get_min_packed_file_count() const override { return node_.min_packed_file_count; }
  void signal_session(SessionId session, op::Signal signal) override;
  void send_unlinked_inodes(SessionId session, const std::string& inodes) override;
  void post(std::move_only_function<void()> function) override;
  void wait_for_revocations(const LeaseKey& key, std::move_only_function<void()> function) override;
  void confirm_applied_entries(std::move_only_function<void(Status)> callback) override;
  bool has_depot_reported(const pb::DepotInfo& depot) const override;
  void propose_raw(const op::Descriptor& operation, std::string body, pb::Priority priority,
                   ReplyCallback<std::string> callback) override;
  void call_shard_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                      ReplyCallback<std::string> callback) override;

 private:
  /// Returns a callback for any thread that runs `callback` on the strand.
  ReplyCallback<std::string> bind_to_strand(ReplyCallback<std::string> callback);

  NodeContext& node_;
  ShardId shard_;
  const Registry::Service& type_;
  std::shared_ptr<const RocksStore> store_;
  std::weak_ptr<ShardLeader> leader_;
  WorkerPool::Strand strand_;
  std::stop_source stop_source_;
  std::atomic<bool> is_tick_queued_ = false;
  std::atomic<size_t> queued_call_count_ = 0;
  std::mt19937_64 random_;
  std::unique_ptr<LeaderService> service_;
};

}  // namespace exnode::meta
