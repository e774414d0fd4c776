#pragma once

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "common/buffer.h"
#include "exnode/policy.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/server/file_system_modules.h"
#include "meta/work/jobs/job_table.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/work.h"
#include "support/test_shards.h"

namespace exnode::meta {

inline constexpr PolicyId kMirror = 1;
inline constexpr PolicyId kCapacity = 2;
inline constexpr PolicyId kArchive = 3;

/// The real namespace, layout and work modules, with a mount and a migrator that move no bytes.
class WorkTest : public testing::Test {
 protected:
  static constexpr uint32_t kShardCount = 3;

  explicit WorkTest(uint32_t format_version = op::kFormatVersion)
      : shards_(make_file_system_modules(), make_map(format_version)) {
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      sessions_.push_back(shards_.open_session(shard, /*is_mount=*/false));
    }
  }

  static pb::ClusterMap make_map(uint32_t format_version) {
    pb::ClusterMap map = make_test_map(kShardCount);
    map.set_format_version(format_version);
    return map;
  }

  Caller get_caller(ShardId shard) const { return {.session = sessions_[shard], .name = "client"}; }

  template <typename Request, typename Reply>
  Reply call(const op::Operation<Request, Reply>& operation, ShardId shard,
             const Request& request) {
    Result<Reply> reply = shards_.call(operation, shard, request, get_caller(shard));
    if (!reply) throw std::runtime_error(fmt::format("{}: {}", operation.name, reply.error()));
    return std::move(*reply);
  }

  InodeId create_inode(InodeId directory, const std::string& name, uint32_t mode, ShardId shard,
                       uint32_t user) {
    pb::CreateRequest request;
    request.set_directory(directory);
    request.set_name(name);
    request.set_mode(mode);
    request.set_uid(user);
    request.set_target_shard(shard);
    return call(op::kCreate, get_shard(directory), request).inode().id();
  }
  InodeId create_directory(InodeId parent, const std::string& name, ShardId shard,
                           uint32_t user = 0) {
    return create_inode(parent, name, S_IFDIR | 0755, shard, user);
  }
  InodeId create_file(InodeId directory, const std::string& name, uint64_t size,
                      uint32_t user = 0) {
    const InodeId file = create_inode(directory, name, S_IFREG | 0644, 0, user);
    if (size > 0) write_range(file, 0, size);
    return file;
  }
  void remove_file(InodeId directory, const std::string& name) {
    pb::RemoveRequest request;
    request.set_directory(directory);
    request.set_name(name);
    call(op::kRemove, get_shard(directory), request);
  }

  pb::Segment reserve_segment(ShardId shard, PolicyId policy, bool is_staged = false) {
    pb::ReserveRequest request;
    request.set_policy(policy);
    request.set_is_staged(is_staged);
    request.set_count(1);
    return call(op::kReserve, shard, request).segments(0);
  }
  static pb::SegmentProgress make_progress(const pb::Segment& segment, uint64_t length) {
    pb::SegmentProgress progress;
    progress.set_segment(segment.id());
    progress.set_length(length);
    progress.mutable_checksums()->Resize(segment.fragments_size(), 0);
    return progress;
  }
  void close_reservation(SegmentId segment) {
    pb::KeepReservationsRequest request;
    request.add_finished(segment);
    call(op::kKeepReservations, get_shard(segment), request);
  }
  /// Maps the range to a new segment of the file's policy.
  pb::Segment write_range(InodeId file, uint64_t offset, uint64_t length, bool is_staged = false) {
    const pb::Segment segment =
        reserve_segment(get_shard(file), get_inode(file).policy(), is_staged);
    pb::CommitWriteRequest request;
    request.set_inode(file);
    *request.add_progress() = make_progress(segment, length);
    pb::Extent& extent = *request.add_extents();
    extent.set_offset(offset);
    extent.set_length(length);
    extent.set_segment(segment.id());
    call(op::kCommitWrite, get_shard(file), request);
    close_reservation(segment.id());
    return segment;
  }

  pb::Inode get_inode(InodeId id) {
    return find_inode(shards_.get_store(get_shard(id)), id).value();
  }
  std::vector<Extent> list_extents(InodeId file) {
    std::vector<Extent> extents;
    scan_extents(shards_.get_store(get_shard(file)), file, 0, kEndOfOffsets,
                 [&](const Extent& extent) {
                   extents.push_back(extent);
                   return true;
                 });
    return extents;
  }
  pb::Segment get_segment(SegmentId id) {
    return find_segment(shards_.get_store(get_shard(id)), id).value().segment();
  }
  bool is_migrated(InodeId file, PolicyId policy) {
    return get_inode(file).policy() == policy &&
           std::ranges::all_of(list_extents(file), [&](const Extent& extent) {
             return is_in_policy_layout(get_segment(extent.segment), policy);
           });
  }

  Status set_policy(InodeId inode, PolicyId policy, uint32_t user = 0) {
    pb::SetPolicyRequest request;
    request.set_inode(inode);
    request.set_policy(policy);
    TRY(shards_.call(op::kSetPolicy, get_shard(inode), request, {.user = user}));
    return {};
  }
  static pb::StartJobRequest make_job_request(InodeId root, PolicyId policy) {
    pb::StartJobRequest request;
    request.add_roots(root);
    request.set_policy(policy);
    request.set_is_recursive(true);
    return request;
  }
  uint64_t start_job(InodeId root, PolicyId policy, uint32_t user = 0) {
    return shards_.call(op::kStartJob, 0, make_job_request(root, policy), {.user = user})
        .value()
        .id();
  }
  pb::Job get_job(uint64_t id) {
    pb::GetJobRequest request;
    request.set_job(id);
    return call(op::kGetJob, 0, request);
  }
  void set_job_state(uint64_t id, pb::Job::State state) {
    pb::UpdateJobRequest request;
    request.set_job(id);
    request.set_state(state);
    call(op::kUpdateJob, 0, request);
  }
  pb::WorkStatus get_status(ShardId shard) { return call(op::kGetWorkStatus, shard, pb::Empty()); }

  /// Returns a claim with ID 0 if the poll times out.
  pb::Claim poll_claim(ShardId shard) {
    call(op::kWaitForWork, shard, pb::WaitForWorkRequest());
    return call(op::kTakeClaim, shard, pb::TakeClaimRequest());
  }
  /// Takes a claim as soon as the shard announces work; `claim` has ID 0 if the poll times out.
  void start_poll(ShardId shard, std::optional<pb::Claim>& claim) {
    shards_.call_async(op::kWaitForWork, shard, {}, get_caller(shard),
                       [this, shard, &claim](const Result<pb::WaitForWorkReply>& reply) {
                         if (!reply || !reply->has_work()) {
                           claim.emplace();
                           return;
                         }
                         shards_.call_async(op::kTakeClaim, shard, {}, get_caller(shard),
                                            [&claim](Result<pb::Claim> taken) {
                                              claim = taken.value_or(pb::Claim());
                                            });
                       });
  }
  void report_result(ShardId shard, const pb::ClaimResult& result) {
    pb::ReportClaimsRequest request;
    *request.add_finished() = result;
    call(op::kReportClaims, shard, request);
  }
  pb::SwapReply execute_copy(ShardId shard, const pb::CopyOrder& order) {
    const pb::Segment target = reserve_segment(shard, order.policy(), order.is_staged());
    pb::SwapClaimRequest request;
    request.set_queue(order.queue());
    uint64_t length = 0;
    for (const pb::CopyRange& range : order.ranges()) {
      pb::FileSwap& file = *request.mutable_swap()->add_files();
      file.set_inode(range.inode());
      pb::SwapRange& swap = *file.add_ranges();
      *swap.mutable_source() = range.source();
      swap.set_target_segment(target.id());
      swap.set_target_offset(length);
      length += range.source().length();
    }
    *request.mutable_swap()->add_progress() = make_progress(target, length);
    request.mutable_swap()->add_finished_reservations(target.id());
    request.mutable_swap()->set_is_compaction(order.is_compaction());
    copied_bytes_ += length;
    return call(op::kSwapClaim, shard, request);
  }
  /// Copies the whole segment of `order`, and returns the request that swaps it.
  pb::SwapSegmentRequest copy_segment(ShardId shard, const pb::CopyOrder& order) {
    pb::SwapSegmentRequest request;
    request.set_queue(order.queue());
    request.set_segment(order.segments(0).id());
    request.set_prepared_swap(order.prepared_swap());
    *request.mutable_progress() =
        make_progress(reserve_segment(shard, order.policy()), order.segments(0).length());
    copied_bytes_ += order.segments(0).length();
    return request;
  }

  void execute_repair(ShardId shard, const pb::RepairOrder& order) {
    for (const AllocationId allocation : order.allocations()) {
      pb::ReserveFragmentRequest reservation;
      reservation.set_segment(order.segment());
      reservation.set_allocation(allocation);
      *reservation.mutable_excluded_depots() = order.excluded_depots();
      pb::ReplaceFragmentRequest request;
      request.set_segment(order.segment());
      request.set_allocation(
          call(op::kReserveFragment, shard, reservation).replacement().allocation());
      call(op::kReplaceFragment, shard, request);
    }
  }
  void execute_claim(ShardId shard, const pb::Claim& claim) {
    if (claim.copy().prepared_swap() != 0) {
      call(op::kSwapSegment, shard, copy_segment(shard, claim.copy()));
    } else if (claim.has_copy()) {
      execute_copy(shard, claim.copy());
    }
    if (claim.has_repair()) execute_repair(shard, claim.repair());
    pb::ClaimResult result;
    result.set_claim(claim.id());
    report_result(shard, result);
  }

  /// Keeps one poll pending on each shard and executes what they return, without passing time.
  void execute_available_claims() {
    for (bool has_executed = true; std::exchange(has_executed, false);) {
      for (ShardId shard = 0; shard < kShardCount; ++shard) {
        PollSlot& slot = poll_slots_[shard];
        if (!std::exchange(slot.is_pending, true)) start_poll(shard, slot.claim);
        shards_.run_until_idle();
        if (!slot.claim) continue;
        const pb::Claim claim = *std::exchange(slot, {}).claim;
        if (claim.id() != 0) execute_claim(shard, claim);
        has_executed = true;
      }
    }
  }
  void run_migrator_for(Duration duration) {
    for (const TimePoint end = shards_.get_time() + duration; shards_.get_time() < end;) {
      execute_available_claims();
      shards_.advance_time(kTickInterval);
    }
  }
  pb::Job run_job(uint64_t id, Duration timeout = 60s) {
    const TimePoint deadline = shards_.get_time() + timeout;
    for (execute_available_claims(); !has_ended(get_job(id)) && shards_.get_time() < deadline;) {
      shards_.advance_time(kTickInterval);
      execute_available_claims();
    }
    return get_job(id);
  }

  void edit_depot(DepotId depot, const std::function<void(pb::DepotInfo&)>& edit) {
    pb::ClusterMap map = shards_.get_cluster().get_map();
    map.set_version(map.version() + 1);
    edit(*map.mutable_depots(static_cast<int>(depot) - 1));
    shards_.set_cluster(std::move(map));
  }
  void set_depot_state(DepotId depot, pb::DepotState state) {
    edit_depot(depot, [&](pb::DepotInfo& info) { info.set_state(state); });
  }

  size_t count_records(ShardId shard, WorkTable table) {
    size_t count = 0;
    const Key prefix = make_work_key(table);
    shards_.get_store(shard).scan(prefix, prefix, [&](auto, auto) { return ++count > 0; });
    return count;
  }

  size_t count_tasks(ShardId shard) {
    size_t count = 0;
    for (const pb::WorkQueue& queue : list_queues(shards_.get_store(shard))) {
      TaskReader(shards_.get_store(shard), queue).scan_tasks(0, [&](auto, auto&) {
        return ++count > 0;
      });
    }
    return count;
  }

  struct PollSlot {
    bool is_pending = false;
    std::optional<pb::Claim> claim;
  };
  std::array<PollSlot, kShardCount> poll_slots_;
  TestShards shards_;
  std::vector<SessionId> sessions_;
  uint64_t copied_bytes_ = 0;
};

}  // namespace exnode::meta
