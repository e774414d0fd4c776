#pragma once

#include <sys/stat.h>

#include "depot/renewal_state.h"
#include "exnode/extent_map.h"
#include "exnode/segment_geometry.h"
#include "meta/layout/keys.h"
#include "meta/layout/module.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/usage.h"
#include "protocol/operations/layout.h"
#include "support/memory_depot.h"
#include "support/test_shards.h"

namespace exnode::meta {

inline constexpr PolicyId kMirror = 1;
inline constexpr PolicyId kCapacity = 2;
inline constexpr PolicyId kArchive = 3;

/// One shard's layout module, with depots in memory and a writer's session.
class LayoutCluster {
 public:
  static constexpr ShardId kShard = 1;
  static constexpr Duration kLeasePeriod = 5s;

  struct RoundCost {
    size_t request_count = 0;
    size_t byte_count = 0;
  };

  explicit LayoutCluster(Registry registry = {})
      : shards(add_layout(std::move(registry)), make_map()), session(shards.open_session(kShard)) {
    for (const auto& depot : shards.get_cluster().get_map().depots()) restart_depot(depot.id());
  }

  template <typename Request, typename Reply>
  Result<Reply> call(const op::Operation<Request, Reply>& operation,
                     const std::type_identity_t<Request>& request) {
    return shards.call(operation, kShard, request, {.session = session});
  }
  const MemoryStore& get_store() const { return shards.get_store(kShard); }
  pb::Inode get_inode(InodeId id) const { return find_inode(get_store(), id).value(); }

  InodeId create_file(PolicyId policy = kMirror, uint32_t type = S_IFREG) {
    pb::Inode inode;
    inode.set_id(++last_inode_);
    inode.set_mode(type | 0644);
    inode.set_uid(1000);
    inode.set_policy(policy);
    shards.run_command(kShard, [&](CommandContext& context) { store_inode(context, inode); });
    return inode.id();
  }

  void set_policy(InodeId id, PolicyId policy) {
    pb::Inode inode = get_inode(id);
    shards.run_command(kShard, [&](CommandContext& context) {
      PolicyUsageEditor usage;
      usage.set_policy(context, inode, policy);
      store_inode_policy(context, inode);
      usage.flush(context.store);
    });
  }

  /// Runs the deletion hooks; the inode record stays.
  void delete_file(InodeId id) {
    const pb::Inode inode = get_inode(id);
    shards.run_command(
        kShard, [&](CommandContext& context) { publish_mutation(context, InodeDeleted{inode}); });
  }

  pb::Segment reserve_segment(PolicyId policy = kMirror, bool is_staged = false) {
    pb::ReserveRequest request;
    request.set_policy(policy);
    request.set_is_staged(is_staged);
    request.set_count(1);
    return call(op::kReserve, request).value().segments(0);
  }

  /// Grows the fragments on the depots. Fragment N gets the checksum `length` + N.
  pb::SegmentProgress store_bytes(const pb::Segment& segment, uint64_t length) {
    pb::SegmentProgress progress;
    progress.set_segment(segment.id());
    progress.set_length(length);
    for (int index = 0; index < segment.fragments_size(); ++index) {
      const pb::Fragment& fragment = segment.fragments(index);
      const uint64_t fragment_length = get_geometry(segment).get_fragment_length(index, length);
      if (fragment_length > 0)
        depots[fragment.depot()].append(fragment.allocation(), fragment_length);
      progress.add_checksums(length + index);
    }
    return progress;
  }

  Result<pb::CommitWriteReply> commit_extents(InodeId inode, const pb::SegmentProgress& progress,
                                              const std::vector<Extent>& extents,
                                              bool is_append = false) {
    pb::CommitWriteRequest request;
    request.set_inode(inode);
    request.set_is_append(is_append);
    *request.add_progress() = progress;
    for (const Extent& extent : extents) *request.add_extents() = to_proto(extent);
    return call(op::kCommitWrite, request);
  }

  void finish_reservation(ReservationId reservation) {
    pb::KeepReservationsRequest request;
    request.add_finished(reservation);
    CHECK(call(op::kKeepReservations, request));
  }

  /// Writes a range into a segment of its own, and closes that.
  pb::Segment write_range(InodeId inode, uint64_t offset, uint64_t length) {
    const pb::Segment segment = reserve_segment(get_inode(inode).policy());
    CHECK(commit_extents(inode, store_bytes(segment, length), {{offset, length, segment.id(), 0}}));
    finish_reservation(segment.id());
    return find_segment(get_store(), segment.id())->segment();
  }

  /// Returns the number of steps.
  size_t resize_file(InodeId inode, pb::ResizeRequest::Mode mode, uint64_t offset,
                     uint64_t length = 0) {
    pb::ResizeRequest request;
    request.set_inode(inode);
    request.set_mode(mode);
    request.set_offset(offset);
    request.set_length(length);
    size_t step_count = 1;
    while (!call(op::kResize, request).value().is_complete()) ++step_count;
    return step_count;
  }

  std::vector<Extent> read_extents(InodeId inode) {
    std::vector<Extent> extents;
    pb::GetLayoutRequest request;
    request.set_inode(inode);
    request.set_length(kEndOfOffsets);
    while (request.offset() != kEndOfOffsets) {
      const auto reply = call(op::kGetLayout, request).value();
      CHECK(reply.end_offset() > request.offset());
      for (const pb::Extent& extent : reply.extents()) {
        CHECK(std::ranges::count(reply.segments(), extent.segment(), &pb::Segment::id) == 1);
        extents.push_back(from_proto(extent));
      }
      request.set_offset(reply.end_offset());
    }
    return extents;
  }

  void restart_depot(DepotId depot) {
    depots[depot].take_changed_allocations();
    lease_tables.erase(depot);
    lease_tables.try_emplace(depot, depots[depot], shards.get_cluster().get_map().cluster_id(),
                             depot);
  }

  RoundCost run_renewal_round(DepotId depot) {
    lease_tables.at(depot).collect_changes();
    depot::ShardLeases& leases = lease_tables.at(depot).get_leases(kShard);
    RoundCost cost;
    for (std::optional request = leases.start_round(); request;) {
      const auto reply = call(op::kRenewLeases, *request).value();
      ++cost.request_count;
      cost.byte_count += request->ByteSizeLong() + reply.ByteSizeLong();
      request = leases.handle_reply(*request, reply).value_or(std::nullopt);
    }
    while (const auto report = leases.make_damage_report()) {
      CHECK(call(op::kReportDamage, *report));
      leases.acknowledge_damage_report(*report);
    }
    return cost;
  }

  void renew_all_depots() {
    for (const auto& [depot, table] : lease_tables) run_renewal_round(depot);
  }

  /// Advances the clock with a renewal of every depot after each quarter of a lease period.
  void run_lease_period() {
    for (int quarter = 0; quarter < 4; ++quarter) {
      shards.advance_time(kLeasePeriod / 4);
      renew_all_depots();
    }
  }

  size_t count_stored_allocations() const {
    size_t count = 0;
    for (const auto& [id, depot] : depots) count += depot.allocations.size();
    return count;
  }

  std::vector<SegmentId> list_index(void (*scan)(const Reader&, SegmentId, SegmentVisitor)) const {
    std::vector<SegmentId> segments;
    scan(get_store(), 0, [&](SegmentId segment) {
      segments.push_back(segment);
      return true;
    });
    return segments;
  }

  /// Returns true if only the reservation counter remains.
  bool is_layout_empty() const {
    // The ring of data changes has a fixed size, and belongs to no file.
    return std::ranges::count_if(get_store().get_records(Family::kLayout), [](const auto& record) {
             return record.first[0] != static_cast<char>(LayoutTable::kDataChanges);
           }) <= 1;
  }

  TestShards shards;
  SessionId session;
  std::map<DepotId, depot::MemoryDepot> depots;
  std::map<DepotId, depot::LeaseTable> lease_tables;

 private:
  static Registry add_layout(Registry registry) {
    register_layout(registry);
    return registry;
  }

  static pb::ClusterMap make_map() {
    pb::ClusterMap map = make_test_map(kShard + 1);
    map.set_lease_period_ms(kLeasePeriod / 1ms);
    return map;
  }

  InodeId last_inode_ = make_id(kShard, 1000);
};

inline void add_swap_range(pb::SwapRequest& request, InodeId inode, const Extent& source,
                           SegmentId target_segment, uint64_t target_offset) {
  if (request.files().empty() || request.files().rbegin()->inode() != inode) {
    request.add_files()->set_inode(inode);
  }
  pb::SwapRange& range = *request.mutable_files()->rbegin()->add_ranges();
  *range.mutable_source() = to_proto(source);
  range.set_target_segment(target_segment);
  range.set_target_offset(target_offset);
}

/// Returns nothing for a success.
template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

}  // namespace exnode::meta
