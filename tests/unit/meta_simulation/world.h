#pragma once

#include <deque>
#include <map>
#include <optional>

#include "rpc/server.h"
#include "support/raft_simulator.h"

// The simulation links the real metadata server and client against its own definitions of the
// clocks, the random source, rpc::Runtime, Channel, Server, WorkerPool and RocksStore. Those
// definitions act on the one World that exists.
namespace exnode::simulation {

/// One incarnation of a daemon.
struct Process {
  NodeId host;  ///< Its RPC address is this number.
  rpc::Credentials credentials;
  std::string name;  ///< If set, it replaces the one in `credentials`.
  bool is_alive = true;
  bool is_paused = false;
  std::vector<rpc::Task> delayed_tasks;  ///< Became due during the pause.
  Duration wall_clock_offset{};
  std::map<uint16_t, rpc::Server::RawHandler> handlers;
};

/// Simulated time, processes and network, on one thread. A run is determined by its seed.
class World {
 public:
  /// Hosts 1 to kMetaNodeCount run the first metadata nodes.
  static constexpr NodeId kMetaNodeCount = 3;

  World(uint64_t seed, const raft::Options& options, raft::SimulatedStores& stores);
  ~World();
  /// Returns null outside a simulation.
  static World* get_instance();

  /// Starts a process on `host` and makes it the current one.
  Process& start_process(NodeId host, rpc::Role role);
  /// Returns the last process that was started on `host`.
  Process& get_process(NodeId host) const { return *processes_by_host_.at(host); }
  Process& get_current_process() const { return *current_process_; }
  void enter_process(Process& process) { current_process_ = &process; }
  /// Kills all processes and drops all events, so that their objects can be destroyed.
  void shut_down();

  /// Runs `task` in `process` after `delay` and after any pause, unless the process has died.
  void schedule(Process& process, Duration delay, rpc::Task task);
  /// Like SIGSTOP and a later SIGCONT; has no effect during another pause.
  void pause_process(Process& process, Duration duration);
  /// Returns the delays with which the copies of a message arrive; none if it is lost.
  std::vector<Duration> draw_deliveries(const Process& sender, NodeId recipient);

  /// Returns the monotonic clock of the current process. That of a dead process stays at 0, so
  /// that its destructors wait for no deadline.
  TimePoint get_process_time() const;
  raft::Simulator& get_simulator() { return *simulator_; }
  uint64_t draw_number(uint64_t limit) { return random_() % limit; }
  bool draw_percent(uint64_t percent) { return draw_number(100) < percent; }
  Duration draw_duration(Duration limit) { return Duration(draw_number(limit.count() + 1)); }

  /// Adds `bytes` and the current time to the hash by which two runs are compared.
  void add_to_trace(std::string_view bytes);
  uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  std::mt19937_64 random_;
  uint64_t trace_hash_ = 0;
  std::deque<Process> processes_;
  std::map<NodeId, Process*> processes_by_host_;
  Process* current_process_ = nullptr;
  std::optional<raft::Simulator> simulator_;
};

}  // namespace exnode::simulation
