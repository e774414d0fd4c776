#include "meta/copies/prefetch_planner.h"

#include <absl/container/flat_hash_set.h>

#include "exnode/space.h"
#include "meta/copies/cached_files.h"
#include "meta/layout/capabilities.h"
#include "meta/layout/copy_table.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"
#include "rpc/error_conversion.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxLoadedFileCount = 8192;
constexpr int kMaxRangeCount = 1024;
constexpr int kMaxSourceCount = 256;
/// Files and extents for one order, which bounds the time on the service's strand.
constexpr int kReadBudget = 4096;
/// The cluster map shows an order's bytes within this time.
constexpr Duration kSpaceReportDelay = 3s;
/// With the delays below, a prefetch that makes no progress fails after about 16 s.
constexpr int kMaxFutilePassCount = 7;
constexpr Duration kMinRetryDelay = 250ms;
constexpr Duration kMaxRetryDelay = 4s;

}  // namespace

class PrefetchPlanner::OrderContent {
 public:
  OrderContent(const Reader& store, uint64_t max_bytes) : store_(store), max_bytes_(max_bytes) {}

  void spend_budget() { --budget_; }
  bool can_continue() const {
    const pb::CopyOrder& order = plan.claim.copy();
    return budget_ > 0 && plan.contents.byte_count < max_bytes_ &&
           order.ranges_size() < kMaxRangeCount && order.segments_size() < kMaxSourceCount;
  }
  /// Returns the length of the prefix of `extent` that it added. Requires can_continue().
  uint64_t add_extent(InodeId inode, Extent extent) {
    extent.length = std::min(extent.length, max_bytes_ - plan.contents.byte_count);
    pb::CopyOrder& order = *plan.claim.mutable_copy();
    pb::CopyRange& range = *order.add_ranges();
    range.set_inode(inode);
    *range.mutable_source() = to_proto(extent);
    if (sources_.insert(extent.segment).second)
      *order.add_segments() = find_segment(store_, extent.segment).value().segment();
    plan.contents.byte_count += extent.length;
    return extent.length;
  }

  Plan plan;

 private:
  const Reader& store_;
  const uint64_t max_bytes_;
  absl::flat_hash_set<SegmentId> sources_;
  int budget_ = kReadBudget;
};

void PrefetchPlanner::load_prefetches(const Reader& store) {
  if (!load_cursor_ && std::exchange(has_new_prefetch_, false)) load_cursor_ = 0;
  if (!load_cursor_ || files_.size() > kMaxLoadedFileCount / 2) return;
  store.scan(make_layout_key(LayoutTable::kPrefetches),
             make_layout_key(LayoutTable::kPrefetches, *std::exchange(load_cursor_, std::nullopt)),
             [&](std::string_view key, std::string_view) {
               const InodeId inode = get_key_number(key, 0);
               if (files_.size() == kMaxLoadedFileCount) {
                 load_cursor_ = inode;
                 return false;
               }
               files_.try_emplace(inode);
               return true;
             });
}

uint64_t PrefetchPlanner::get_space_budget(const ClusterView& cluster, const CacheSpace& space) {
  while (!recent_orders_.empty() &&
         context_.get_time() - recent_orders_.front().first > kSpaceReportDelay) {
    unreported_bytes_ -= recent_orders_.front().second;
    recent_orders_.pop_front();
  }
  const uint64_t share = space.admissible_bytes / std::max(cluster.get_shard_count(), 1U);
  // One order at a time crosses the limit, so that a prefetch that does not fit fails.
  if (unreported_bytes_ > share) return 0;
  return std::min(kMaxCopyOrderBytes, get_max_segment_length(get_copy_policy(), cluster));
}

std::optional<PrefetchPlanner::Plan> PrefetchPlanner::plan_order() {
  if (files_.empty() && !load_cursor_ && !has_new_prefetch_) return std::nullopt;
  const auto snapshot = context_.get_snapshot();
  load_prefetches(*snapshot);
  const auto cluster = context_.get_cluster();
  const CacheSpace space(*cluster);
  const Status admission = space.check_admission();
  const uint64_t budget_bytes = get_space_budget(*cluster, space);
  OrderContent order(*snapshot, admission ? budget_bytes : kMaxCopyOrderBytes);
  const TimePoint now = context_.get_time();
  // Files take turns, so that a large one delays no other.
  auto entry = files_.lower_bound(plan_cursor_);
  for (size_t count = files_.size(); count > 0 && order.can_continue(); --count, ++entry) {
    if (entry == files_.end()) entry = files_.begin();
    auto& [inode, file] = *entry;
    plan_cursor_ = inode + 1;
    if (now >= file.retry_time && (!file.pass || file.pass->offset != kEndOfOffsets))
      continue_pass(*snapshot, inode, file, order, admission);
  }
  propose_finished_files();
  Plan& plan = order.plan;
  if (plan.contents.inodes.empty()) return std::nullopt;
  unreported_bytes_ += plan.contents.byte_count;
  plan.claim.set_priority(pb::PRIORITY_MIGRATION);
  plan.claim.mutable_copy()->set_policy(kCopyPolicy);
  for (pb::Segment& source : *plan.claim.mutable_copy()->mutable_segments())
    attach_capabilities(source, CapabilityRight::kRead, *cluster, context_.get_wall_time_ns());
  return std::move(plan);
}

void PrefetchPlanner::continue_pass(const Reader& store, InodeId inode, File& file,
                                    OrderContent& order, const Status& admission) {
  order.spend_budget();
  const uint64_t request_index = get_prefetch_index(store, inode);
  if (!file.pass) {
    const auto record = find_inode(store, inode);
    file.pass = Pass{request_index, record ? record->data_version() : 0};
  }
  Pass& pass = *file.pass;
  const uint64_t begin = std::exchange(pass.offset, kEndOfOffsets);
  const uint64_t initial_bytes = pass.ordered_bytes;
  const auto is_served = [&, cluster = context_.get_cluster()](SegmentId segment) {
    return find_serving_depot(store, *cluster, segment) != nullptr;
  };
  bool has_visited_extent = false;
  const auto visit_extent = [&](const Extent& extent, bool is_copy) {
    if (std::exchange(has_visited_extent, true) && !order.can_continue()) {
      pass.offset = extent.offset;
      return false;
    }
    order.spend_budget();
    if (is_copy) return true;
    if (!admission) {
      pass.failure = admission.error().message;
      return false;
    }
    const uint64_t length = order.add_extent(inode, extent);
    pass.ordered_bytes += length;
    if (length < extent.length) pass.offset = extent.offset + length;
    return length == extent.length;
  };
  if (request_index != 0) scan_extents_with_copies(store, inode, begin, is_served, visit_extent);
  if (pass.ordered_bytes > initial_bytes) {
    order.plan.contents.inodes.push_back(inode);
    ++file.active_order_count;
  }
  finish_pass(store, inode, file);
}

void PrefetchPlanner::finish_order(const Contents& contents, const pb::ClaimResult* result) {
  recent_orders_.emplace_back(context_.get_time(), contents.byte_count);
  const auto snapshot = context_.get_snapshot();
  for (const InodeId inode : contents.inodes) {
    File& file = files_.at(inode);
    --file.active_order_count;
    if (result == nullptr) {
      file.pass->was_withdrawn = true;
    } else if (result->has_error() && (result->unreadable_inodes().empty() ||
                                       std::ranges::count(result->unreadable_inodes(), inode))) {
      file.pass->failure = rpc::decode_error(result->error()).message;
    }
    finish_pass(*snapshot, inode, file);
  }
  propose_finished_files();
}

void PrefetchPlanner::finish_pass(const Reader& store, InodeId inode, File& file) {
  if (file.pass->offset != kEndOfOffsets || file.active_order_count > 0) return;
  Pass pass = *std::exchange(file.pass, std::nullopt);
  if (pass.ordered_bytes > 0 || !pass.failure.empty()) {
    if (pass.was_withdrawn) return;
    const auto previous = std::exchange(file.previous_pass, pass);
    if (!previous) return;
    // A write drops copies, so no number of passes would complete a file that is being written.
    const auto record = find_inode(store, inode);
    const bool is_written = !record || record->data_version() != previous->data_version;
    if (!is_written || !pass.failure.empty()) {
      if (pass.ordered_bytes < previous->ordered_bytes) return;
      // The first pass after a failure may have completed the copy, which the next one finds out.
      if (pass.failure.empty() && !previous->failure.empty()) return;
      if (++file.futile_pass_count <= kMaxFutilePassCount) {
        file.retry_time =
            context_.get_time() +
            std::min(kMinRetryDelay * (1 << (file.futile_pass_count - 1)), kMaxRetryDelay);
        return;
      }
      if (pass.failure.empty()) pass.failure = "its bytes moved during every attempt to copy them";
    }
  }
  file.retry_time = TimePoint::max();
  pb::FinishPrefetchesRequest::File& finished = finished_files_.emplace_back();
  finished.set_inode(inode);
  finished.set_request_index(pass.request_index);
  finished.set_failure(std::move(pass.failure));
}

void PrefetchPlanner::propose_finished_files() {
  if (finished_files_.empty() || std::exchange(is_proposing_, true)) return;
  pb::FinishPrefetchesRequest command;
  for (; !finished_files_.empty() && command.files_size() < op::kMaxCachedFilesPerCall;
       finished_files_.pop_front()) {
    *command.add_files() = std::move(finished_files_.front());
  }
  context_.propose(op::kFinishPrefetches, command, pb::PRIORITY_MIGRATION,
                   [this, command](const Result<pb::Empty>&) {
                     is_proposing_ = false;
                     const auto snapshot = context_.get_snapshot();
                     for (const auto& file : command.files()) {
                       files_.erase(file.inode());
                       // It was requested again, or the command failed.
                       has_new_prefetch_ |= get_prefetch_index(*snapshot, file.inode()) != 0;
                     }
                     propose_finished_files();
                   });
}

}  // namespace exnode::meta
