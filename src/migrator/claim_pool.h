#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "common/random.h"
#include "migrator/services.h"
#include "proto/work_claims.pb.h"

namespace exnode::migrator {

/// Takes one claim for each idle worker from the shards that have work, and keeps a long poll on
/// the others. Sends the heartbeats of the claims that it holds and reports their results.
/// Thread-safe.
class ClaimPool {
 public:
  struct Assignment {
    ClaimContext context;
    pb::Claim claim;
  };

  /// Prefers copies whose source is on `host`, unless it is empty.
  ClaimPool(client::MetaClient& meta, WaitLog& waits, std::string host);

  /// Blocks until there is a claim. Returns nothing after abandon_claims.
  std::optional<Assignment> take_claim();
  void finish_claim(ShardId shard, pb::ClaimResult result);
  /// Cancels all claims and takes no more.
  void abandon_claims();

 private:
  struct Shard {
    bool has_declined = false;  ///< Since the last claim from any shard.
    /// According to the last reply.
    bool has_work = true;
    bool is_poll_pending = false;  ///< A call of kWaitForWork or kTakeClaim.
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
    size_t pending_take_count = 0;
    bool has_changed = false;
    bool is_stopped = false;

    void request_calls();
    /// Counts the idle workers for which no claim is queued or requested.
    ptrdiff_t count_free_workers() const;
    void finish_poll(Shard& shard, bool has_reply, bool has_work);
    void handle_take_reply(ShardId id, Result<pb::Claim> reply);
    void handle_report_reply(ShardId id, int result_count,
                             const Result<pb::ReportClaimsReply>& reply);
  };
  using Calls = std::vector<std::function<void()>>;

  void run_calls(const std::stop_token& stop_token);
  void prepare_takes(Calls& calls);
  void prepare_wait(ShardId id, Shard& shard, Calls& calls);
  void prepare_report(ShardId id, Shard& shard, Calls& calls);

  client::MetaClient& meta_;
  WaitLog& waits_;
  const std::string host_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
  std::minstd_rand random_{generate_random_id()};
  std::jthread thread_;
};

}  // namespace exnode::migrator
