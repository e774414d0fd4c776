#pragma once

#include <map>
#include <random>
#include <set>

#include "raft/core/engine.h"
#include "raft/log/shared_log.h"
#include "support/memory_log_device.h"

namespace exnode::raft {

/// The state machines of all simulated nodes.
class SimulatedStores {
 public:
  virtual ~SimulatedStores() = default;
  /// Opens what is durable. A crash destroys the StateMachine, which must then lose the rest.
  virtual std::unique_ptr<StateMachine> open_store(NodeId node, GroupId group) = 0;
  virtual void destroy_store(NodeId node, GroupId group) = 0;
  /// Returns whether a crash may leave a store that its log cannot continue; the node drops it.
  virtual bool may_mismatch_log() const { return false; }
  /// Returns that of the node's new process. Without one, the groups have no witnesses.
  virtual WitnessProvider* get_witness_provider(NodeId /*node*/) { return nullptr; }
};

/// Upper bounds of random delays, and fault rates. They may change during a run.
struct SimulatedConditions {
  Duration network_delay = 1ms;  ///< Drawn for each envelope, so envelopes overtake each other.
  Duration apply_delay = 1ms;
  Duration snapshot_delay = 50ms;
  int loss_percent = 0;
  int duplicate_percent = 0;
  int straggler_percent = 0;                      ///< Delayed by up to kStragglerDelay.
  std::set<std::pair<NodeId, NodeId>> cut_links;  ///< (sender, recipient)
  std::map<NodeId, Duration> additional_send_delays;
  std::map<NodeId, Duration> additional_sync_delays;
  std::map<NodeId, Duration> additional_apply_delays;

  static constexpr Duration kSyncDelay = 2ms;
  static constexpr Duration kStragglerDelay = 3s;
};

/// Runs the real Engine and SharedLog of several nodes on one thread, with simulated time, network
/// and disks. A run is determined by its seed.
class Simulator {
 public:
  struct Node {
    MemoryLogDevice disk;
    std::unique_ptr<SharedLog> log;
    std::unique_ptr<Engine> engine;  ///< Null while the node is down.
    std::map<GroupId, std::unique_ptr<StateMachine>> machines;
    std::set<GroupId> applying_groups;
    std::map<GroupId, std::filesystem::path> install_directories;
    std::optional<LogWrite> write;
    uint64_t boot_count = 0;  ///< Invalidates the events of an earlier process.
    int64_t clock_permille = 1000;
    TimePoint resume_time;
    std::map<GroupId, TimePoint> next_join_times;
    WitnessProvider* witness_provider = nullptr;
  };

  /// State machines get checkpoint directory names below `checkpoint_root`.
  Simulator(uint64_t seed, const Options& options, SimulatedStores& stores,
            std::filesystem::path checkpoint_root = {})
      : random_(seed), options_(options), stores_(stores), checkpoint_root_(checkpoint_root) {}

  /// Creates and starts the nodes 1 to `node_count`.
  void bootstrap(NodeId node_count, const std::map<GroupId, std::vector<NodeId>>& groups) {
    format_nodes(node_count, groups);
    for (NodeId id = 1; id <= node_count; ++id) start_node(id);
  }

  /// Creates the nodes 1 to `node_count`, whose clocks drift by up to 4%.
  void format_nodes(NodeId node_count, const std::map<GroupId, std::vector<NodeId>>& groups) {
    AddressBook addresses;
    for (NodeId id = 1; id <= node_count; ++id) addresses[id] = std::to_string(id);
    for (NodeId id = 1; id <= node_count; ++id) {
      nodes_[id].clock_permille = 960 + draw_number(81);
      SharedLog log(nodes_[id].disk, options_.log_file_bytes, random_());
      CHECK(log.append_batch(make_bootstrap_batch(id, addresses, groups)));
    }
  }

  void start_node(NodeId id) {
    Node& node = nodes_.at(id);
    CHECK(!node.engine);
    node.log = std::make_unique<SharedLog>(node.disk, options_.log_file_bytes, random_());
    const StoredNode stored = node.log->recover().value();
    auto load_batch = [&node](LogPosition position) {
      return node.log->load_batch(position).value();
    };
    node.engine = std::make_unique<Engine>(
        Context{id, options_, load_batch, std::mt19937_64(random_()), get_node_time(id)}, stored,
        std::to_string(id), node.log->get_last_file());
    for (const auto& [group, replica] : stored.replicas) {
      const Index applied_index =
          (node.machines[group] = stores_.open_store(id, group))->get_durable_index();
      if (Replica::matches_store(replica, applied_index)) {
        node.engine->restore_replica(group, replica, applied_index);
      } else {
        CHECK(stores_.may_mismatch_log() ||
              (replica.state.has_pending_snapshot() && applied_index <= replica.commit_index));
        node.machines.erase(group);
        node.engine->remove_replica(group);
      }
    }
    node.witness_provider = stores_.get_witness_provider(id);
    node.engine->set_witness_provider(node.witness_provider);
    node.engine->start();
    schedule_tick(id);
  }

  /// A power loss: the write in progress is torn, and open requests are never answered.
  void crash_node(NodeId id) {
    Node& node = nodes_.at(id);
    if (node.write) {
      node.disk.tear_next_write(random_());
      CHECK(!node.log->append_batch(node.write->batch));
    }
    node = {.disk = std::move(node.disk),
            .boot_count = node.boot_count + 1,
            .clock_permille = node.clock_permille};
  }

  /// Adds a replica with an empty store to a running node; see Engine::create_replica().
  void create_replica(NodeId id, GroupId group, bool is_only_voter) {
    Node& node = nodes_.at(id);
    stores_.destroy_store(id, group);
    node.machines[group] = stores_.open_store(id, group);
    node.engine->create_replica(group, is_only_voter);
  }

  /// Like Host::remove_group(), but leaves the store. Returns false while a task is in progress.
  bool try_remove_replica(NodeId id, GroupId group) {
    Node& node = nodes_.at(id);
    ReplicaDriver* driver = find_driver(id, group);
    if (driver == nullptr || node.applying_groups.contains(group)) return driver == nullptr;
    node.applying_groups.insert(group);
    for (driver->close(); driver->has_task();)
      driver->take_task().run(*node.machines.at(group), [](uint64_t) {});
    node.applying_groups.erase(group);
    node.machines.erase(group);
    node.engine->remove_replica(group);
    node.next_join_times[group] = now_ + 1s;
    return true;
  }

  /// Like SIGSTOP: the node's events wait, while its clock runs on.
  void pause_node(NodeId id, Duration duration) { nodes_.at(id).resume_time = now_ + duration; }
  bool is_responsive(NodeId id) const {
    return nodes_.at(id).engine && nodes_.at(id).resume_time <= now_;
  }

  /// Gives the Engine of a running node an input, and carries out its outputs.
  void call_engine(NodeId id, const std::function<void(Engine&)>& input) {
    Engine& engine = *nodes_.at(id).engine;
    enter_node(id);
    engine.set_time(get_node_time(id));
    input(engine);
    dispatch(id);
  }

  void schedule(Duration delay, std::move_only_function<void()> event) {
    events_.emplace(now_ + delay, std::move(event));
  }

  void run_for(Duration duration) {
    const TimePoint end_time = now_ + duration;
    while (!events_.empty() && events_.begin()->first <= end_time) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = end_time;
  }

  /// Returns false if `condition` does not hold within `timeout` of simulated time.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    for (const TimePoint deadline = now_ + timeout; !condition(); run_for(5ms)) {
      if (now_ >= deadline) return false;
    }
    return true;
  }

  /// Returns null if the node is down or has no replica of `group`.
  ReplicaDriver* find_driver(NodeId id, GroupId group) {
    return nodes_.at(id).engine ? nodes_.at(id).engine->find_driver(group) : nullptr;
  }

  /// Returns the node that is serving as the leader of `group` under a lease, or 0.
  NodeId find_lease_holder(GroupId group) {
    for (const auto& [id, node] : nodes_) {
      const ReplicaDriver* driver = find_driver(id, group);
      if (driver != nullptr && driver->get_lease_expiry() > get_node_time(id)) return id;
    }
    return 0;
  }

  TimePoint get_time() const { return now_; }
  TimePoint get_node_time(NodeId id) const {
    return TimePoint(now_.time_since_epoch() / 1000 * nodes_.at(id).clock_permille);
  }
  std::map<NodeId, Node>& get_nodes() { return nodes_; }
  const std::map<NodeId, Node>& get_nodes() const { return nodes_; }
  uint64_t draw_number(uint64_t limit) { return random_() % limit; }
  bool draw_percent(int percent) { return static_cast<int>(draw_number(100)) < percent; }
  Duration draw_duration(Duration limit) { return Duration(draw_number(limit.count() + 1)); }

  bool is_delivered(NodeId sender, NodeId recipient) {
    return !conditions.cut_links.contains({sender, recipient}) &&
           !draw_percent(conditions.loss_percent);
  }

  Duration draw_network_delay() {
    return draw_duration(draw_percent(conditions.straggler_percent)
                             ? SimulatedConditions::kStragglerDelay
                             : conditions.network_delay);
  }

  SimulatedConditions conditions;
  /// Called before every input to an Engine.
  std::function<void(NodeId)> enter_node = [](NodeId) {};
  /// Called after every input to an Engine, for invariant checks.
  std::function<void(NodeId)> observe_node = [](NodeId) {};
  /// Called for every envelope that is sent; returning false drops it.
  std::function<bool(const pb::RaftEnvelope&)> filter_envelope = [](const auto&) { return true; };

 private:
  /// Runs `input` after `delay`, unless the node's current process has ended by then.
  void schedule_input(NodeId id, Duration delay, std::function<void(Engine&)> input) {
    schedule(delay, [this, id, boot_count = nodes_.at(id).boot_count, input = std::move(input)] {
      const Node& node = nodes_.at(id);
      if (node.boot_count != boot_count || !node.engine) return;
      if (node.resume_time <= now_) return call_engine(id, input);
      schedule_input(id, node.resume_time - now_ + draw_duration(1ms), input);
    });
  }

  void schedule_tick(NodeId id) {
    schedule_input(id, options_.tick_interval + draw_duration(2ms), [this, id](Engine& engine) {
      engine.handle_tick();
      schedule_tick(id);
    });
  }

  void dispatch(NodeId id) {
    Node& node = nodes_.at(id);
    for (const GroupId group : node.engine->take_missing_groups()) {
      if (now_ >= node.next_join_times[group]) create_replica(id, group, /*is_only_voter=*/false);
    }
    if (!node.write && node.engine->has_log_write()) start_write(id);
    for (pb::RaftEnvelope& envelope : node.engine->flush()) send_envelope(std::move(envelope));
    for (const pb::WitnessRequest& request : node.engine->take_witness_requests())
      send_witness_request(id, request);
    for (const auto& [group, machine] : node.machines) {
      if (node.engine->find_driver(group)->has_task() &&
          node.applying_groups.insert(group).second) {
        start_task(id, group);
      }
    }
    observe_node(id);
  }

  void send_witness_request(NodeId id, const pb::WitnessRequest& request) {
    const Node& node = nodes_.at(id);
    node.witness_provider->send_request(request, [this, id, request, boot_count = node.boot_count](
                                                     const Result<pb::WitnessRecord>& reply) {
      if (nodes_.at(id).boot_count != boot_count) return;
      schedule_input(id, {}, [=](Engine& engine) { engine.handle_witness_reply(request, reply); });
    });
  }

  void start_write(NodeId id) {
    Node& node = nodes_.at(id);
    node.write = node.engine->start_log_write(node.log->is_file_start());
    const Duration limit = SimulatedConditions::kSyncDelay + conditions.additional_sync_delays[id];
    schedule_input(id, draw_duration(limit), [&node](Engine& engine) {
      engine.finish_log_write(node.log->append_batch(node.write->batch).value());
      CHECK(node.log->release_files_before(node.write->first_needed_file));
      node.write.reset();
    });
  }

  /// Unlike schedule_input(), reaches whichever process runs on the node after `delay`.
  void deliver_input(NodeId id, Duration delay, std::function<void(Engine&)> input) {
    schedule(delay, [this, id, input = std::move(input)] { schedule_input(id, {}, input); });
  }

  void send_envelope(pb::RaftEnvelope envelope) {
    const NodeId recipient = envelope.recipient();
    if (!filter_envelope(envelope) || !is_delivered(envelope.sender(), recipient)) return;
    const auto shared = std::make_shared<pb::RaftEnvelope>(std::move(envelope));
    do {
      Duration delay = draw_network_delay();
      if (const auto entry = conditions.additional_send_delays.find(shared->sender());
          entry != conditions.additional_send_delays.end()) {
        delay += draw_duration(entry->second);
      }
      deliver_input(recipient, delay,
                    [shared](Engine& engine) { engine.handle_envelope(*shared); });
    } while (draw_percent(conditions.duplicate_percent));
  }

  void start_task(NodeId id, GroupId group) {
    const auto task = std::make_shared<ApplyTask>(find_driver(id, group)->take_task());
    schedule_input(id,
                   draw_duration(conditions.apply_delay) + conditions.additional_apply_delays[id],
                   [this, id, group, task](Engine& engine) {
                     Node& node = nodes_.at(id);
                     StateMachine& machine = *node.machines.at(group);
                     if (task->install_index) {
                       CHECK(machine.install_checkpoint(node.install_directories.at(group),
                                                        *task->install_index));
                     }
                     if (task->snapshot_send) send_snapshot(id, machine, *task->snapshot_send);
                     task->run(machine, [this, id, group](uint64_t transfer_id) {
                       schedule_input(id, {}, [group, transfer_id](Engine& target) {
                         if (ReplicaDriver* driver = target.find_driver(group))
                           driver->start_prepared_transfer(transfer_id);
                       });
                     });
                     engine.find_driver(group)->finish_task(*task);
                     node.applying_groups.erase(group);
                   });
  }

  void send_snapshot(NodeId id, StateMachine& machine, const SnapshotSend& request) {
    const std::filesystem::path directory = checkpoint_root_ / std::to_string(++checkpoint_count_);
    CHECK(machine.create_checkpoint(directory));
    const GroupId group = request.message.group();
    const Duration delay = draw_duration(conditions.snapshot_delay);
    if (is_delivered(id, request.follower)) {
      deliver_input(request.follower, delay + draw_network_delay(), [=, this](Engine& engine) {
        if (engine.handle_snapshot(id, request.message)) {
          nodes_.at(request.follower).install_directories[group] = directory;
        }
      });
    }
    schedule_input(id, delay, [group, request](Engine& engine) {
      if (ReplicaDriver* driver = engine.find_driver(group))
        driver->get_replica().finish_snapshot_send(request.follower, request.message.term());
    });
  }

  std::mt19937_64 random_;
  const Options options_;
  SimulatedStores& stores_;
  const std::filesystem::path checkpoint_root_;
  uint64_t checkpoint_count_ = 0;
  TimePoint now_{1h};
  std::map<NodeId, Node> nodes_;
  std::multimap<TimePoint, std::move_only_function<void()>> events_;
};

}  // namespace exnode::raft
