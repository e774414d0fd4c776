// Runs one shard's real planning against simulated migrators on 120 hosts with 600 depots.
#include <ctime>
#include <set>

#include "exnode/wait_profile.h"
#include "rpc/error_conversion.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

class OrderSimulationTest : public WorkTest {
 protected:
  static constexpr size_t kHostCount = 120;
  static constexpr size_t kWorkerCount = 4;
  static constexpr size_t kFileCount = 8192;
  static constexpr double kWorkerRate = 30e6;  ///< Bytes a second; 14.4 GB/s in all.

  struct Copy {
    pb::Claim claim;
    TimePoint end_time;
  };
  struct Migrator {
    Caller caller;
    double worker_rate = kWorkerRate;
    bool is_isolated = false;  ///< All its copies fail.
    bool has_work = false;
    bool is_polling = false;
    std::vector<Copy> copies;
  };

  OrderSimulationTest() {
    pb::ClusterMap map = shards_.get_cluster().get_map();
    map.set_version(map.version() + 1);
    const pb::DepotInfo prototype = map.depots(0);
    map.clear_depots();
    for (size_t index = 0; index < kHostCount; ++index) {
      Migrator& migrator = migrators_.emplace_back(get_caller(0));
      migrator.caller.name = fmt::format("host{}", index);
      for (const char* tier : {"ssd", "ssd", "capacity", "capacity", "capacity"}) {
        pb::DepotInfo& depot = *map.add_depots() = prototype;
        depot.set_id(map.depots_size());
        depot.set_name(fmt::format("depot{}", depot.id()));
        depot.set_host(migrator.caller.name);
        depot.set_tier(tier);
      }
    }
    shards_.set_cluster(std::move(map));
  }

  /// Writes files of log-normal sizes with a mean of 4 MiB to shard 0, as 128 mounts would.
  void write_files(size_t file_count) {
    struct OpenSegment {
      pb::Segment segment;
      uint64_t length = 0;
    };
    std::vector<OpenSegment> open_segments(128);
    std::mt19937 random(1);
    constexpr double kSigma = 1.5;
    std::lognormal_distribution<double> sizes(std::log(4.0 * kMiB) - kSigma * kSigma / 2, kSigma);
    for (size_t index = 0; index < file_count; ++index) {
      const InodeId file = files_.emplace_back(create_file(kRootInode, std::to_string(index), 0));
      const auto size = 1 + static_cast<uint64_t>(sizes(random));
      total_bytes_ += size;
      for (uint64_t offset = 0; offset < size; offset += 8 * kMiB) {
        OpenSegment& open = open_segments[random() % open_segments.size()];
        if (open.length == 0) open.segment = reserve_segment(0, kMirror);
        pb::CommitWriteRequest request;
        request.set_inode(file);
        pb::Extent& extent = *request.add_extents();
        extent.set_offset(offset);
        extent.set_length(std::min<uint64_t>(size - offset, 8 * kMiB));
        extent.set_segment(open.segment.id());
        extent.set_segment_offset(open.length);
        open.length += extent.length();
        *request.add_progress() = make_progress(open.segment, open.length);
        call(op::kCommitWrite, 0, request);
        if (open.length < 16 * kMiB) continue;
        close_reservation(std::exchange(open, {}).segment.id());
      }
    }
    for (const OpenSegment& open : open_segments) {
      if (open.length != 0) close_reservation(open.segment.id());
    }
  }

  void start_copy(Migrator& migrator, pb::Claim claim) {
    std::set<SegmentId> local_segments;
    for (const pb::Segment& segment : claim.copy().segments()) {
      for (const pb::Fragment& fragment : segment.fragments()) {
        if (shards_.get_cluster().find_depot(fragment.depot())->host() == migrator.caller.name) {
          local_segments.insert(segment.id());
        }
      }
    }
    double byte_count = 0;
    for (const pb::CopyRange& range : claim.copy().ranges()) {
      byte_count += static_cast<double>(range.source().length());
      if (local_segments.contains(range.source().segment())) {
        local_bytes_ += range.source().length();
      }
    }
    ++order_count_;
    started_bytes_ += static_cast<uint64_t>(byte_count);
    const double rate = migrator.worker_rate / (started_bytes_ > slow_start_bytes_ ? 10 : 1);
    auto duration = std::chrono::duration_cast<Duration>(1s * byte_count / rate);
    if (std::ranges::count(claim.copy().ranges(), slow_file_, &pb::CopyRange::inode) != 0) {
      duration += 60s;
      ++slow_file_copy_count_;
    }
    migrator.copies.push_back({std::move(claim), shards_.get_time() + duration});
  }

  /// Follows ClaimPool. Returns true if it has asked for a claim.
  bool request_claim(Migrator& migrator) {
    if (migrator.is_polling || migrator.copies.size() == kWorkerCount) return false;
    if (!migrator.has_work) {
      pb::WaitForWorkRequest request;
      request.set_host(migrator.caller.name);
      migrator.is_polling = true;
      shards_.call_async(op::kWaitForWork, 0, request, migrator.caller,
                         [&migrator](const Result<pb::WaitForWorkReply>& reply) {
                           migrator.is_polling = false;
                           migrator.has_work = reply && reply->has_work();
                         });
      return false;
    }
    pb::TakeClaimRequest request;
    request.set_host(migrator.caller.name);
    const std::clock_t start_clock = std::clock();
    pb::Claim claim = shards_.call(op::kTakeClaim, 0, request, migrator.caller).value();
    claim_clocks_ += std::clock() - start_clock;
    migrator.has_work = claim.id() != 0;
    if (migrator.has_work) start_copy(migrator, std::move(claim));
    return true;
  }

  void report_copies(Migrator& migrator) {
    if (migrator.copies.empty()) return;
    pb::ReportClaimsRequest request;
    if (bottleneck_) {
      pb::QueueWaits& report = *request.add_queue_waits();
      report.set_queue(migrator.copies.front().claim.copy().queue());
      *report.add_waits() = make_wait(*bottleneck_, migrator.caller.name, {}, 0.1);
    }
    std::erase_if(migrator.copies, [&](const Copy& copy) {
      if (copy.end_time > shards_.get_time()) {
        request.add_active(copy.claim.id());
        return false;
      }
      pb::ClaimResult& result = *request.add_finished();
      result.set_claim(copy.claim.id());
      if (migrator.is_isolated) {
        *result.mutable_error() = rpc::encode_error({ErrorCode::kTimeout, "no depot answers"});
      } else {
        execute_copy(0, copy.claim.copy());
      }
      return true;
    });
    const auto reply = shards_.call(op::kReportClaims, 0, request, migrator.caller).value();
    std::erase_if(migrator.copies, [&](const Copy& copy) {
      return std::ranges::count(reply.expired(), copy.claim.id()) != 0;
    });
  }

  /// Migrates the files to kCapacity. Returns the job's duration in simulated seconds.
  double run_migration() {
    for (Migrator& migrator : migrators_) request_claim(migrator);
    const TimePoint start_time = shards_.get_time();
    const uint64_t job = start_job(kRootInode, kCapacity);
    while (!has_ended(get_job(job)) && shards_.get_time() < start_time + 300s) {
      for (Migrator& migrator : migrators_) report_copies(migrator);
      for (bool has_asked = true; std::exchange(has_asked, false);) {
        for (Migrator& migrator : migrators_) has_asked |= request_claim(migrator);
      }
      shards_.advance_time(kTickInterval);
    }
    const double seconds = get_seconds(shards_.get_time() - start_time);
    shards_.restart_leader(0);  // Ends the polls, which refer to `migrators_`.
    shards_.run_until_idle();
    for (const InodeId file : files_) EXPECT_TRUE(is_migrated(file, kCapacity));
    const double gigabytes = static_cast<double>(total_bytes_) / 1e9;
    fmt::print("{:.0f} GB in {:.1f} s, {} orders, {:.1f}% local, {:.2f} CPU seconds in claims\n",
               gigabytes, seconds, order_count_, 100 * get_local_share(),
               static_cast<double>(claim_clocks_) / CLOCKS_PER_SEC);
    return seconds;
  }

  double get_local_share() const {
    return static_cast<double>(local_bytes_) / static_cast<double>(started_bytes_);
  }
  /// Returns the duration with all workers busy at kWorkerRate.
  double get_min_seconds() const {
    return static_cast<double>(total_bytes_) / (kHostCount * kWorkerCount * kWorkerRate);
  }

  std::deque<Migrator> migrators_;
  std::optional<Resource> bottleneck_;  ///< What all copies report to wait for.
  std::vector<InodeId> files_;
  uint64_t total_bytes_ = 0;
  uint64_t started_bytes_ = 0;
  uint64_t slow_start_bytes_ = UINT64_MAX;  ///< Later copies take ten times as long.
  InodeId slow_file_ = kNoInode;            ///< Delays each copy that includes it.
  uint64_t slow_file_copy_count_ = 0;
  uint64_t local_bytes_ = 0;
  uint64_t order_count_ = 0;
  std::clock_t claim_clocks_ = 0;
};

TEST_F(OrderSimulationTest, OneShardKeepsAllWorkersBusyWithLocalOrders) {
  write_files(kFileCount);

  EXPECT_LT(run_migration(), get_min_seconds() + 2);

  EXPECT_EQ(copied_bytes_, total_bytes_);
  EXPECT_GT(get_local_share(), 0.95);
  EXPECT_GT(total_bytes_ / order_count_, 18 * kMiB);
}

TEST_F(OrderSimulationTest, ScarceLinksOpenNoOrderToAnotherHostOfTheSourceTier) {
  write_files(kFileCount);
  bottleneck_ = pb::ResourceWait::RESOURCE_NETWORK;
  for (size_t index = 0; index < kHostCount; ++index) {
    migrators_[index].worker_rate = kWorkerRate / (index % 4 == 0 ? 2 : 8);
  }

  run_migration();

  EXPECT_GT(get_local_share(), 0.9);
}

TEST_F(OrderSimulationTest, JobEndsIfAllCopiesBecomeSlowAtItsEnd) {
  write_files(kFileCount);
  slow_start_bytes_ = total_bytes_ - 2 * kGiB;

  run_migration();

  EXPECT_LT(started_bytes_, total_bytes_ + 2 * kGiB);
}

TEST_F(OrderSimulationTest, CopyFromSlowSourceIsRevokedOnce) {
  write_files(512);
  slow_file_ = files_.front();

  run_migration();

  EXPECT_EQ(slow_file_copy_count_, 2);
}

TEST_F(OrderSimulationTest, OtherHostTakesTheOrderOfIsolatedSourceHosts) {
  write_files(1);
  const pb::Segment source = get_segment(list_extents(files_.front()).front().segment);
  for (const pb::Fragment& fragment : source.fragments()) {
    const std::string& host = shards_.get_cluster().find_depot(fragment.depot())->host();
    for (Migrator& migrator : migrators_) migrator.is_isolated |= migrator.caller.name == host;
  }

  EXPECT_LT(run_migration(), 10);
}

TEST_F(OrderSimulationTest, SlowMigratorDoesNotDelayTheJob) {
  write_files(kFileCount);
  migrators_[7].worker_rate = kWorkerRate / 20;

  EXPECT_LT(run_migration(), get_min_seconds() + 4);
}

}  // namespace
}  // namespace exnode::meta
