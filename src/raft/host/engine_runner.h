#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "common/polling.h"
#include "pacing/device_scheduler.h"
#include "raft/core/engine.h"
#include "raft/host.h"
#include "raft/log/shared_log.h"

namespace exnode::raft {

/// Stops the process if `status` is an error. For failures after which the disk's state is unknown.
void exit_on_error(const Status& status, std::string_view operation);

/// What the EngineRunner tells one group's threads.
struct GroupSignals {
  std::atomic<TimePoint> lease_expiry{};
  std::atomic<NodeId> leader = 0;
  PollableCondition<> task_ready;
  // Guarded by the EngineRunner's lock.
  ReplicaDriver* driver = nullptr;  ///< Null unless the replica is open.
  std::weak_ptr<StateMachine> machine;
  std::filesystem::path install_directory;
  TimePoint next_follower_wake_time;
};

/// Runs an Engine on real threads, sockets and files. Whichever thread has an input takes the lock,
/// gives it to the Engine and calls dispatch(), so only the log write needs a thread of its own.
class EngineRunner : public std::enable_shared_from_this<EngineRunner> {
 public:
  using Lock = std::unique_lock<std::mutex>;

  EngineRunner(HostOptions options, rpc::Runtime& runtime, rpc::Credentials credentials);

  /// Recovers the log and creates the Engine, without replicas.
  Result<StoredNode> recover();
  /// `handle_missing_group` is called with the lock held.
  void start(std::function<bool()> is_overloaded,
             std::function<void(GroupId)> handle_missing_group);
  /// Finishes the pending writes and closes the log. All groups must be detached.
  void stop();

  /// Takes the lock and brings the Engine's time up to date.
  Lock lock_engine();
  void handle_envelope(const pb::RaftEnvelope& envelope);
  /// Returns a connection that does not delay envelopes, or null if `node` has no address.
  std::unique_ptr<rpc::Channel> open_channel(NodeId node);

  // These require the lock.
  bool is_running() const { return is_running_; }
  Engine& get_engine() { return *engine_; }
  void update_time() { engine_->set_time(Clock::now()); }
  void attach_group(GroupId group, GroupSignals& signals);
  void detach_group(GroupId group) { groups_.erase(group); }
  GroupSignals* find_signals(GroupId group);
  /// Carries out the Engine's outputs. Releases the lock while it sends.
  void dispatch(Lock& lock);
  void wait_for_log_write(Lock& lock);
  /// Waits until `is_done()`, which is evaluated after each dispatch().
  bool wait_until(Lock& lock, Duration timeout, const std::function<bool()>& is_done) {
    return dispatched_.wait_for(lock, timeout, is_done);
  }

  const HostOptions& get_options() const { return options_; }

 private:
  void wake_log_thread() { write_ready_.notify_one(); }
  void run_log_thread();
  void write_log(Lock& lock);
  void send_envelopes(Lock& lock);
  void send_witness_request(const pb::WitnessRequest& request);
  rpc::Channel* get_channel(NodeId node);
  void sample_unfinished_write();

  const HostOptions options_;
  rpc::Runtime& runtime_;
  const rpc::Credentials credentials_;
  std::unique_ptr<DeviceScheduler> pacer_;
  std::unique_ptr<LogDevice> device_;
  std::unique_ptr<SharedLog> log_;
  std::thread log_thread_;
  rpc::Timer tick_timer_;

  std::mutex mutex_;
  PollableCondition<> write_ready_;
  std::condition_variable dispatched_;
  std::unique_ptr<Engine> engine_;
  std::map<GroupId, GroupSignals*> groups_;
  std::function<void(GroupId)> handle_missing_group_;
  bool is_running_ = false;
  uint64_t started_write_count_ = 0;
  uint64_t finished_write_count_ = 0;
  TimePoint write_sample_time_;  ///< The start of the write in progress, or its last sample.
  std::vector<pb::RaftEnvelope> unsent_envelopes_;
  std::vector<pb::WitnessRequest> unsent_witness_requests_;
  bool is_sending_ = false;  ///< One thread sends for all, which keeps envelopes in order.
  std::map<NodeId, std::unique_ptr<rpc::Channel>> channels_;  ///< Belongs to the sending thread.
};

}  // namespace exnode::raft
