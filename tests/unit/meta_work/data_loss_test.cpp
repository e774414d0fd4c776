// When a job stops waiting for a file whose depots do not answer.

#include "rpc/error_conversion.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

class DataLossTest : public WorkTest {
 protected:
  void set_source_state(pb::DepotState state, bool is_draining = false) {
    const pb::Segment segment = get_segment(list_extents(file_)[0].segment);
    for (const pb::Fragment& fragment : segment.fragments()) {
      edit_depot(fragment.depot(), [&](pb::DepotInfo& depot) {
        depot.set_state(state);
        depot.set_is_draining(is_draining);
      });
    }
  }
  /// Fails every claim for `period_count` lease periods, and returns the job's state.
  pb::Job::State fail_claims(int period_count) {
    const TimePoint end =
        shards_.get_time() + period_count * shards_.get_cluster().get_lease_period();
    while (shards_.get_time() < end) {
      const pb::Claim claim = poll_claim(0);
      pb::ClaimResult result;
      result.set_claim(claim.id());
      if (claim.has_copy()) result.add_unreadable_inodes(file_);
      *result.mutable_error() = rpc::encode_error({ErrorCode::kUnavailable, "cannot read inode"});
      report_result(0, result);
    }
    return get_job(job_).state();
  }

  const InodeId file_ = create_file(kRootInode, "file", kMiB);
  const uint64_t job_ = start_job(kRootInode, kCapacity);
};

TEST_F(DataLossTest, JobOutlastsDownDepotsAndRepeatedShortLosses) {
  for (int count = 0; count < 2; ++count) {
    set_source_state(pb::DEPOT_STATE_DOWN);
    EXPECT_EQ(fail_claims(8), pb::Job::STATE_RUNNING);
    set_source_state(pb::DEPOT_STATE_LOST);
    EXPECT_EQ(fail_claims(5), pb::Job::STATE_RUNNING);
  }
  set_source_state(pb::DEPOT_STATE_UP);

  EXPECT_EQ(run_job(job_).state(), pb::Job::STATE_SUCCEEDED);
}

TEST_F(DataLossTest, JobWaitsForLostDepotsUntilTheyAreDrained) {
  set_source_state(pb::DEPOT_STATE_LOST);
  EXPECT_EQ(fail_claims(20), pb::Job::STATE_RUNNING);

  set_source_state(pb::DEPOT_STATE_LOST, /*is_draining=*/true);
  EXPECT_EQ(fail_claims(1), pb::Job::STATE_FAILED);

  const pb::Job job = get_job(job_);
  EXPECT_THAT(job.unreadable_inodes(), testing::ElementsAre(file_));
  EXPECT_THAT(job.reason(), testing::HasSubstr(std::to_string(file_)));
  EXPECT_EQ(job.finished_files(), 0);
  EXPECT_FALSE(job.is_settling());
  set_source_state(pb::DEPOT_STATE_UP);
  EXPECT_EQ(run_job(start_job(kRootInode, kCapacity)).swapped_bytes(), kMiB);
}

TEST_F(DataLossTest, JobDoesNotWaitForLostDepotsThatAreDrained) {
  set_source_state(pb::DEPOT_STATE_LOST, /*is_draining=*/true);

  EXPECT_EQ(fail_claims(1), pb::Job::STATE_FAILED);
}

}  // namespace
}  // namespace exnode::meta
