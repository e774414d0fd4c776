#include "meta/copies/rule_copies.h"

#include "exnode/file_ages.h"
#include "exnode/placement.h"
#include "meta/copies/cached_files.h"
#include "meta/layout/copy_table.h"
#include "meta/layout/segment_table.h"

namespace exnode::meta {
namespace {

constexpr int kMaxPendingCommandCount = 16;
/// Within this time, mounts learn of new rules and report the files that are being read. Under
/// other rules, their last report may be as old as kMaxReportAge.
constexpr Duration kReadReportDelay = 3s;
constexpr Duration kMaxReportAge = 25h;

/// A copy on a depot that is down counts, as it may return.
bool has_complete_copy(const Reader& store, InodeId inode) {
  const auto is_live = [&](SegmentId segment) {
    const auto record = find_segment(store, segment);
    return record && record->live_bytes() != 0;
  };
  bool is_complete = true;
  scan_extents_with_copies(store, inode, 0, is_live,
                           [&](const Extent&, bool is_copy) { return is_complete = is_copy; });
  return is_complete;
}

}  // namespace

void RuleCopies::adopt_rules(const pb::RuleSet& rules) {
  keep_copy_for_ns_ = rules.keep_copy_for_ns();
  scan_interval_ = Duration(rules.scan_interval_ns());
  adoption_time_ = context_.get_time();
  request_.Clear();
}

void RuleCopies::start_pass() {
  const auto cluster = context_.get_cluster();
  const bool is_placeable = op::check_copy_format(*cluster) &&
                            check_placeable(get_copy_policy(), *cluster, SpaceClass::kMigration);
  admissible_bytes_ = is_placeable ? CacheSpace(*cluster).admissible_bytes : 0;
  share_bytes_ = admissible_bytes_ / std::max(cluster->get_shard_count(), 1U) + 1;
  previous_awaited_files_ = std::exchange(awaited_files_, {});
  has_waiting_move_ = false;
}

bool RuleCopies::update_copy(const pb::Inode& file, int64_t cache_for_ns, PolicyId policy) {
  const int64_t now_ns = context_.get_wall_time_ns();
  const auto read_time_ns = find_read_time_ns(file, now_ns);
  if (!read_time_ns || file.link_count() == 0 || file.mapped_bytes() == 0) return true;
  const auto cluster = context_.get_cluster();
  if (is_on_cache_tier(policy, *cluster)) return true;
  const bool is_leaving_tier = is_on_cache_tier(file.policy(), *cluster);
  const int64_t age_ns = now_ns - *read_time_ns;
  const int64_t longest_ns = std::max(cache_for_ns, keep_copy_for_ns_);
  if (age_ns >= longest_ns) {
    const bool may_be_read = is_leaving_tier && longest_ns > 0 && age_ns < kMaxReportAge.count() &&
                             context_.get_time() < adoption_time_ + kReadReportDelay;
    has_waiting_move_ |= may_be_read;
    return !may_be_read;
  }
  const auto snapshot = context_.get_snapshot();
  const auto record = find_cached_file(*snapshot, file.id());
  const bool keeps_copy = is_leaving_tier || (record && !record->has_user());
  const int64_t remaining_ns = (keeps_copy ? longest_ns : cache_for_ns) - age_ns;
  if (remaining_ns <= 0) return true;
  const bool is_pending = record && get_prefetch_index(*snapshot, file.id()) != 0;
  // A move waits for only one prefetch, since none would complete a file that is being written.
  const bool needs_copy =
      file.mapped_bytes() <= admissible_bytes_ &&
      (!record || (!is_pending && !previous_awaited_files_.contains(file.id()) &&
                   !has_complete_copy(*snapshot, file.id())));
  const bool gets_copy = needs_copy && share_bytes_ > 0;  // Otherwise a later pass requests it.
  if (gets_copy) share_bytes_ -= std::min(share_bytes_, file.mapped_bytes());
  // The copy outlasts the pause before the pass that may renew it.
  if (gets_copy || (record && record->expiry_ns() < now_ns + remaining_ns))
    add_request(file.id(), remaining_ns + scan_interval_.count());
  const bool must_wait = is_leaving_tier && admissible_bytes_ > 0 && (needs_copy || is_pending);
  if (must_wait && (gets_copy || is_pending)) awaited_files_.insert(file.id());
  has_waiting_move_ |= must_wait;
  return !must_wait;
}

void RuleCopies::add_request(InodeId inode, int64_t duration_ns) {
  if (request_.files_size() == op::kMaxCachedFilesPerCall) propose_requests();
  pb::PrefetchRequest::File& file = *request_.add_files();
  file.set_inode(inode);
  file.set_duration_ns(std::min(duration_ns, op::kMaxCopyDuration.count()));
}

void RuleCopies::propose_requests() {
  if (request_.files().empty()) return;
  ++pending_command_count_;
  context_.propose(op::kPrefetch, std::exchange(request_, {}), pb::PRIORITY_MIGRATION,
                   [this](const Result<pb::Empty>&) { --pending_command_count_; });
}

bool RuleCopies::is_saturated() const { return pending_command_count_ >= kMaxPendingCommandCount; }

}  // namespace exnode::meta
