#include <sys/stat.h>

#include "file_fixture.h"
#include "meta/work/jobs/policy_editor.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/rules.h"
#include "protocol/operations/work.h"

namespace exnode::client {
namespace {

/// The parameter is the shard's format version.
class PolicyChangeTest : public FileTest, public testing::WithParamInterface<uint32_t> {
 protected:
  using Route = void (PolicyChangeTest::*)(PolicyId);

  PolicyChangeTest() : FileTest(GetParam()) {}

  void wait_for_policy(InodeId id, PolicyId policy) {
    ASSERT_TRUE(cluster.run_shard_until([&] { return cluster.get_record(id).policy() == policy; }));
  }

  /// Without a migrator, a job whose tree has bytes never ends by itself.
  static pb::StartJobRequest make_job_request(InodeId root, PolicyId policy) {
    pb::StartJobRequest request;
    request.add_roots(root);
    request.set_policy(policy);
    request.set_is_recursive(true);
    return request;
  }

  uint64_t start_job(PolicyId policy) {
    const uint64_t job =
        cluster.call_as_root(op::kStartJob, make_job_request(inode.id(), policy)).id();
    wait_for_policy(inode.id(), policy);
    return job;
  }

  void move_file(InodeId file, InodeId directory) {
    const pb::Inode record = cluster.get_record(file);
    pb::RenameRequest request;
    request.set_source_directory(record.link_directory());
    request.set_source_name(record.link_name());
    request.set_target_directory(directory);
    request.set_target_name(record.link_name());
    cluster.call_as_root(op::kRename, request);
  }

  void change_by_command(PolicyId policy) { cluster.set_policy(inode.id(), policy); }
  void change_by_job(PolicyId policy) { start_job(policy); }

  void change_by_cancelled_job(PolicyId policy) {
    pb::UpdateJobRequest request;
    request.set_job(start_job(policy));
    request.set_state(pb::Job::STATE_CANCELLED);
    cluster.call_as_root(op::kUpdateJob, request);
  }

  void change_by_rule(PolicyId policy) {
    pb::UnsetPolicyRequest request;
    request.add_inodes(inode.id());
    cluster.call_as_root(op::kUnsetPolicy, request);
    cluster.update_map([&](pb::ClusterMap& map) {
      pb::RuleSet& rules = *map.mutable_rule_set();
      rules.set_version(rules.version() + 1);
      rules.set_scan_rate(1000);
      rules.set_scan_interval_ns(std::chrono::nanoseconds(1s).count());
      rules.clear_rules();
      rules.add_rules()->set_policy(policy);
    });
  }

  void change_by_rename(PolicyId policy) {
    pb::CreateRequest request;
    request.set_directory(kRootInode);
    request.set_name(fmt::format("directory{}", expected.size()));
    request.set_mode(S_IFDIR | 0755);
    const InodeId directory = cluster.call_as_root(op::kCreate, request).inode().id();
    // The rename must come before the job has finished its discovery.
    cluster.post_as_root(op::kStartJob, make_job_request(directory, policy));
    wait_for_policy(directory, policy);
    move_file(inode.id(), directory);
  }

  static PolicyId get_other_policy(PolicyId policy) {
    return policy == kMirrorPolicy ? kCodedPolicy : kMirrorPolicy;
  }
  PolicyId get_next_policy() { return get_other_policy(cluster.get_record(inode.id()).policy()); }

  void save_record(FileHandle& writer) {
    const std::string bytes = generate_bytes(kTestStripeSize + 7, expected.size());
    ASSERT_TRUE(writer.write(expected.size(), bytes, {}));
    expected += bytes;
    const Status status = writer.flush({});
    ASSERT_TRUE(status) << status.error().message;
  }

  static constexpr std::array<Route, 5> kRoutes{
      &PolicyChangeTest::change_by_command, &PolicyChangeTest::change_by_job,
      &PolicyChangeTest::change_by_cancelled_job, &PolicyChangeTest::change_by_rule,
      &PolicyChangeTest::change_by_rename};

  /// Returns whether the epoch increased.
  bool change_policy(Route route) {
    const uint32_t old_epoch = cluster.get_record(inode.id()).policy_epoch();
    const PolicyId policy = get_next_policy();
    EXPECT_EQ(get_visible_size(inode), expected.size());  // Caches the record with the old policy.
    (this->*route)(policy);
    wait_for_policy(inode.id(), policy);
    return cluster.get_record(inode.id()).policy_epoch() > old_epoch;
  }

  const pb::Inode inode = cluster.create_file(kMirrorPolicy);
  std::string expected;
};

INSTANTIATE_TEST_SUITE_P(FormatVersions, PolicyChangeTest, testing::Values(1, 2));

TEST_P(PolicyChangeTest, WritesSucceedAfterEveryPairOfRoutes) {
  const auto handle = client->open(inode).value();
  save_record(*handle);
  for (const Route first : kRoutes) {
    for (const Route second : kRoutes) {
      for (const Route route : {first, second}) {
        EXPECT_TRUE(change_policy(route) || GetParam() == 1);
        ASSERT_NO_FATAL_FAILURE(save_record(*handle));
      }
    }
  }
  EXPECT_TRUE(read_saved(inode) == expected);
}

TEST_P(PolicyChangeTest, EpochKeepsIncreasingOnceTheFormatIsRaised) {
  const auto handle = client->open(inode).value();
  save_record(*handle);
  change_by_job(get_next_policy());
  cluster.update_map([](pb::ClusterMap& map) { map.set_format_version(2); });
  for (const Route route : kRoutes) {
    ASSERT_NO_FATAL_FAILURE(save_record(*handle));
    EXPECT_TRUE(change_policy(route));
  }
  EXPECT_TRUE(read_saved(inode) == expected);
}

TEST_P(PolicyChangeTest, StampStillNamesItsJobOnceTheFormatIsRaised) {
  save_record(*client->open(inode).value());
  const uint64_t job = start_job(get_next_policy());
  EXPECT_EQ(cluster.get_record(inode.id()).policy_epoch(), GetParam() == 1 ? (1U << 31) + job : 1);
  cluster.update_map([](pb::ClusterMap& map) { map.set_format_version(2); });
  EXPECT_EQ(meta::get_policy_job_id(cluster.get_record(inode.id())), job);

  change_by_command(get_next_policy());

  EXPECT_EQ(meta::get_policy_job_id(cluster.get_record(inode.id())), 0);
  pb::GetJobRequest request;
  request.set_job(job);
  request.set_wait_ms(5000);
  EXPECT_EQ(cluster.call_as_root(op::kGetJob, request).state(), pb::Job::STATE_FAILED);
}

TEST_P(PolicyChangeTest, WriteOutlastsAChangeBeforeEachOfManyCommits) {
  constexpr size_t kChangeCount = 300;
  cluster.access_state([&](TestCluster::State& state) {
    state.on_request = [this](const op::Descriptor& operation) {
      if (operation.id == op::kCommitWrite.id &&
          cluster.get_call_count(operation) <= kChangeCount) {
        change_by_command(get_next_policy());
      }
    };
  });
  save_record(*client->open(inode).value());
  EXPECT_GT(cluster.get_call_count(op::kCommitWrite), kChangeCount);
  EXPECT_TRUE(read_saved(inode) == expected);
}

TEST_P(PolicyChangeTest, OutageOfTheFormerPolicyFailsNoWrite) {
  client = create_client(200ms);
  change_by_command(kUnplaceablePolicy);
  const auto handle = client->open(cluster.get_record(inode.id())).value();
  const auto failing_handle = client->open(cluster.create_file(kUnplaceablePolicy)).value();
  ASSERT_TRUE(failing_handle->append("uses up the timeout of the outage", {}));
  ASSERT_FALSE(failing_handle->flush({}));

  change_by_command(kCodedPolicy);

  save_record(*handle);
  EXPECT_TRUE(read_saved(inode) == expected);
}

}  // namespace
}  // namespace exnode::client
