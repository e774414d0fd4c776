#include "unit/meta_simulation/meta_process.h"

#include <ranges>

#include "client/meta/remote_meta_client.h"
#include "meta/cluster/meta_node_monitor.h"
#include "meta/server/membership_follower.h"
#include "support/file_system_registry.h"
#include "unit/meta_simulation/fiber_meta_client.h"
#include "unit/meta_simulation/simulated_store.h"

namespace exnode::simulation {
namespace {

using raft::Completion;

class SimulatedGroup final : public raft::Group {
 public:
  SimulatedGroup(World& world, Process& process, ShardId shard)
      : world_(world), process_(process), shard_(shard) {}

  void propose(Buffer command, std::unique_ptr<raft::Proposal> proposal, raft::Term term) override {
    const Status status =
        call_driver([&](auto& driver) { return driver.propose(command, proposal, term); });
    if (!status && proposal) proposal->fail(status.error());
  }

  void confirm_leadership(Completion done) override {
    const Status status =
        call_driver([&](auto& driver) { return driver.confirm_leadership(done); });
    if (!status) done(status);
  }

  void confirm_entry(raft::Index index, bool writes_to_witnesses, Completion done) override {
    bool is_confirmed = false;
    const Status status = call_driver([&](auto& driver) -> Status {
      is_confirmed = TRY(driver.confirm_entry(index, writes_to_witnesses, done));
      return {};
    });
    if (!status || is_confirmed) done(status);
  }

  std::optional<TimePoint> get_lease_expiry() const override {
    const TimePoint expiry = is_open() ? get_driver().get_lease_expiry() : TimePoint();
    return Clock::now() < expiry ? std::optional(expiry) : std::nullopt;
  }

  NodeId get_leader_hint() const override { return get_status().leader; }
  raft::GroupStatus get_status() const override {
    if (!is_open()) return {};
    return world_.get_simulator().get_nodes().at(process_.host).engine->get_status(shard_);
  }
  raft::Index find_term_end(raft::Term term, raft::Index limit) const override {
    return get_driver().get_replica().get_log().find_possible_match(limit, term);
  }
  void change_membership(raft::MembershipChange change, NodeId node, Completion done) override {
    const Status status = call_engine(
        [&](raft::Engine& engine) { return engine.change_membership(shard_, change, node, done); });
    if (!status) done(status);
  }
  void transfer_leadership(NodeId target, Completion done) override {
    const Status status = call_engine(
        [&](raft::Engine& engine) { return engine.transfer_leadership(shard_, target, done); });
    if (!status) done(status);
  }
  void end_term(raft::Term term) override {
    std::ignore = call_engine([&](raft::Engine& engine) {
      engine.end_term(shard_, term);
      return Status();
    });
  }

  bool is_open() const {
    return process_.is_alive &&
           world_.get_simulator().find_driver(process_.host, shard_) != nullptr;
  }

 private:
  raft::ReplicaDriver& get_driver() const {
    return *world_.get_simulator().find_driver(process_.host, shard_);
  }

  Status call_engine(const std::function<Status(raft::Engine&)>& request) {
    Status status = meta::make_not_leader_error(shard_);
    if (!is_open()) return status;
    world_.get_simulator().call_engine(process_.host,
                                       [&](raft::Engine& engine) { status = request(engine); });
    return status;
  }

  Status call_driver(const std::function<Status(raft::ReplicaDriver&)>& request) {
    return call_engine([&](raft::Engine&) { return request(get_driver()); });
  }

  World& world_;
  Process& process_;
  ShardId shard_;
};

class SimulatedHost final : public raft::Host {
 public:
  SimulatedHost(World& world, Process& process, MetaProcess& owner)
      : world_(world), process_(process), owner_(owner) {}

  void stop() override {}
  std::vector<std::filesystem::path> list_saved_replicas() const override { return {}; }

  std::shared_ptr<raft::Group> find_group(raft::GroupId id) const override {
    const auto group = std::make_shared<SimulatedGroup>(world_, process_, id);
    return group->is_open() ? group : nullptr;
  }

  std::vector<raft::GroupId> list_groups() const override {
    if (!process_.is_alive) return {};
    const auto ids =
        std::views::keys(world_.get_simulator().get_nodes().at(process_.host).machines);
    return {ids.begin(), ids.end()};
  }

  Status create_group(raft::GroupId id) override {
    if (!process_.is_alive || find_group(id)) return {};
    world_.get_simulator().call_engine(process_.host, [&](raft::Engine&) {
      world_.get_simulator().create_replica(process_.host, id, /*is_only_voter=*/true);
    });
    return {};
  }

  Status remove_group(raft::GroupId id) override {
    if (!process_.is_alive || !world_.get_simulator().try_remove_replica(process_.host, id))
      return make_error(ErrorCode::kBusy, "group {} is applying entries", id);
    owner_.close_replica(id);
    return {};
  }

  void update_peers(const raft::AddressBook& peers) override {
    world_.get_simulator().call_engine(process_.host, [&](raft::Engine& engine) {
      engine.get_peer_table().update_addresses(peers);
    });
  }

 private:
  World& world_;
  Process& process_;
  MetaProcess& owner_;
};

/// Adds the blocking calls of a meta::MembershipFollower.
class FollowerClient final : public FiberMetaClient {
 public:
  using FiberMetaClient::FiberMetaClient;

  void sleep_for(Duration duration) {
    if (!process_.is_alive) return;
    Fiber& fiber = Fiber::get_current();
    world_.schedule(process_, duration, [&fiber] { fiber.resume(); });
    fiber.suspend();
  }

  Result<std::shared_ptr<const ClusterView>> refresh_cluster(Duration timeout) override {
    constexpr Duration kPollInterval = 20ms;
    const uint64_t version =
        TRY(call(op::kGetMapVersion, kRootShard, {}, {.timeout = timeout})).version();
    for (; get_cluster()->get_map().version() < version; timeout -= kPollInterval) {
      if (timeout <= 0s) return make_error(ErrorCode::kTimeout, "no map has version {}", version);
      sleep_for(kPollInterval);
    }
    return get_cluster();
  }

  Result<pb::NodeStatus> fetch_status(rpc::Runtime& runtime, const pb::MetaNodeInfo& node) {
    const auto reply = std::make_shared<Result<pb::NodeStatus>>(
        make_error(ErrorCode::kCancelled, "the process has died"));
    if (!process_.is_alive) return *reply;
    Fiber& fiber = Fiber::get_current();
    rpc::Channel(runtime, process_.credentials, node.address())
        .call_async(meta_protocol::kGetNodeStatus, {}, 500ms,
                    [&fiber, reply](Result<pb::NodeStatus> status) {
                      *reply = std::move(status);
                      fiber.resume();
                    });
    fiber.suspend();
    return *reply;
  }
};

/// Shows the oracle, if there is one, what a replica applies, and the state that results.
class ObservedReplica final : public raft::StateMachine {
 public:
  ObservedReplica(Oracle* oracle, NodeId node, ShardId shard, std::filesystem::path directory,
                  std::shared_ptr<raft::StateMachine> replica)
      : oracle_(oracle),
        node_(node),
        shard_(shard),
        directory_(std::move(directory)),
        replica_(std::move(replica)) {
    check_state(replica_->get_durable_index());
  }

  void apply_entries(std::span<raft::CommittedEntry> entries) override {
    for (const raft::CommittedEntry& entry : entries) {
      if (oracle_ != nullptr)
        oracle_->record_committed_entry(shard_, entry.index, entry.data.get_view());
    }
    replica_->apply_entries(entries);
    if (!entries.empty()) check_state(entries.back().index);
  }

  Status install_checkpoint(const std::filesystem::path& directory, raft::Index index) override {
    TRY(replica_->install_checkpoint(directory, index));
    if (oracle_ != nullptr) oracle_->count_event("installed snapshots");
    check_state(index);
    return {};
  }

  void handle_leadership_gain(raft::Term term) override {
    if (oracle_ != nullptr) oracle_->count_event("leaders");
    replica_->handle_leadership_gain(term);
  }

  raft::Index get_durable_index() override { return replica_->get_durable_index(); }
  void request_flush() override { replica_->request_flush(); }
  Status create_checkpoint(const std::filesystem::path& directory) override {
    return replica_->create_checkpoint(directory);
  }
  void handle_leadership_loss() override { replica_->handle_leadership_loss(); }
  void prepare_leadership_transfer(std::function<void()> proceed) override {
    replica_->prepare_leadership_transfer(std::move(proceed));
  }
  void handle_transfer_abort() override { replica_->handle_transfer_abort(); }

 private:
  void check_state(raft::Index index) {
    if (oracle_ != nullptr)
      oracle_->check_replica(node_, shard_, index, get_store_digest(directory_));
  }

  Oracle* oracle_;
  NodeId node_;
  ShardId shard_;
  std::filesystem::path directory_;
  std::shared_ptr<raft::StateMachine> replica_;
};

}  // namespace

MetaProcess::MetaProcess(World& world, Oracle* oracle, NodeId node, const pb::ClusterMap& map)
    : world_(world),
      oracle_(oracle),
      process_(world.start_process(node, rpc::Role::kMeta)),
      directory_(fmt::format("node{}", node)),
      context_{meta::get_file_system_registry(), meta::WorkerPool(1)},
      server_(runtime_, process_.credentials),
      replicas_(context_, directory_, 0),
      heartbeats_(*context_.maps, replicas_, runtime_,
                  node % 2 == 0 ? 1 : meta::HeartbeatService::kMinLongHoldSessionCount),
      host_(std::make_unique<SimulatedHost>(world, process_, *this)),
      relay_(*context_.maps, server_, runtime_, process_.credentials),
      request_handler_(node, context_, replicas_, heartbeats_, *host_, server_, relay_,
                       seen_positions_) {
  context_.maps->offer_map(map);
  if (node % 2 == 1) context_.min_round_size = 1;
  context_.announce_leadership = [this](ShardId shard, uint64_t term) {
    heartbeats_.announce_leadership(shard, term);
  };
}

MetaProcess::~MetaProcess() {
  if (follower_) follower_->resume();                       // The process is dead, so it returns.
  context_.announce_leadership = [](ShardId, uint64_t) {};  // `heartbeats_` is destroyed first.
}

void MetaProcess::start(const std::vector<std::string>& meta_addresses, uint32_t format_version) {
  world_.enter_process(process_);
  client_ =
      client::create_meta_client(meta_addresses, runtime_, process_.credentials, context_.maps);
  context_.client = client_.get();
  context_.runtime = &runtime_;
  timer_ = runtime_.start_periodic_timer(50ms, [this] {
    context_.active_clock.get_time();
    replicas_.tick();
    heartbeats_.tick();
  });
  constexpr Duration kInterval = meta::MetaNodeMonitor::kHeartbeatInterval;
  heartbeat_timer_ = runtime_.start_periodic_timer(kInterval, [this, kInterval, format_version] {
    pb::MetaNodeHeartbeatRequest request;
    request.set_node(process_.host);
    request.set_format_version(format_version);
    client_->call_async(op::kMetaNodeHeartbeat, kRootShard, request, {.timeout = kInterval},
                        [](auto) {});
  });
}

void MetaProcess::start_membership_follower() {
  follower_.emplace([this] {
    FollowerClient client(world_, process_, *client_);
    meta::MembershipFollower follower(
        process_.host, context_.registry, client, *host_, replicas_,
        [&](const pb::MetaNodeInfo& node) { return client.fetch_status(runtime_, node); });
    for (; process_.is_alive; client.sleep_for(100ms)) {
      const auto cluster = client.get_cluster();
      raft::AddressBook addresses;
      for (const auto& node : cluster->get_map().meta_nodes())
        addresses[node.id()] = node.address();
      host_->update_peers(addresses);
      follower.follow_map(cluster->get_map(), {});
    }
  });
  world_.schedule(process_, 0s, [this] { follower_->resume(); });
}

void MetaProcess::close_replica(ShardId shard) {
  std::ignore = replicas_.destroy_state_machine(shard);  // It fails at the directory's sync.
}

void MetaProcess::destroy_replica(ShardId shard) {
  close_replica(shard);
  erase_store(get_store_directory(shard));
}

std::unique_ptr<raft::StateMachine> MetaProcess::open_replica(ShardId shard) {
  world_.enter_process(process_);
  const auto group = std::make_shared<SimulatedGroup>(world_, process_, shard);
  return std::make_unique<ObservedReplica>(oracle_, process_.host, shard,
                                           get_store_directory(shard),
                                           replicas_.open_state_machine(shard, group).value());
}

}  // namespace exnode::simulation
