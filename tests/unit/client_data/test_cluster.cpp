#include "test_cluster.h"

#include <sys/stat.h>

#include <thread>

#include "exnode/segment_geometry.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/server/file_system_modules.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/work.h"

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

pb::ClusterMap make_map_without_depots(uint32_t format_version) {
  pb::ClusterMap map = meta::make_test_map(1);
  map.set_format_version(format_version);
  map.set_lease_period_ms(60'000);
  map.clear_depots();
  map.clear_policies();
  add_policy(map, kMirrorPolicy, 1);
  add_policy(map, kCodedPolicy, 4);
  add_policy(map, kUnplaceablePolicy, kTestDepotCount);
  return map;
}

}  // namespace

std::string generate_bytes(size_t length, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<uint64_t> words(length / sizeof(uint64_t) + 1);
  std::ranges::generate(words, std::ref(random));
  return {reinterpret_cast<const char*>(words.data()), length};
}

bool wait_until(const std::function<bool()>& is_satisfied) {
  for (const TimePoint deadline = Clock::now() + 20s; !is_satisfied();) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

TestCluster::TestCluster(uint32_t format_version)
    : authority_(rpc::create_authority().value()),
      credentials_(rpc::Credentials::issue(authority_, "mount", rpc::Role::kMount).value()),
      shards_(meta::make_file_system_modules(), make_map_without_depots(format_version)) {
  const auto depot_credentials = rpc::Credentials::issue(authority_, "depot", rpc::Role::kDepot);
  pb::ClusterMap map = shards_.get_cluster().get_map();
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
  shards_.set_cluster(map);
  cluster_ = std::make_shared<ClusterView>(map);
}

TestCluster::~TestCluster() {
  depots_.clear();
  runtime_.stop();
}

size_t TestCluster::get_call_count(const op::Descriptor& operation) {
  return access_state([&](State& state) { return state.call_counts[operation.id]; });
}

size_t TestCluster::get_depot_total(size_t FakeDepot::State::* counter) {
  size_t total = 0;
  for (auto& depot : depots_)
    total += depot->access_state([&](auto& state) { return state.*counter; });
  return total;
}

bool TestCluster::run_shard_until(const std::function<bool()>& is_done) {
  const std::lock_guard lock(mutex_);
  while (!is_done()) {
    if (!shards_.run_one_task()) return shards_.run_until(is_done);
  }
  return true;
}

pb::Inode TestCluster::create_file(PolicyId policy, uint32_t owner) {
  const std::lock_guard lock(mutex_);
  set_policy(kRootInode, policy);
  pb::CreateRequest request;
  request.set_directory(kRootInode);
  request.set_name(fmt::format("file{}", ++file_count_));
  request.set_mode(S_IFREG | 0644);
  request.set_uid(owner);
  return call_as_root(op::kCreate, request).inode();
}

void TestCluster::set_policy(InodeId inode, PolicyId policy) {
  pb::SetPolicyRequest request;
  request.set_inode(inode);
  request.set_policy(policy);
  call_as_root(op::kSetPolicy, request);
}

void TestCluster::evict_session() {
  const std::lock_guard lock(mutex_);
  shards_.close_session(session_);
  session_ = shards_.open_session(kRootShard);
}

void TestCluster::close_reservations(const std::set<SegmentId>& ids) {
  pb::KeepReservationsRequest request;
  request.mutable_finished()->Assign(ids.begin(), ids.end());
  call_as_root(op::kKeepReservations, request);
}

pb::Inode TestCluster::get_record(InodeId inode) {
  const std::lock_guard lock(mutex_);
  return meta::load_inode(shards_.get_store(kRootShard), inode).value();
}

std::vector<Extent> TestCluster::list_extents(InodeId inode) {
  const std::lock_guard lock(mutex_);
  std::vector<Extent> extents;
  meta::scan_extents(shards_.get_store(kRootShard), inode, 0, kEndOfOffsets,
                     [&](const Extent& extent) {
                       extents.push_back(extent);
                       return true;
                     });
  return extents;
}

pb::Segment TestCluster::get_segment(SegmentId id) {
  const std::lock_guard lock(mutex_);
  return meta::find_segment(shards_.get_store(kRootShard), id).value().segment();
}

std::vector<pb::SegmentRecord> TestCluster::list_segments() {
  const std::lock_guard lock(mutex_);
  std::vector<pb::SegmentRecord> records;
  meta::scan_segments(shards_.get_store(kRootShard), 0, [&](const pb::SegmentRecord& record) {
    records.push_back(record);
    return true;
  });
  return records;
}

std::set<SegmentId> TestCluster::list_open_reservations() {
  std::set<SegmentId> ids;
  for (const pb::SegmentRecord& record : list_segments()) {
    if (record.is_open()) ids.insert(record.segment().id());
  }
  return ids;
}

void TestCluster::update_map(const std::function<void(pb::ClusterMap&)>& update) {
  const std::scoped_lock lock(mutex_, map_mutex_);
  pb::ClusterMap map = cluster_->get_map();
  update(map);
  shards_.set_cluster(map);
  cluster_ = std::make_shared<ClusterView>(map);
}

void TestCluster::relocate_segments() {
  const std::lock_guard lock(mutex_);
  for (const pb::SegmentRecord& record : list_segments()) {
    if (record.is_open() || record.live_bytes() == 0) continue;
    const pb::Segment& segment = record.segment();
    for (int index = 0; index < segment.fragments_size(); ++index) {
      if (get_fragment_length(segment, index) > 0) {
        relocate_fragment(segment.id(), segment.fragments(index));
      }
    }
  }
}

void TestCluster::relocate_fragment(SegmentId segment, const pb::Fragment& fragment) {
  pb::ReserveFragmentRequest reservation;
  reservation.set_segment(segment);
  reservation.set_allocation(fragment.allocation());
  const pb::Fragment replacement = call_as_root(op::kReserveFragment, reservation).replacement();
  auto allocation = get_depot(fragment.depot()).access_state([&](FakeDepot::State& depot) {
    return depot.allocations.extract(fragment.allocation());
  });
  get_depot(replacement.depot()).access_state([&](FakeDepot::State& depot) {
    depot.allocations[replacement.allocation()] = std::move(allocation.mapped());
  });
  pb::ReplaceFragmentRequest request;
  request.set_segment(segment);
  request.set_allocation(replacement.allocation());
  request.set_checksum(replacement.checksum());
  call_as_root(op::kReplaceFragment, request);
}

void TestCluster::release_commit_replies() {
  const std::lock_guard lock(mutex_);
  state_.are_commit_replies_held = false;
  for (rpc::Task& reply : std::exchange(held_replies_, {})) runtime_.post(std::move(reply));
}

pb::Segment TestCluster::apply_progress(pb::Segment segment, const pb::SegmentProgress& progress) {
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

Result<std::string> TestCluster::call_raw(const op::Descriptor& operation, ShardId,
                                          std::string body, const CallOptions& options) {
  const std::lock_guard lock(mutex_);
  ++state_.call_counts[operation.id];
  if (options.receipt != nullptr) *options.receipt = std::make_unique<EmptyReceipt>();
  if (options.required_session != 0 && options.required_session != session_) {
    return make_error(ErrorCode::kSessionExpired, "session expired");
  }
  if (state_.on_request) state_.on_request(operation);
  if (operation.id == op::kCommitWrite.id) return commit_write(body);
  if (operation.id == op::kGetLayout.id) return get_layout(body);
  // Tests set the depots' states themselves, so the shard lacks the cluster module.
  if (operation.id == op::kReportUnreachableDepots.id) return std::string();
  return send_request(operation, body);
}

void TestCluster::call_raw_async(const op::Descriptor& operation, ShardId shard, std::string body,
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

std::shared_ptr<const ClusterView> TestCluster::get_cluster() const {
  const std::lock_guard lock(map_mutex_);
  return cluster_;
}

Result<SessionId> TestCluster::get_session(ShardId, const CallOptions&) {
  return access_state([this](State&) { return session_; });
}

Result<pb::Inode> TestCluster::get_inode(InodeId inode, std::stop_token) {
  const std::lock_guard lock(mutex_);
  const pb::Inode record = get_record(inode);
  pb::Inode& cached = cached_records_[inode];
  if (cached.version() != record.version()) cached = record;
  return cached;
}

Result<std::string> TestCluster::send_request(const op::Descriptor& operation,
                                              const std::string& body) {
  std::optional<Result<std::string>> reply;
  shards_.call_raw_async(operation.id, kRootShard, body, {.session = session_},
                         [&](Result<std::string> result) { reply = std::move(result); });
  CHECK(shards_.run_until([&] { return reply.has_value(); }));
  return std::move(*reply);
}

Result<std::string> TestCluster::commit_write(const std::string& body) {
  const auto request = meta::parse_record<pb::CommitWriteRequest>(body);
  uint64_t length = 0;
  for (const pb::Extent& extent : request.extents()) length += extent.length();
  if (length > state_.max_commit_length) return make_error(ErrorCode::kConflict, "too long");
  std::string reply = TRY(send_request(op::kCommitWrite, body));
  for (const pb::SegmentProgress& progress : request.progress()) {
    apply_progress(get_segment(progress.segment()), progress);
  }
  return reply;
}

Result<std::string> TestCluster::get_layout(const std::string& body) {
  auto reply = meta::parse_record<pb::GetLayoutReply>(TRY(send_request(op::kGetLayout, body)));
  const int limit = state_.max_layout_extents;
  if (reply.extents_size() > limit) {
    reply.set_end_offset(reply.extents(limit).offset());
    reply.mutable_extents()->DeleteSubrange(limit, reply.extents_size() - limit);
  }
  return reply.SerializeAsString();
}

}  // namespace exnode::client
