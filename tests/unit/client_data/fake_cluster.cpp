#include "fake_cluster.h"

#include <thread>

#include "exnode/placement.h"
#include "exnode/segment_geometry.h"

namespace exnode::client {
namespace {

class EmptyReceipt final : public LeaseReceipt {
 public:
  std::optional<Lease> accept(const LeaseKey&) const override { return std::nullopt; }
};

void add_policy(pb::ClusterMap& map, PolicyId id, uint32_t data_count) {
  pb::Policy& policy = *map.add_policies();
  policy.set_id(id);
  policy.set_name(fmt::format("policy{}", id));
  policy.set_data_count(data_count);
  policy.set_parity_count(2);
  policy.set_cell_size(kTestCellSize);
  policy.set_tier("disk");
}

void record_change(pb::Inode& inode, uint64_t size) {
  inode.set_size(size);
  inode.set_version(inode.version() + 1);
  inode.set_data_version(inode.data_version() + 1);
}

}  // namespace

std::string generate_bytes(size_t length, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<uint64_t> words(length / sizeof(uint64_t) + 1);
  std::ranges::generate(words, std::ref(random));
  return {reinterpret_cast<const char*>(words.data()), length};
}

std::string join_to_string(const BufferList& buffers) {
  std::string bytes;
  for (const Buffer& buffer : buffers) bytes += buffer.get_view();
  return bytes;
}

bool wait_until(const std::function<bool()>& is_satisfied) {
  for (const TimePoint deadline = Clock::now() + 20s; !is_satisfied();) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

FakeCluster::FakeCluster()
    : authority_(rpc::create_authority().value()),
      credentials_(rpc::Credentials::issue(authority_, "mount", rpc::Role::kMount).value()) {
  const auto depot_credentials = rpc::Credentials::issue(authority_, "depot", rpc::Role::kDepot);
  pb::ClusterMap map;
  map.set_lease_period_ms(60'000);
  add_policy(map, kMirrorPolicy, 1);
  add_policy(map, kCodedPolicy, 4);
  for (DepotId id = 1; id <= kTestDepotCount; ++id) {
    depots_.push_back(std::make_unique<FakeDepot>(depot_runtime_, depot_credentials.value()));
    pb::DepotInfo& depot = *map.add_depots();
    depot.set_id(id);
    depot.set_host(fmt::format("host{}", id));
    depot.set_address(depots_.back()->get_address());
    depot.set_tier("disk");
    depot.set_capacity_bytes(1024 * kGiB);
    depot.set_free_bytes(depot.capacity_bytes());
  }
  cluster_ = std::make_shared<ClusterView>(map);
}

FakeCluster::~FakeCluster() {
  depots_.clear();
  runtime_.stop();
}

size_t FakeCluster::get_call_count(const op::Descriptor& operation) {
  return access_state([&](State& state) { return state.call_counts[operation.id]; });
}

size_t FakeCluster::get_depot_total(size_t FakeDepot::State::* counter) {
  size_t total = 0;
  for (auto& depot : depots_)
    total += depot->access_state([&](auto& state) { return state.*counter; });
  return total;
}

pb::Inode FakeCluster::create_file(PolicyId policy) {
  const std::lock_guard lock(mutex_);
  const InodeId id = state_.files.size() + 2;
  pb::Inode& inode = state_.files[id].inode;
  inode.set_id(id);
  inode.set_policy(policy);
  return inode;
}

void FakeCluster::update_map(const std::function<void(pb::ClusterMap&)>& update) {
  const std::lock_guard lock(map_mutex_);
  pb::ClusterMap map = cluster_->get_map();
  update(map);
  cluster_ = std::make_shared<ClusterView>(map);
}

void FakeCluster::relocate_segments() {
  const std::lock_guard lock(mutex_);
  for (auto& [id, segment] : state_.segments) {
    if (state_.open_reservations.contains(id)) continue;
    for (pb::Fragment& fragment : *segment.mutable_fragments()) {
      const AllocationId new_id = last_id_ += kMaxFragmentCount;
      get_depot(fragment.depot()).access_state([&](FakeDepot::State& depot) {
        if (auto node = depot.allocations.extract(fragment.allocation())) {
          depot.allocations[new_id] = std::move(node.mapped());
        }
      });
      fragment.set_allocation(new_id);
    }
  }
}

void FakeCluster::release_commit_replies() {
  const std::lock_guard lock(mutex_);
  state_.are_commit_replies_held = false;
  for (rpc::Task& reply : std::exchange(held_replies_, {})) runtime_.post(std::move(reply));
}

pb::Segment FakeCluster::apply_progress(pb::Segment segment, const pb::SegmentProgress& progress) {
  if (progress.length() < segment.length()) return segment;
  segment.set_length(progress.length());
  for (int index = 0; index < segment.fragments_size(); ++index) {
    pb::Fragment& fragment = *segment.mutable_fragments(index);
    fragment.set_checksum(progress.checksums(index));
    const uint64_t length = get_fragment_length(segment, index);
    if (length == 0) continue;
    get_depot(fragment.depot()).access_state([&](FakeDepot::State& depot) {
      const FakeDepot::Allocation& allocation = depot.allocations.at(fragment.allocation());
      ASSERT_GE(allocation.synced_length, length);
      const size_t last_block = get_block_count(length) - 1;
      std::vector checksums(allocation.checksums.begin(),
                            allocation.checksums.begin() + last_block);
      checksums.push_back(compute_crc32c(std::string_view(allocation.bytes)
                                             .substr(0, length)
                                             .substr(last_block * kChecksumBlockSize)));
      EXPECT_EQ(compute_fragment_checksum(checksums), fragment.checksum());
    });
  }
  return segment;
}

Result<std::string> FakeCluster::call_raw(const op::Descriptor& operation, ShardId,
                                          std::string body, const CallOptions& options) {
  const std::lock_guard lock(mutex_);
  ++state_.call_counts[operation.id];
  if (options.receipt != nullptr) *options.receipt = std::make_unique<EmptyReceipt>();
  if (options.required_session != 0 && options.required_session != state_.session) {
    return make_error(ErrorCode::kSessionExpired, "session expired");
  }
  const auto run_request = [&](auto request) -> Result<std::string> {
    CHECK(request.ParseFromString(body));
    return TRY(execute(request)).SerializeAsString();
  };
  if (operation.id == op::kReserve.id) return run_request(pb::ReserveRequest());
  if (operation.id == op::kKeepReservations.id) return run_request(pb::KeepReservationsRequest());
  if (operation.id == op::kCommitWrite.id) return run_request(pb::CommitWriteRequest());
  if (operation.id == op::kResize.id) return run_request(pb::ResizeRequest());
  if (operation.id == op::kGetLayout.id) return run_request(pb::GetLayoutRequest());
  CHECK(operation.id == op::kReportDamage.id);
  return run_request(pb::ReportDamageRequest());
}

void FakeCluster::call_raw_async(const op::Descriptor& operation, ShardId shard, std::string body,
                                 const CallOptions& options, RawCallback callback) {
  rpc::Task deliver = [reply = call_raw(operation, shard, std::move(body), options),
                       callback = std::move(callback)]() mutable { callback(std::move(reply)); };
  const std::lock_guard lock(mutex_);
  if (state_.are_commit_replies_held && operation.id == op::kCommitWrite.id) {
    held_replies_.push_back(std::move(deliver));
  } else {
    runtime_.post(std::move(deliver));
  }
}

std::shared_ptr<const ClusterView> FakeCluster::get_cluster() const {
  const std::lock_guard lock(map_mutex_);
  return cluster_;
}

Result<SessionId> FakeCluster::get_session(ShardId, const CallOptions&) {
  return access_state([](State& state) { return state.session; });
}

Result<pb::Inode> FakeCluster::get_inode(InodeId inode, std::stop_token) {
  return access_state([&](State& state) { return state.files.at(inode).inode; });
}

Result<pb::ReserveReply> FakeCluster::execute(const pb::ReserveRequest& request) {
  const Placer placer(get_cluster());
  const pb::Policy& policy = *placer.get_cluster().find_policy(request.policy());
  const std::vector excluded(request.excluded_depots().begin(), request.excluded_depots().end());
  const PlacementOptions options{.is_staged = request.is_staged(), .excluded_depots = excluded};
  pb::ReserveReply reply;
  for (uint32_t index = 0; index < request.count(); ++index) {
    pb::Segment& segment = *reply.add_segments();
    segment.set_id(last_id_ += kMaxFragmentCount);
    segment.set_policy(policy.id());
    segment.set_is_staged(request.is_staged());
    segment.set_data_count(request.is_staged() ? 1 : policy.data_count());
    segment.set_parity_count(policy.parity_count());
    segment.set_cell_size(policy.cell_size());
    const std::vector<DepotId> depots = TRY(placer.place_segment(policy, options, random_));
    for (const DepotId depot : depots) {
      pb::Fragment& fragment = *segment.add_fragments();
      fragment.set_depot(depot);
      fragment.set_allocation(segment.id() + segment.fragments_size() - 1);
    }
    state_.segments[segment.id()] = segment;
    state_.open_reservations.insert(segment.id());
  }
  return reply;
}

Result<pb::KeepReservationsReply> FakeCluster::execute(const pb::KeepReservationsRequest& request) {
  for (const SegmentId id : request.finished()) state_.open_reservations.erase(id);
  pb::KeepReservationsReply reply;
  for (const SegmentId id : request.in_use()) {
    if (!state_.open_reservations.contains(id)) reply.add_closed(id);
  }
  return reply;
}

Result<pb::CommitWriteReply> FakeCluster::execute(const pb::CommitWriteRequest& request) {
  File& file = state_.files.at(request.inode());
  EXPECT_LE(request.extents_size(), op::kMaxCommitExtents);
  uint64_t length = 0;
  for (const pb::Extent& extent : request.extents()) length += extent.length();
  if (length > state_.max_commit_length) return make_error(ErrorCode::kConflict, "too long");
  for (const pb::SegmentProgress& progress : request.progress()) {
    if (!state_.open_reservations.contains(progress.segment())) {
      return make_error(ErrorCode::kReservationClosed, "reservation closed");
    }
    if (state_.segments.at(progress.segment()).policy() != file.inode.policy()) {
      return make_error(ErrorCode::kPolicyChanged, "policy changed");
    }
  }
  for (const pb::SegmentProgress& progress : request.progress()) {
    pb::Segment& segment = state_.segments.at(progress.segment());
    segment = apply_progress(segment, progress);
  }
  uint64_t size = file.inode.size();
  for (const pb::Extent& message : request.extents()) {
    Extent extent = from_proto(message);
    EXPECT_LE(extent.segment_offset + extent.length, state_.segments.at(extent.segment).length());
    if (request.is_append()) extent.offset += file.inode.size();
    file.extents.insert(extent);
    size = std::max(size, extent.get_end());
  }
  record_change(file.inode, size);
  pb::CommitWriteReply reply;
  *reply.mutable_inode() = file.inode;
  return reply;
}

Result<pb::ResizeReply> FakeCluster::execute(const pb::ResizeRequest& request) {
  File& file = state_.files.at(request.inode());
  const bool is_truncation = request.mode() == pb::ResizeRequest::MODE_TRUNCATE;
  file.extents.erase(request.offset(),
                     is_truncation ? kEndOfOffsets : request.offset() + request.length());
  record_change(file.inode, is_truncation ? request.offset() : file.inode.size());
  pb::ResizeReply reply;
  *reply.mutable_inode() = file.inode;
  reply.set_is_complete(true);
  return reply;
}

Result<pb::GetLayoutReply> FakeCluster::execute(const pb::GetLayoutRequest& request) {
  const File& file = state_.files.at(request.inode());
  pb::GetLayoutReply reply;
  *reply.mutable_inode() = file.inode;
  reply.set_end_offset(kEndOfOffsets);
  for (const Extent* extent = file.extents.find_next(request.offset()); extent != nullptr;
       extent = file.extents.find_next(extent->get_end())) {
    if (static_cast<size_t>(reply.extents_size()) == state_.max_layout_extents) {
      reply.set_end_offset(extent->offset);
      break;
    }
    *reply.add_extents() = to_proto(*extent);
    *reply.add_segments() = state_.segments.at(extent->segment);
  }
  return reply;
}

}  // namespace exnode::client
