#include "migrator/migrator.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/utsname.h>

#include <future>

#include "client/meta/remote_meta_client.h"
#include "common/background_thread.h"
#include "common/huge_page_pool.h"
#include "common/metrics.h"
#include "common/polling.h"
#include "migrator/claim_pool.h"
#include "migrator/copy.h"
#include "migrator/repair.h"
#include "migrator/swap_executor.h"
#include "rpc/error_conversion.h"

namespace exnode::migrator {
namespace {

constexpr size_t kMaxPacedClaimCount = 32;

std::string get_host_name(const MigratorConfig& config) {
  utsname system{};
  uname(&system);
  return config.host.empty() ? system.nodename : config.host;
}

uint32_t get_worker_count(const MigratorConfig& config) {
  if (config.worker_count != 0) return config.worker_count;
  // A worker also waits for depots and shards, so even a small machine needs several.
  return std::clamp(get_core_count() / 4, 4, 8);
}

bool is_reservation_stale(ErrorCode code) {
  return code == ErrorCode::kReservationClosed || code == ErrorCode::kSessionExpired ||
         code == ErrorCode::kCapabilityExpired;
}

class Migrator : public Daemon {
 public:
  Migrator(const MigratorConfig& config, std::unique_ptr<rpc::Runtime> runtime,
           std::unique_ptr<client::MetaClient> meta, const rpc::Credentials& credentials)
      : runtime_(std::move(runtime)),
        transfer_runtime_(std::max(get_worker_count(config) / 2, 1U), "background-io"),
        meta_(std::move(meta)),
        probe_(*runtime_, credentials, config.encrypt_remote_data),
        depots_(*meta_, transfer_runtime_, credentials, config.encrypt_remote_data, config.host),
        reservations_(*meta_, depots_, *runtime_, pb::PRIORITY_MIGRATION),
        host_(get_host_name(config)),
        claims_(*meta_, waits_, config.host),
        swaps_(get_worker_count(config)) {
    register_copy_metrics();
    transfer_runtime_.lower_priority();
    for (uint32_t count = get_worker_count(config); count > 0; --count) {
      workers_.emplace_back([this] { run_worker(); });
    }
  }
  ~Migrator() override { claims_.abandon_claims(); }

 private:
  void run_worker() {
    pthread_setname_np(pthread_self(), "worker");
    while (auto assignment = claims_.take_claim()) {
      if (assignment->claim.copy().duration_ms() != 0) {
        if (try_start_paced_claim(*assignment)) continue;
        assignment->claim.mutable_copy()->clear_duration_ms();
      }
      run_claim(std::move(*assignment));
    }
  }

  /// A paced copy mostly sleeps. On a worker, it would delay other jobs and repairs.
  bool try_start_paced_claim(const ClaimPool::Assignment& assignment) {
    const std::lock_guard lock(paced_mutex_);
    std::erase_if(paced_claims_, [](const std::future<void>& claim) {
      return claim.wait_for(0s) == std::future_status::ready;
    });
    if (paced_claims_.size() >= kMaxPacedClaimCount) return false;
    paced_claims_.push_back(
        std::async(std::launch::async, [this, assignment] { run_claim(assignment); }));
    return true;
  }

  void run_claim(ClaimPool::Assignment assignment) {
    std::optional<UrgentWorkScope> urgency;
    if (assignment.context.priority == pb::PRIORITY_REPAIR) urgency.emplace();
    set_background_thread(true);
    const TimePoint start_time = Clock::now();
    const auto& [context, claim] = assignment;
    if (claim.has_repair()) {
      return finish_claim(assignment, start_time,
                          execute_repair(get_services(), context, claim.repair()));
    }
    auto copy = claim.has_copy() ? execute_copy(get_services(), context, claim.copy())
                                 : make_error(ErrorCode::kUnsupportedVersion,
                                              "the claim has an unknown kind of order");
    if (!copy) return finish_claim(assignment, start_time, std::unexpected(copy.error()));
    set_background_thread(false);
    const ShardId shard = context.shard;
    WaitMeter meter(waits_, depots_, probe_, host_, shard, claim.copy().queue());
    const TimePoint swap_time = Clock::now();
    swaps_.run_swap(shard, [this, assignment = std::move(assignment), start_time,
                            copy = std::move(*copy)] { run_swap(assignment, start_time, copy); });
    meter.record_shard_wait(swap_time);
  }

  void run_swap(const ClaimPool::Assignment& assignment, TimePoint start_time,
                const CopiedSegment& copy) {
    set_background_thread(assignment.context.priority != pb::PRIORITY_REPAIR);
    const Status status = execute_swap(*meta_, assignment.context, assignment.claim.copy(), copy);
    const UnreadableFiles& unreadable = copy.unreadable;
    if (!status || unreadable.inodes.empty()) return finish_claim(assignment, start_time, status);
    pb::ClaimResult result;
    result.mutable_unreadable_inodes()->Add(unreadable.inodes.begin(), unreadable.inodes.end());
    for (const InodeId inode : unreadable.inodes) {
      if (!unreadable.unavailable_inodes.contains(inode)) result.add_damaged_inodes(inode);
    }
    finish_claim(assignment, start_time, std::unexpected(unreadable.first_error),
                 std::move(result));
  }

  void finish_claim(const ClaimPool::Assignment& assignment, TimePoint start_time,
                    const Status& status, pb::ClaimResult result = {}) {
    const ShardId shard = assignment.context.shard;
    result.set_claim(assignment.claim.id());
    if (!status) {
      spdlog::warn("claim failed: shard={} claim={} error={}", shard, result.claim(),
                   status.error());
      if (is_reservation_stale(status.error().code)) reservations_.discard_prefetched(shard);
      *result.mutable_error() = rpc::encode_error(status.error());
    }
    claim_seconds_.Observe(get_seconds(Clock::now() - start_time));
    set_background_thread(false);  // The heartbeats need the lock of `claims_`.
    claims_.finish_claim(shard, std::move(result));
  }

  Services get_services() { return {*meta_, depots_, reservations_, pace_, waits_, probe_, host_}; }

  const std::unique_ptr<rpc::Runtime> runtime_;  // For heartbeats and probes, at normal priority.
  rpc::Runtime transfer_runtime_;
  const std::unique_ptr<client::MetaClient> meta_;
  QueueProbe probe_;
  client::DepotPool depots_;
  client::ReservationPool reservations_;
  const std::string host_;
  MigrationRateLimiter pace_{*meta_, *runtime_};
  WaitLog waits_;
  prometheus::Histogram& claim_seconds_ =
      get_latency_histogram("exnode_migrator_claim_seconds", "Time to execute one order.");
  ClaimPool claims_;
  SwapExecutor swaps_;
  rpc::Timer trim_timer_ = runtime_->start_periodic_timer(
      HugePagePool::kTrimInterval,
      [&pool = HugePagePool::enable(/*needs_huge_pages=*/false)] { pool.trim(); });
  std::mutex paced_mutex_;
  std::vector<std::future<void>> paced_claims_;
  std::vector<std::jthread> workers_;
};

}  // namespace

Result<std::unique_ptr<Daemon>> start_migrator(const MigratorConfig& config) {
  const rpc::Credentials credentials = TRY(rpc::Credentials::load(config.credentials_dir));
  auto runtime = std::make_unique<rpc::Runtime>();
  auto meta =
      TRY(client::connect_meta_client(config, *runtime, credentials, client::kStartAttemptTimeout));
  return std::make_unique<Migrator>(config, std::move(runtime), std::move(meta), credentials);
}

}  // namespace exnode::migrator
