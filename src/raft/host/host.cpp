#include "raft/host.h"

#include <spdlog/spdlog.h>

#include <set>

#include "raft/host/hosted_group.h"
#include "raft/host/methods.h"

namespace exnode::raft {
namespace {

constexpr Duration kHandoverTimeout = 3s;
/// Outlasts the messages that a leader sent before it removed the replica.
constexpr Duration kRecreationDelay = 1s;
constexpr Duration kExpiryInterval = 30s;

class NodeHost final : public Host {
 public:
  NodeHost(std::shared_ptr<EngineRunner> runner, StateMachineFactory& factory)
      : runner_(std::move(runner)),
        snapshots_(std::make_shared<SnapshotTransfer>(runner_)),
        factory_(factory) {}
  ~NodeHost() override { NodeHost::stop(); }

  Status start(rpc::Server& server, rpc::Runtime& runtime) {
    const StoredNode stored = TRY(runner_->recover());
    TRY(snapshots_->prepare_directory());
    saved_replicas_.remove_expired_replicas();
    for (const auto& [id, replica] : stored.replicas) TRY(restore_group(id, replica));
    server.add_handler(kEnvelopeMethod,
                       [runner = runner_](const rpc::Identity& peer, pb::RaftEnvelope envelope,
                                          const Buffer&, rpc::Responder<pb::RaftEmpty>) {
                         if (runner->get_options().admit_envelope(peer, envelope))
                           runner->handle_envelope(envelope);
                       });
    server.add_handler(
        kSnapshotChunkMethod,
        [snapshots = snapshots_](const rpc::Identity&, pb::RaftSnapshotChunk chunk, Buffer payload,
                                 rpc::Responder<pb::RaftEmpty> responder) {
          snapshots->handle_chunk(std::move(chunk), std::move(payload), std::move(responder));
        });
    // Clients that are still waiting to connect could not reach a leader on this node.
    runner_->start([&server] { return server.has_connection_backlog(); },
                   [this](GroupId id) {
                     if (joining_groups_.insert(id).second)
                       joiner_.post([this, id] { join_group(id); });
                   });
    expiry_timer_ = runtime.start_periodic_timer(kExpiryInterval, [this] {
      snapshots_->expire_receptions();
      joiner_.post([this] { saved_replicas_.remove_expired_replicas(); });
    });
    return {};
  }

  void stop() override {
    {
      const std::lock_guard lifecycle_lock(lifecycle_mutex_);
      if (std::exchange(is_stopped_, true)) return;
    }
    expiry_timer_.cancel();
    joiner_.stop();
    hand_over_leaderships();
    for (const GroupId id : list_groups()) take_group(id)->close();
    snapshots_->stop();
    runner_->stop();
  }

  std::shared_ptr<Group> find_group(GroupId id) const override {
    const std::lock_guard lock(groups_mutex_);
    auto found = groups_.find(id);
    return found == groups_.end() ? nullptr : found->second;
  }

  std::vector<GroupId> list_groups() const override {
    const std::lock_guard lock(groups_mutex_);
    std::vector<GroupId> ids;
    ids.reserve(groups_.size());
    for (const auto& [id, group] : groups_) ids.push_back(id);
    return ids;
  }

  std::vector<std::filesystem::path> list_saved_replicas() const override {
    return saved_replicas_.list_directories();
  }

  Status create_group(GroupId id) override {
    const std::lock_guard lifecycle_lock(lifecycle_mutex_);
    return create_replica(id, /*is_only_voter=*/true);
  }

  Status remove_group(GroupId id) override {
    const std::lock_guard lifecycle_lock(lifecycle_mutex_);
    TRY(check_running());
    if (const std::shared_ptr<HostedGroup> group = take_group(id)) {
      group->close();
      EngineRunner::Lock lock = runner_->lock_engine();
      runner_->get_engine().remove_replica(id);
      runner_->wait_for_log_write(lock);
    }
    next_join_times_[id] = Clock::now() + kRecreationDelay;
    return factory_.destroy_state_machine(id);
  }

  void update_peers(const AddressBook& peers) override {
    EngineRunner::Lock lock = runner_->lock_engine();
    if (!runner_->is_running()) return;
    runner_->get_engine().get_peer_table().update_addresses(peers);
    runner_->dispatch(lock);
  }

 private:
  Status check_running() const {
    return is_stopped_ ? make_error(ErrorCode::kCancelled, "the Raft host has stopped") : Status{};
  }

  Status restore_group(GroupId id, const StoredReplica& stored) {
    auto group = std::make_shared<HostedGroup>(id, runner_);
    std::shared_ptr<StateMachine> machine = TRY(factory_.open_state_machine(id, group));
    const Index applied_index = machine->get_durable_index();
    if (!Replica::matches_store(stored, applied_index)) {
      return drop_inconsistent_group(id, stored, applied_index);
    }
    const EngineRunner::Lock lock = runner_->lock_engine();
    runner_->get_engine().restore_replica(id, stored, applied_index);
    add_group(id, group, std::move(machine));
    return {};
  }

  /// The store stays on disk until a leader offers to replace it.
  Status drop_inconsistent_group(GroupId id, const StoredReplica& stored, Index applied_index) {
    const std::string problem =
        fmt::format("the store of group {} is at index {}, but its Raft log covers {} to {}", id,
                    applied_index, stored.state.base().index(), stored.get_last_index());
    if (std::ranges::count_if(stored.get_configuration().members(), is_voter) == 1) {
      return make_error(ErrorCode::kCorrupt, "{}, and the group has no other voter", problem);
    }
    spdlog::error("raft: {}; rejoining as a learner", problem);
    const EngineRunner::Lock lock = runner_->lock_engine();
    runner_->get_engine().remove_replica(id);
    return {};
  }

  Status create_replica(GroupId id, bool is_only_voter) {
    TRY(check_running());
    if (find_group(id)) return {};
    TRY(factory_.destroy_state_machine(id));
    auto group = std::make_shared<HostedGroup>(id, runner_);
    std::shared_ptr<StateMachine> machine = TRY(factory_.open_state_machine(id, group));
    CHECK(machine->get_durable_index() == 0);
    EngineRunner::Lock lock = runner_->lock_engine();
    runner_->get_engine().create_replica(id, is_only_voter);
    add_group(id, group, std::move(machine));
    runner_->wait_for_log_write(lock);
    return {};
  }

  void join_group(GroupId id) {
    const std::lock_guard lifecycle_lock(lifecycle_mutex_);
    if (!is_stopped_ && Clock::now() >= next_join_times_[id]) {
      if (const Status status = create_replica(id, /*is_only_voter=*/false); !status) {
        spdlog::error("raft group {}: cannot create a replica: {}", id, status.error());
        next_join_times_[id] = Clock::now() + kRecreationDelay;
      }
    }
    const EngineRunner::Lock lock = runner_->lock_engine();
    joining_groups_.erase(id);
  }

  /// Requires the runner's lock.
  void add_group(GroupId id, const std::shared_ptr<HostedGroup>& group,
                 std::shared_ptr<StateMachine> machine) {
    group->open(std::move(machine), *snapshots_, saved_replicas_);
    const std::lock_guard lock(groups_mutex_);
    groups_[id] = group;
  }

  std::shared_ptr<HostedGroup> take_group(GroupId id) {
    const std::lock_guard lock(groups_mutex_);
    auto entry = groups_.extract(id);
    return entry ? std::move(entry.mapped()) : nullptr;
  }

  void hand_over_leaderships() {
    EngineRunner::Lock lock = runner_->lock_engine();
    if (!runner_->is_running()) return;
    Engine& engine = runner_->get_engine();
    engine.start_stopping();
    runner_->dispatch(lock);
    if (!runner_->wait_until(lock, kHandoverTimeout,
                             [&] { return !engine.has_handover_in_progress(); })) {
      spdlog::warn("raft: stopping before every leadership was transferred");
    }
  }

  const std::shared_ptr<EngineRunner> runner_;
  const std::shared_ptr<SnapshotTransfer> snapshots_;
  SavedReplicas saved_replicas_{runner_->get_options().directory};
  StateMachineFactory& factory_;
  rpc::Timer expiry_timer_;
  std::set<GroupId> joining_groups_;  ///< Guarded by the runner's lock.

  // Lock order: lifecycle_mutex_, the runner's lock, groups_mutex_.
  std::mutex lifecycle_mutex_;
  bool is_stopped_ = false;
  std::map<GroupId, TimePoint> next_join_times_;
  mutable std::mutex groups_mutex_;
  std::map<GroupId, std::shared_ptr<HostedGroup>> groups_;
  TaskPool joiner_{1, "raft-join"};
};

}  // namespace

Result<std::unique_ptr<Host>> Host::open(HostOptions options, StateMachineFactory& factory,
                                         rpc::Server& server, rpc::Runtime& runtime,
                                         rpc::Credentials credentials) {
  if (options.node_id == 0) return make_error(ErrorCode::kInvalidArgument, "node_id must not be 0");
  options.channel_options.server_roles = {rpc::Role::kMeta};
  auto host = std::make_unique<NodeHost>(
      std::make_shared<EngineRunner>(std::move(options), runtime, std::move(credentials)), factory);
  TRY(host->start(server, runtime));
  return host;
}

}  // namespace exnode::raft
