#include "unit/meta_simulation/meta_process.h"

#include "client/meta/remote_meta_client.h"
#include "meta/cluster/meta_node_monitor.h"
#include "support/file_system_registry.h"
#include "unit/meta_simulation/simulated_store.h"

namespace exnode::simulation {
namespace {

using raft::Completion;

std::unexpected<Error> make_unsupported_error() {
  return make_error(ErrorCode::kInvalidArgument, "the simulation has a fixed set of replicas");
}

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
    const TimePoint expiry = get_driver().get_lease_expiry();
    return Clock::now() < expiry ? std::optional(expiry) : std::nullopt;
  }

  NodeId get_leader_hint() const override { return get_status().leader; }
  raft::GroupStatus get_status() const override {
    return world_.get_simulator().get_nodes().at(process_.host).engine->get_status(shard_);
  }
  raft::Index find_term_end(raft::Term term, raft::Index limit) const override {
    return get_driver().get_replica().get_log().find_possible_match(limit, term);
  }
  void change_membership(raft::MembershipChange, NodeId, Completion done) override {
    done(make_unsupported_error());
  }
  void transfer_leadership(NodeId, Completion done) override { done(make_unsupported_error()); }
  void end_term(raft::Term term) override {
    if (!process_.is_alive) return;
    world_.get_simulator().call_engine(
        process_.host, [&](raft::Engine& engine) { engine.end_term(shard_, term); });
  }

 private:
  raft::ReplicaDriver& get_driver() const {
    return *world_.get_simulator().find_driver(process_.host, shard_);
  }

  Status call_driver(const std::function<Status(raft::ReplicaDriver&)>& request) {
    Status status = meta::make_not_leader_error(shard_);
    if (!process_.is_alive) return status;
    world_.get_simulator().call_engine(process_.host,
                                       [&](auto&) { status = request(get_driver()); });
    return status;
  }

  World& world_;
  Process& process_;
  ShardId shard_;
};

/// RequestHandler needs a Host only to report the node's status.
class EmptyHost final : public raft::Host {
 public:
  void stop() override {}
  std::shared_ptr<raft::Group> find_group(raft::GroupId) const override { return nullptr; }
  std::vector<raft::GroupId> list_groups() const override { return {}; }
  std::vector<std::filesystem::path> list_saved_replicas() const override { return {}; }
  Status create_group(raft::GroupId) override { return make_unsupported_error(); }
  Status remove_group(raft::GroupId) override { return make_unsupported_error(); }
  void update_peers(const raft::AddressBook&) override {}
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
      heartbeats_(*context_.maps, replicas_),
      host_(std::make_unique<EmptyHost>()),
      relay_(*context_.maps, server_, runtime_, process_.credentials),
      request_handler_(node, context_, replicas_, heartbeats_, *host_, server_, relay_,
                       seen_positions_) {
  context_.maps->offer_map(map);
  context_.announce_leadership = [this](ShardId shard, uint64_t term) {
    heartbeats_.announce_leadership(shard, term);
  };
}

MetaProcess::~MetaProcess() {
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

std::unique_ptr<raft::StateMachine> MetaProcess::open_replica(ShardId shard) {
  world_.enter_process(process_);
  const auto group = std::make_shared<SimulatedGroup>(world_, process_, shard);
  return std::make_unique<ObservedReplica>(oracle_, process_.host, shard,
                                           get_store_directory(shard),
                                           replicas_.open_state_machine(shard, group).value());
}

}  // namespace exnode::simulation
