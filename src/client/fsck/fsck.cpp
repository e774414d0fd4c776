#include "client/fsck/fsck.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <future>
#include <map>

#include "client/fsck/namespace_check.h"
#include "exnode/extent_map.h"
#include "exnode/intact_range.h"
#include "protocol/depot_protocol.h"
#include "protocol/operations/layout.h"

namespace exnode::client {
namespace {

/// The depot inspects each listed file, which may take a seek.
constexpr uint32_t kListingPageSize = 256;
/// A silent depot fails sooner, unless the map shows it as up and its handshake is pending.
constexpr Duration kDepotTimeout = 30s;
constexpr Duration kDepotStateCheckInterval = 100ms;
constexpr Duration kShardTimeout = 30s;
constexpr size_t kConcurrentDepotCount = 16;
constexpr size_t kMaxListedOrphans = 1000;
constexpr size_t kMaxSuspectCount = 4 << 20;
constexpr size_t kMaxUnreadableFiles = 100'000;
constexpr size_t kMaxDegradedFiles = 1000;

/// What one depot holds for one shard, compared with what the shard expects.
struct DepotFindings {
  /// Missing, short or damaged, unless they were released during the comparison.
  std::vector<AllocationId> suspects;
  bool has_unlisted_suspects = false;
  std::vector<AllocationId> listed_orphans;
  uint64_t orphan_count = 0;
  uint64_t orphan_bytes = 0;
  uint64_t unreferenced_bytes = 0;
  uint64_t unknown_count = 0;
  std::optional<Error> depot_error;
};

/// Merges the two listings page by page. The shard's page is read first, so the depot must have
/// every byte that it names (I2); an allocation is an orphan only on the shard's later word.
class DepotComparison {
 public:
  DepotComparison(MetaClient& meta, const CallOptions& options, rpc::Channel& channel,
                  DepotId depot, ShardId shard)
      : meta_(meta), options_(options), channel_(channel), depot_(depot), shard_(shard) {}

  Result<DepotFindings> run() && {
    pb::ListExpectedAllocationsRequest request;
    request.set_depot(depot_);
    request.set_start(make_id(shard_, 0));
    while (request.start() != kEndOfOffsets && !findings_.depot_error) {
      const auto page = TRY(meta_.call(op::kListExpectedAllocations, shard_, request, options_));
      TRY(compare_range(request.start(), page));
      request.set_start(page.end());
    }
    return std::move(findings_);
  }

  /// For a shard that the cluster map has lost, and that therefore references nothing.
  DepotFindings sum_allocations() && {
    pb::ListAllocationsRequest request = make_listing_request();
    request.set_start_allocation(make_id(shard_, 0));
    for (bool has_more = true; has_more;) {
      const auto listing = list_allocations(request);
      if (!listing) return {.depot_error = listing.error()};
      for (const pb::AllocationState& stored : listing->allocations()) {
        request.set_start_allocation(stored.allocation() + 1);
        findings_.unreferenced_bytes += stored.length();
      }
      has_more = listing->has_more();
    }
    return std::move(findings_);
  }

 private:
  pb::ListAllocationsRequest make_listing_request() const {
    pb::ListAllocationsRequest request;
    request.set_depot(depot_);
    request.set_shard(shard_);
    request.set_limit(kListingPageSize);
    return request;
  }

  Result<pb::ListAllocationsReply> list_allocations(const pb::ListAllocationsRequest& request) {
    std::promise<Result<pb::ListAllocationsReply>> promise;
    auto listing = promise.get_future();
    channel_.call_async(
        kDepotListAllocations, request, kDepotTimeout,
        [promise = std::move(promise)](Result<pb::ListAllocationsReply> reply) mutable {
          promise.set_value(std::move(reply));
        });
    for (Duration timeout = rpc::ChannelOptions().liveness_timeout;
         listing.wait_for(timeout) != std::future_status::ready;
         timeout = kDepotStateCheckInterval) {
      const auto cluster = meta_.get_cluster();
      const pb::DepotInfo* depot = cluster->find_depot(depot_);
      if ((depot == nullptr || depot->state() != pb::DEPOT_STATE_UP) &&
          channel_.sample_activity().contact_time == TimePoint()) {
        return make_error(ErrorCode::kUnavailable, "depot {} is down, and has not answered",
                          depot_);
      }
    }
    return listing.get();
  }

  Status compare_range(AllocationId start, const pb::ListExpectedAllocationsReply& page) {
    std::map<AllocationId, uint64_t> unsatisfied;
    for (const auto& expected : page.allocations()) {
      unsatisfied.emplace(expected.allocation(), expected.length());
    }
    pb::ListAllocationsRequest request = make_listing_request();
    while (start < page.end()) {
      request.set_start_allocation(start);
      const auto listing = list_allocations(request);
      if (!listing) {
        findings_.depot_error = listing.error();
        return {};
      }
      std::map<AllocationId, uint64_t> unexpected;
      for (const pb::AllocationState& stored : listing->allocations()) {
        start = stored.allocation() + 1;
        if (stored.allocation() >= page.end()) break;
        const auto expected = unsatisfied.find(stored.allocation());
        if (expected == unsatisfied.end()) {
          findings_.unreferenced_bytes += stored.length();
          unexpected.emplace(stored.allocation(), stored.length());
        } else if (stored.length() >= expected->second && !stored.is_damaged()) {
          findings_.unreferenced_bytes += stored.length() - expected->second;
          unsatisfied.erase(expected);
        }
      }
      TRY(count_orphans(unexpected));
      if (!listing->has_more()) break;
    }
    for (const auto& [allocation, length] : unsatisfied) {
      if (length > 0) add_suspect(allocation);
    }
    return {};
  }

  void add_suspect(AllocationId allocation) {
    if (findings_.suspects.size() < kMaxSuspectCount) {
      findings_.suspects.push_back(allocation);
    } else {
      findings_.has_unlisted_suspects = true;
    }
  }

  Status count_orphans(const std::map<AllocationId, uint64_t>& lengths) {
    if (lengths.empty()) return {};
    pb::CheckAllocationsRequest request;
    request.set_depot(depot_);
    for (const auto& [allocation, length] : lengths) request.add_allocations(allocation);
    const auto statuses = TRY(meta_.call(op::kCheckAllocations, shard_, request, options_));
    // These are held for the backup, or newer than the shard's page.
    for (const pb::ExpectedAllocation& kept : statuses.confirmed())
      findings_.unreferenced_bytes -= lengths.at(kept.allocation());
    findings_.unknown_count += statuses.unknown_size();
    findings_.orphan_count += statuses.released_size();
    for (const AllocationId allocation : statuses.released()) {
      findings_.orphan_bytes += lengths.at(allocation);
      if (findings_.listed_orphans.size() < kMaxListedOrphans)
        findings_.listed_orphans.push_back(allocation);
    }
    return {};
  }

  MetaClient& meta_;
  const CallOptions& options_;
  rpc::Channel& channel_;
  DepotId depot_;
  ShardId shard_;
  DepotFindings findings_;
};

/// Each with the `absent_mask` of its ListSegmentFilesRequest.
using SegmentMasks = std::vector<std::pair<SegmentId, uint64_t>>;

/// Checks one shard at a time: first its depots, then its segments. A suspect counts as missing
/// only if a live segment still names it in the second pass.
class Checker {
 public:
  Checker(MetaClient& meta, rpc::Runtime& runtime, const rpc::Credentials& credentials,
          const FsckOptions& options, std::shared_ptr<const ClusterView> cluster)
      : meta_(meta),
        call_options_{.timeout = kShardTimeout, .stop_token = options.stop_token},
        cluster_(std::move(cluster)) {
    for (const pb::DepotInfo& depot : cluster_->get_map().depots()) {
      if (depot.state() == pb::DEPOT_STATE_REPLACED) {
        unreachable_depots_.insert(depot.id());
      } else if (depot.health().condition() >= pb::DepotHealth::CONDITION_UNREACHABLE) {
        // A depot with a failed disk would still list its allocations, from memory.
        unreachable_depots_.insert(depot.id());
        report_.add_unreachable_depots(depot.name());
      } else {
        channels_.try_emplace(depot.id(), runtime, credentials, depot.address(),
                              make_depot_channel_options(options.encrypt_remote_data));
      }
    }
  }

  Result<pb::FsckReport> run() && {
    for (ShardId shard = 0; shard < cluster_->get_shard_count(); ++shard) {
      suspects_.clear();
      TRY(check_depots(shard, /*is_retry=*/false));
      TRY(check_segments(shard));
    }
    check_missing_shards();
    TRY(list_damaged_files());
    const NamespaceReport names = TRY(check_namespace(meta_, call_options_));
    report_.set_namespace_errors(names.error_count);
    report_.set_checked_inodes(names.inode_count);
    for (const std::string& error : names.errors) report_.add_problems(error);
    if (unknown_count_ > 0) {
      report_.add_problems(
          fmt::format("depots hold {} allocations that no shard has issued", unknown_count_));
    }
    if (is_incomplete_) {
      report_.add_problems(fmt::format(
          "a shard has over {} missing allocations, so the counts are too low", kMaxSuspectCount));
    }
    return std::move(report_);
  }

 private:
  /// Lists the depots that have answered so far or, if `is_retry`, the others.
  Status check_depots(ShardId shard, bool is_retry) {
    std::deque<std::pair<DepotId, std::future<Result<DepotFindings>>>> comparisons;
    const auto finish_oldest = [&]() -> Status {
      auto [depot, future] = std::move(comparisons.front());
      comparisons.pop_front();
      add_findings(depot, TRY(future.get()));
      return {};
    };
    for (auto& [depot, channel] : channels_) {
      if (unreachable_depots_.contains(depot) != is_retry) continue;
      if (comparisons.size() == kConcurrentDepotCount) TRY(finish_oldest());
      comparisons.emplace_back(
          depot, std::async(std::launch::async, &DepotComparison::run,
                            DepotComparison(meta_, call_options_, channel, depot, shard)));
    }
    while (!comparisons.empty()) TRY(finish_oldest());
    return {};
  }

  void check_missing_shards() {
    for (auto& [depot, channel] : channels_) {
      if (unreachable_depots_.contains(depot)) continue;
      for (const ShardId shard : cluster_->find_depot(depot)->health().missing_shards()) {
        if (shard < cluster_->get_shard_count()) continue;
        add_findings(
            depot, DepotComparison(meta_, call_options_, channel, depot, shard).sum_allocations());
      }
    }
  }

  void add_findings(DepotId depot, const DepotFindings& findings) {
    if (findings.depot_error) {
      unreachable_depots_.insert(depot);
      const std::string& name = cluster_->find_depot(depot)->name();
      if (std::ranges::count(report_.unreachable_depots(), name) == 0)
        report_.add_unreachable_depots(name);
    } else {
      unreachable_depots_.erase(depot);
    }
    report_.set_orphan_allocations(report_.orphan_allocations() + findings.orphan_count);
    report_.set_orphan_bytes(report_.orphan_bytes() + findings.orphan_bytes);
    report_.set_unreferenced_bytes(report_.unreferenced_bytes() + findings.unreferenced_bytes);
    for (const AllocationId orphan : findings.listed_orphans) {
      if (std::cmp_less(report_.orphans_size(), kMaxListedOrphans)) report_.add_orphans(orphan);
    }
    unknown_count_ += findings.unknown_count;
    const size_t count = std::min(findings.suspects.size(), kMaxSuspectCount - suspects_.size());
    suspects_.insert(findings.suspects.begin(), findings.suspects.begin() + ptrdiff_t(count));
    is_incomplete_ |= findings.has_unlisted_suspects || count < findings.suspects.size();
  }

  Status check_segments(ShardId shard) {
    pb::ListSegmentsRequest request;
    bool has_retried = false;
    const auto is_readable = [&](const pb::Segment& segment) {
      return assess_findings(segment).is_readable;
    };
    while (request.start() != kEndOfOffsets) {
      const auto page = TRY(meta_.call(op::kListSegments, shard, request, call_options_));
      // Outages at different times must not add up to an unreadable segment.
      if (!has_retried && !std::ranges::all_of(page.segments(), is_readable)) {
        has_retried = true;
        TRY(check_depots(shard, /*is_retry=*/true));
        continue;  // A page that is older than a listing can name freed allocations.
      }
      for (const pb::Segment& segment : page.segments())
        count_segment(segment, assess_findings(segment));
      request.set_start(page.end());
    }
    return {};
  }

  SegmentHealth assess_findings(const pb::Segment& segment) const {
    FragmentEvidence evidence{.damaged_mask = segment.damaged_fragments()};
    for (int index = 0; index < segment.fragments_size(); ++index) {
      const pb::Fragment& fragment = segment.fragments(index);
      const uint64_t bit = uint64_t{1} << index;
      if (suspects_.contains(fragment.allocation())) {
        evidence.damaged_mask |= bit;
      } else if (unreachable_depots_.contains(fragment.depot())) {
        evidence.unreachable_mask |= bit;
      } else {
        evidence.present_mask |= bit;
      }
    }
    return assess_segment(segment, *cluster_, evidence);
  }

  void count_segment(const pb::Segment& segment, const SegmentHealth& health) {
    for (const FragmentState state : health.fragments) {
      if (state == FragmentState::kDamaged) {
        report_.set_missing_allocations(report_.missing_allocations() + 1);
      } else if (state == FragmentState::kDown || state == FragmentState::kLost) {
        report_.set_unreachable_allocations(report_.unreachable_allocations() + 1);
      }
    }
    report_.set_checked_segments(report_.checked_segments() + 1);
    if (health.is_misplaced) report_.set_misplaced_segments(report_.misplaced_segments() + 1);
    if (!health.is_degraded) return;
    const bool is_lost = !health.is_readable;
    report_.set_degraded_segments(report_.degraded_segments() + 1);
    report_.set_lost_segments(report_.lost_segments() + (is_lost ? 1 : 0));
    if (is_lost && lost_segments_.size() < kMaxUnreadableFiles)
      lost_segments_.emplace_back(segment.id(), get_absent_mask(health));
    if (degraded_segments_.size() < kMaxUnreadableFiles)
      degraded_segments_.emplace_back(segment.id(), 0);
  }

  Status list_damaged_files() {
    TRY(add_damaged_files(lost_segments_, true));
    if (listed_inodes_.size() == kMaxUnreadableFiles ||
        report_.lost_segments() > lost_segments_.size()) {
      report_.add_problems(
          "not all unreadable files are listed; restore or delete these, and run fsck again");
    }
    TRY(add_damaged_files(degraded_segments_, false));
    if (report_.damaged_files().empty()) return {};
    std::vector<InodeId> inodes;
    for (const auto& file : report_.damaged_files()) inodes.push_back(file.inode());
    const auto paths = TRY(resolve_paths(meta_, inodes, call_options_));
    for (int index = 0; index < report_.damaged_files_size(); ++index) {
      report_.mutable_damaged_files(index)->set_path(paths[index]);
    }
    return {};
  }

  Status add_damaged_files(const SegmentMasks& segments, bool is_unreadable) {
    const size_t limit = is_unreadable ? kMaxUnreadableFiles : kMaxDegradedFiles;
    for (const auto& [segment, absent_mask] : segments) {
      pb::ListSegmentFilesRequest request;
      request.set_segment(segment);
      request.set_absent_mask(absent_mask);
      do {
        const auto page =
            TRY(meta_.call(op::kListSegmentFiles, get_shard(segment), request, call_options_));
        for (const InodeId inode : page.inodes()) {
          if (listed_inodes_.size() >= limit) return {};
          if (!listed_inodes_.insert(inode).second) continue;
          auto& file = *report_.add_damaged_files();
          file.set_inode(inode);
          file.set_is_unreadable(is_unreadable);
        }
        request.set_start(page.next_start());
      } while (request.start() != 0);
    }
    return {};
  }

  MetaClient& meta_;
  CallOptions call_options_;
  std::shared_ptr<const ClusterView> cluster_;
  std::map<DepotId, rpc::Channel> channels_;
  absl::flat_hash_set<DepotId> unreachable_depots_;
  absl::flat_hash_set<AllocationId> suspects_;  ///< Of the current shard.
  SegmentMasks lost_segments_;
  SegmentMasks degraded_segments_;
  absl::flat_hash_set<InodeId> listed_inodes_;
  uint64_t unknown_count_ = 0;
  bool is_incomplete_ = false;
  pb::FsckReport report_;
};

}  // namespace

Result<pb::FsckReport> run_fsck(MetaClient& meta, rpc::Runtime& runtime,
                                const rpc::Credentials& credentials, const FsckOptions& options) {
  return Checker(meta, runtime, credentials, options, TRY(meta.refresh_cluster(kShardTimeout)))
      .run();
}

}  // namespace exnode::client
