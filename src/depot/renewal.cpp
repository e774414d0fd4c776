#include "depot/renewal.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <random>

#include "common/metrics.h"
#include "common/random.h"
#include "depot/renewal_state.h"
#include "exnode/lineage_position.h"
#include "exnode/renewal_interval.h"
#include "protocol/operations/layout.h"
#include "rpc/send_batch.h"

namespace exnode::depot {
namespace {

constexpr Duration kCallTimeout = 10s;
/// A starting depot deletes nothing for this long. Depots that start with it may have seen later
/// metadata, and report that first.
constexpr Duration kStartReleaseDelay = kMinRenewalInterval + 500ms;
constexpr Duration kReleaseLogInterval = 1min;

/// Passes replies from I/O threads to the renewal thread. Outlives that thread.
class Mailbox {
 public:
  using Task = std::move_only_function<void()>;

  void push_task(Task task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    condition_.notify_one();
  }

  std::deque<Task> wait_for_tasks(const std::stop_token& stop_token, TimePoint deadline) {
    std::unique_lock lock(mutex_);
    condition_.wait_until(lock, stop_token, deadline, [&] { return !tasks_.empty(); });
    return std::exchange(tasks_, {});
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<Task> tasks_;
};

/// Runs the shards' rounds independently, so that an unreachable shard delays no other.
class RenewalLoop {
 public:
  RenewalLoop(DiskStore& store, client::MetaClient& meta, ShardClocks& clocks,
              PositionFile positions, client::SeenPositions& seen_positions, uint64_t cluster_id,
              DepotId depot, std::stop_token stop_token)
      : store_(store),
        meta_(meta),
        clocks_(clocks),
        positions_(std::move(positions)),
        seen_positions_(seen_positions),
        cluster_id_(cluster_id),
        table_(store, cluster_id, depot),
        stop_token_(std::move(stop_token)) {}

  void run(std::atomic<TimePoint>& due_time, std::atomic<bool>& is_release_blocked,
           std::atomic<bool>& has_checked_allocations) {
    while (!stop_token_.stop_requested()) {
      due_time = start_due_rounds();
      for (auto& task : mailbox_->wait_for_tasks(stop_token_, due_time)) task();
      is_release_blocked = std::ranges::any_of(schedules_, &Schedule::is_release_blocked);
      has_checked_allocations =
          has_checked_allocations ||
          (!schedules_.empty() && std::ranges::all_of(schedules_, &Schedule::has_finished_round));
    }
  }

 private:
  struct Schedule {
    bool is_running = false;
    bool has_finished_round = false;
    bool is_failing = false;
    bool is_rolled_back = false;
    bool is_release_blocked = false;
  };

  /// Starts the rounds of all shards at once, so that the requests to one metadata node share a
  /// write and a wake-up on each side. Returns when to call it again.
  TimePoint start_due_rounds() {
    const TimePoint now = Clock::now();
    // A round also reads the leaders' clocks.
    if (now >= next_expiry_check_time_) {
      next_expiry_check_time_ = now + kMinRenewalInterval;
      if (clocks_.take_expiry()) next_round_time_ = now;
    }
    if (now < next_round_time_) return std::min(next_round_time_, next_expiry_check_time_);
    log_releases(now);
    const auto cluster = meta_.get_cluster();
    const Duration interval = get_renewal_interval(*cluster);
    next_round_time_ = now + interval - draw_duration(interval / 4);
    for (ShardId shard = schedules_.size(); shard < cluster->get_shard_count(); ++shard) {
      schedules_.emplace_back();
      table_.get_leases(shard).set_position(positions_.get_position(shard));
    }
    if (std::exchange(has_new_data_, false)) {
      log_position_error(
          store_.get_device().run_small_operation([&] { return positions_.sync(); }));
    }
    table_.collect_changes();
    rpc::SendBatch batch;
    for (ShardId shard = 0; shard < schedules_.size(); ++shard) {
      for (const auto& position : store_.get_writer_positions().list_positions(shard)) {
        seen_positions_.add_position(cluster_id_, shard, position);
      }
      if (std::exchange(schedules_[shard].is_running, true)) continue;
      send_renewal(shard, table_.get_leases(shard).start_round());
    }
    return std::min(next_round_time_, next_expiry_check_time_);
  }

  void log_releases(TimePoint now) {
    const uint64_t release_count = store_.get_release_count();
    if (release_count == logged_release_count_ || now < next_release_log_time_) return;
    spdlog::info("deleted released allocations: count={} total_since_start={}",
                 release_count - logged_release_count_, release_count);
    logged_release_count_ = release_count;
    next_release_log_time_ = now + kReleaseLogInterval;
  }

  Duration draw_duration(Duration limit) {
    return Duration(std::uniform_int_distribution<Duration::rep>(0, limit.count())(random_));
  }

  /// Runs `handler` with the request and its reply on this thread; a failure ends the round.
  template <typename Request, typename Reply, typename Handler>
  void call_shard(const op::Operation<Request, Reply>& operation, ShardId shard,
                  const Request& request, Handler handler) {
    meta_.call_async(
        operation, shard, request, {.timeout = kCallTimeout, .stop_token = stop_token_},
        [this, mailbox = mailbox_, shard, request, handler](Result<Reply> reply) {
          mailbox->push_task([this, shard, request, handler, reply = std::move(reply)] {
            if (!reply) return fail_round(shard, reply.error());
            handler(request, *reply);
          });
        });
  }

  void send_renewal(ShardId shard, const pb::RenewLeasesRequest& request) {
    request_count_.Increment();
    call_shard(op::kRenewLeases, shard, request,
               [this, shard](const auto& sent, pb::RenewLeasesReply reply) {
                 clocks_.record_time(shard, reply.time_ns());
                 filter_releases(shard, reply);
                 const auto next_request = table_.get_leases(shard).handle_reply(sent, reply);
                 has_new_data_ |= !sent.unconfirmed().empty();
                 record_position(shard);
                 if (!next_request) return fail_round(shard, next_request.error());
                 if (*next_request) return send_renewal(shard, **next_request);
                 send_damage_report(shard);
               });
  }

  /// Older metadata still references what `reply` releases, such as the source of a migration, and
  /// takes the target for an orphan. So the evidence against it is durable before the deletion.
  Status store_release_position(ShardId shard, const pb::RenewLeasesReply& reply) {
    const auto& released = reply.statuses().released();
    const auto stored = std::ranges::find_if(
        released, [&](AllocationId id) { return store_.find_allocation(id).has_value(); });
    const ShardLeases& leases = table_.get_leases(shard);
    if (stored == released.end() || leases.indicates_rollback(reply)) return {};
    pb::LineagePosition position = leases.get_position();
    advance_position(position, reply.position());
    return store_.get_device().run_small_operation([&] {
      return positions_.commit_position(shard, position, store_.get_allocation_path(*stored));
    });
  }

  /// Removes the releases that must wait. The digests make a later round find them again.
  void filter_releases(ShardId shard, pb::RenewLeasesReply& reply) {
    // A backup covers all shards of a node, so a return to the newer metadata also undoes what the
    // shards without evidence of the rollback do meanwhile.
    if (Clock::now() < first_release_time_ ||
        std::ranges::any_of(schedules_, &Schedule::is_rolled_back)) {
      return reply.mutable_statuses()->clear_released();
    }
    if (reply.statuses().released().empty()) return;
    const Status status = store_release_position(shard, reply);
    schedules_[shard].is_release_blocked = !status;
    log_position_error(status);
    if (!status) reply.mutable_statuses()->clear_released();
  }

  void record_position(ShardId shard) {
    const ShardLeases& leases = table_.get_leases(shard);
    log_position_error(positions_.write_position(shard, leases.get_position()));
    seen_positions_.add_position(cluster_id_, shard, leases.get_position());
    const bool is_rolled_back = leases.is_rolled_back();
    if (std::exchange(schedules_[shard].is_rolled_back, is_rolled_back) == is_rolled_back) return;
    rolled_back_shard_count_.Set(std::ranges::count_if(schedules_, &Schedule::is_rolled_back));
    if (is_rolled_back) {
      spdlog::error(
          "the metadata of shard {} was rolled back, so all allocations are kept; "
          "run `exnode status`",
          shard);
    } else {
      spdlog::info("reclaiming the allocations that shard {} releases again", shard);
    }
  }

  void log_position_error(const Status& status) {
    if (status || status.error().message == last_position_error_) return;
    last_position_error_ = status.error().message;
    spdlog::error("cannot store the positions of the shards: {}", last_position_error_);
  }

  void send_damage_report(ShardId shard) {
    const auto report = table_.get_leases(shard).make_damage_report();
    if (!report) return finish_round(shard);
    call_shard(op::kReportDamage, shard, *report, [this, shard](const auto& sent, const auto&) {
      spdlog::warn("reported {} missing, short or damaged allocations to shard {}, such as {:x}",
                   sent.allocations_size(), shard, sent.allocations(0));
      damage_count_.Increment(sent.allocations_size());
      table_.get_leases(shard).acknowledge_damage_report(sent);
      send_damage_report(shard);
    });
  }

  void finish_round(ShardId shard) {
    schedules_[shard].has_finished_round = true;
    schedules_[shard].is_running = false;
    if (std::exchange(schedules_[shard].is_failing, false)) {
      failing_shard_count_.Decrement();
      spdlog::info("lease renewal with shard {} works again", shard);
    }
    const size_t count = table_.count_unknown_allocations(meta_.get_cluster()->get_shard_count());
    if (double(count) > unknown_count_.Value()) {
      spdlog::error("keeping {} allocations that no shard has issued; the metadata may be outdated",
                    count);
    }
    unknown_count_.Set(double(count));
  }

  void fail_round(ShardId shard, const Error& error) {
    schedules_[shard].is_running = false;
    if (stop_token_.stop_requested() || std::exchange(schedules_[shard].is_failing, true)) return;
    failing_shard_count_.Increment();
    spdlog::warn("lease renewal with shard {} failed, so its allocations are kept: {}", shard,
                 error);
  }

  DiskStore& store_;
  client::MetaClient& meta_;
  ShardClocks& clocks_;
  PositionFile positions_;
  client::SeenPositions& seen_positions_;
  const uint64_t cluster_id_;
  /// A position since the last sync may be the first to cover a commit to one of the allocations.
  bool has_new_data_ = false;
  std::string last_position_error_;
  LeaseTable table_;
  std::stop_token stop_token_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::vector<Schedule> schedules_;  ///< By shard.
  std::minstd_rand random_{generate_random_id()};
  TimePoint next_round_time_ = Clock::now() + draw_duration(kMinRenewalInterval);
  TimePoint next_expiry_check_time_;
  uint64_t logged_release_count_ = 0;
  TimePoint next_release_log_time_;
  const TimePoint first_release_time_ = Clock::now() + kStartReleaseDelay;

  prometheus::Counter& request_count_ =
      get_counter("exnode_depot_renewal_requests_total", "Lease renewal requests sent to shards");
  prometheus::Counter& damage_count_ =
      get_counter("exnode_depot_reported_damage_total", "Allocations reported for repair");
  prometheus::Gauge& unknown_count_ =
      get_gauge("exnode_depot_unknown_allocations", "Kept allocations that no shard has issued");
  prometheus::Gauge& rolled_back_shard_count_ = get_gauge(
      "exnode_depot_rolled_back_shards", "Shards whose metadata is older than depots have seen");
  prometheus::Gauge& failing_shard_count_ =
      get_gauge("exnode_depot_unrenewed_shards", "Shards whose last lease renewal failed");
};

}  // namespace

LeaseRenewer::LeaseRenewer(DiskStore& store, client::MetaClient& meta, ShardClocks& clocks,
                           PositionFile positions, client::SeenPositions& seen_positions,
                           uint64_t cluster_id, DepotId depot)
    : thread_([this, &store, &meta, &clocks, positions = std::move(positions), &seen_positions,
               cluster_id, depot](const std::stop_token& stop_token) mutable {
        pthread_setname_np(pthread_self(), "renewal");
        RenewalLoop(store, meta, clocks, std::move(positions), seen_positions, cluster_id, depot,
                    stop_token)
            .run(due_time_, is_release_blocked_, has_checked_allocations_);
      }) {}

}  // namespace exnode::depot
