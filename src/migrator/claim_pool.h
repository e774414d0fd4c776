#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "migrator/services.h"
#include "proto/work_claims.pb.h"

namespace exnode::migrator {

/// Polls every shard for claims while a worker is idle, sends the heartbeats of the claims that it
/// holds and reports their results. Thread-safe.
class ClaimPool {
 public:
  struct Assignment {
    ClaimContext context;
    pb::Claim claim;
  };

  explicit ClaimPool(client::MetaClient& meta);

  /// Blocks until there is a claim. Returns nothing after abandon_claims.
  std::optional<Assignment> take_claim();
  void finish_claim(ShardId shard, pb::ClaimResult result);
  /// Cancels all claims and takes no more.
  void abandon_claims();

 private:
  struct Shard {
    bool is_poll_pending = false;
    bool is_report_pending = false;
    TimePoint next_poll_time;
    TimePoint next_heartbeat_time;
    std::map<uint64_t, std::stop_source> active_claims;
    std::vector<pb::ClaimResult> results;  ///< Not yet acknowledged.
  };
  /// Shared with the callbacks, which may outlive the pool.
  struct State {
    std::mutex mutex;
    std::condition_variable_any call_condition;
    std::condition_variable claim_condition;
    std::map<ShardId, Shard> shards;
    std::deque<Assignment> assignments;
    size_t idle_worker_count = 0;
    bool has_changed = false;
    bool is_stopped = false;

    void request_calls();
    void handle_poll_reply(ShardId id, Result<pb::Claim> reply);
    void handle_report_reply(ShardId id, int result_count,
                             const Result<pb::ReportClaimsReply>& reply);
  };
  using Calls = std::vector<std::function<void()>>;

  void run_calls(const std::stop_token& stop_token);
  void prepare_poll(ShardId id, Shard& shard, Calls& calls);
  void prepare_report(ShardId id, Shard& shard, Calls& calls);

  client::MetaClient& meta_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
  std::jthread thread_;
};

}  // namespace exnode::migrator
