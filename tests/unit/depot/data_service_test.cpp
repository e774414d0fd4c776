#include "depot/data_service.h"

#include <latch>

#include "protocol/depot_protocol.h"
#include "unit/depot/store_fixture.h"

namespace exnode::depot {
namespace {

using client::kDepotAppend;
using client::kDepotListAllocations;
using client::kDepotRead;

constexpr DepotId kDepotId = 3;
constexpr Duration kTimeout = 60s;

pb::ClusterMap make_cluster_map() {
  pb::ClusterMap map;
  map.set_cluster_id(1);
  *map.add_capability_keys() = generate_capability_key(1);
  return map;
}

class DataServiceTest : public StoreFixture {
 protected:
  void start_service(rpc::Role client_role = rpc::Role::kMount) {
    config_.data_dir = get_directory();
    store_->enable_bound_checksums();
    service_.emplace(config_, DiskIdentity(), *store_,
                     rpc::Credentials::issue(authority_, "depot", rpc::Role::kDepot).value());
    ASSERT_TRUE(service_->listen("127.0.0.1:0"));
    service_->set_membership(kDepotId, map_);
    channel_.emplace(runtime_, rpc::Credentials::issue(authority_, "client", client_role).value(),
                     service_->get_address(), client::make_depot_channel_options(true));
  }

  std::string issue_capability(AllocationId id, CapabilityRight right, Duration validity = 1h) {
    return CapabilityKeyring(map_).issue_capability(id, right, get_wall_time_ns() + validity / 1ns);
  }

  pb::AppendRequest make_append(AllocationId id, size_t offset, size_t size) {
    pb::AppendRequest request;
    request.set_depot(kDepotId);
    request.set_allocation(id);
    request.set_capability(issue_capability(id, CapabilityRight::kWrite));
    request.set_offset(offset);
    request.set_sync(true);
    for (const uint32_t checksum : get_append_checksums(contents_, offset, size)) {
      request.add_checksums(checksum);
    }
    return request;
  }

  pb::ReadRequest make_read(AllocationId id, size_t offset, size_t length) {
    pb::ReadRequest request;
    request.set_depot(kDepotId);
    request.set_allocation(id);
    request.set_capability(issue_capability(id, CapabilityRight::kRead));
    request.set_offset(offset);
    request.set_length(length);
    return request;
  }

  rpc::KeyPair authority_ = rpc::create_authority().value();
  pb::ClusterMap map_ = make_cluster_map();
  DepotConfig config_;
  std::optional<DataService> service_;
  rpc::Runtime runtime_;
  std::optional<rpc::Channel> channel_;
};

TEST_F(DataServiceTest, ExecutesPipelinedAppendsInOrderAndDurably) {
  options_.journal_file_size = 256 * kKiB;
  reopen_store();
  start_service(rpc::Role::kMigrator);
  constexpr int kAppendCount = 400;
  std::latch completions(kAppendCount);
  std::array<size_t, 8> lengths{};
  std::mt19937 random(1);
  for (int index = 0; index < kAppendCount; ++index) {
    const AllocationId id = index % lengths.size();
    const size_t size = random() % (size_t{1} << random() % 21);
    pb::AppendRequest request = make_append(id, lengths[id], size);
    request.set_priority(static_cast<pb::Priority>(random() % kPriorityCount));
    channel_->call_async(kDepotAppend, request, {contents_.get_slice(lengths[id], size)}, kTimeout,
                         [&](Result<pb::AppendReply> reply) {
                           EXPECT_TRUE(reply) << reply.error().message;
                           completions.count_down();
                         });
    lengths[id] += size;
  }
  completions.wait();
  Buffer payload;
  const auto reply = channel_->call(kDepotRead, make_read(1, 5000, 4000), kTimeout, {}, &payload);
  ASSERT_TRUE(reply);
  EXPECT_EQ(payload.get_view(), contents_.get_view().substr(4096, 8192));
  EXPECT_EQ(reply->checksums_size(), 2);
  service_.reset();
  reopen_store();
  for (AllocationId id = 0; id < lengths.size(); ++id) expect_contents(id, lengths[id]);
}

TEST_F(DataServiceTest, RefusesInvalidCapabilities) {
  start_service();
  const auto append_with = [&](const std::string& capability) {
    pb::AppendRequest request = make_append(1, 0, 0);
    request.set_capability(capability);
    return channel_->call(kDepotAppend, request, kTimeout);
  };
  const std::string valid = issue_capability(1, CapabilityRight::kWrite);
  for (size_t index = 0; index < valid.size(); ++index) {
    std::string forged = valid;
    forged[index] ^= 3;
    EXPECT_FALSE(append_with(forged)) << index;
  }
  pb::ClusterMap other_cluster = map_;
  other_cluster.set_cluster_id(2);
  for (const std::string& capability :
       {std::string(), valid + "x", issue_capability(2, CapabilityRight::kWrite),
        issue_capability(1, CapabilityRight::kRead),
        CapabilityKeyring(other_cluster).issue_capability(1, CapabilityRight::kWrite, INT64_MAX)}) {
    EXPECT_EQ(append_with(capability).error().code, ErrorCode::kPermissionDenied);
  }
  const std::string expired = issue_capability(1, CapabilityRight::kWrite, -1s);
  EXPECT_EQ(append_with(expired).error().code, ErrorCode::kCapabilityExpired);
  EXPECT_FALSE(store_->find_allocation(1));

  EXPECT_TRUE(append_with(valid));
  pb::ReadRequest read = make_read(1, 0, 0);
  read.set_capability(valid);
  EXPECT_TRUE(channel_->call(kDepotRead, read, kTimeout));
  service_->set_membership(kDepotId, [&] {
    pb::ClusterMap rotated = map_;
    *rotated.mutable_capability_keys(0) = generate_capability_key(2);
    return rotated;
  }());
  EXPECT_EQ(append_with(valid).error().code, ErrorCode::kCapabilityExpired);
}

TEST_F(DataServiceTest, RefusesInvalidRequests) {
  start_service();
  ASSERT_TRUE(append(1, 0, 9 * kMiB));
  const auto get_error_code = [&](const pb::ReadRequest& request) {
    return channel_->call(kDepotRead, request, kTimeout).error().code;
  };
  EXPECT_EQ(get_error_code(make_read(1, 0, 9 * kMiB)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(make_read(2, 0, 1)), ErrorCode::kNotFound);
  pb::ReadRequest request = make_read(1, 0, 1);
  request.set_priority(static_cast<pb::Priority>(3));
  EXPECT_EQ(get_error_code(request), ErrorCode::kInvalidArgument);
  request.set_depot(kDepotId + 1);
  EXPECT_EQ(get_error_code(request), ErrorCode::kNotFound);
}

TEST_F(DataServiceTest, ListsAllocationsInPages) {
  start_service();
  for (AllocationId id = 1; id <= 3; ++id) ASSERT_TRUE(append(id, 0, id));
  pb::ListAllocationsRequest request;
  request.set_depot(kDepotId);
  request.set_limit(2);
  auto reply = channel_->call(kDepotListAllocations, request, kTimeout).value();
  EXPECT_TRUE(reply.has_more());
  EXPECT_EQ(reply.allocations_size(), 2);
  request.set_start_allocation(3);
  reply = channel_->call(kDepotListAllocations, request, kTimeout).value();
  EXPECT_FALSE(reply.has_more());
  ASSERT_EQ(reply.allocations_size(), 1);
  EXPECT_EQ(reply.allocations(0).length(), 3);
}

TEST_F(DataServiceTest, RefusesToReadUnboundChecksumsWithoutFragmentLength) {
  ASSERT_TRUE(append_and_sync(1, 0, 100));
  start_service();
  const auto reply = channel_->call(kDepotRead, make_read(1, 0, 100), kTimeout);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::kInvalidArgument);
}

TEST_F(DataServiceTest, ThrottleDelaysReplies) {
  config_.bandwidth_bytes_per_second = 10 * kMiB;
  config_.added_latency = 50ms;
  start_service();
  ASSERT_TRUE(append(1, 0, kMiB));
  const TimePoint start = Clock::now();
  ASSERT_TRUE(channel_->call(kDepotRead, make_read(1, 0, kMiB), kTimeout));
  EXPECT_GE(Clock::now() - start, 145ms);
}

}  // namespace
}  // namespace exnode::depot
