#include "meta/work/compaction/compaction_candidates.h"

#include "exnode/capacity.h"
#include "exnode/placement.h"
#include "exnode/policy.h"
#include "exnode/segment_geometry.h"

namespace exnode::meta {
namespace {

/// The bound of the index of sparse segments.
constexpr double kSparseDeadFraction = 0.5;
/// Bounds the bytes that a full tier copies for each byte that it frees.
constexpr double kMinDeadFraction = 1.0 / 64;
/// A segment's dead fraction must exceed these multiples of its tier's free fraction.
constexpr double kCandidateFactor = 2;
constexpr double kUrgencyFactor = 4;

constexpr size_t kMaxCandidateCount = 4096;
constexpr size_t kSegmentsPerTick = 1024;
constexpr Duration kMinScanPause = 1s;
/// A scan that kept all its candidates is followed by a pause of this multiple of its duration.
constexpr int kScanPauseFactor = 3;

/// A deletion or overwrite in progress often empties a segment within this time.
constexpr Duration kSettlingTime = 2s;
/// Migration or coding may empty a segment as long as it has done part of that within this time.
/// Staged bytes are coded after 30 s at the latest.
constexpr Duration kMigrationStallTime = 15s;
constexpr Duration kCodingStallTime = 35s;
/// While space is scarce, they get only this time in all, unless a queue is making progress.
constexpr Duration kScarceMigrationTime = 6s;

LayoutSpace compute_space(const pb::Policy& policy, const ClusterView& cluster, bool is_staged) {
  LayoutSpace space{.max_segment_length = get_max_segment_length(policy, cluster, is_staged)};
  pb::Policy layout = policy;
  if (is_staged) layout.set_data_count(1);
  for (const std::string_view tier : list_tiers(policy, is_staged)) {
    layout.set_tier(std::string(tier));
    const Status status = check_placeable(layout, cluster, SpaceClass::kCompaction);
    if (!status && status.error().code != ErrorCode::kNoSpace) continue;
    space.has_depots = true;
    space.placeable_bytes += get_placeable_bytes(layout, cluster, SpaceClass::kCompaction);
    const uint64_t used_bytes =
        get_logical_bytes(layout, get_tier_capacity(cluster, tier).used_bytes);
    if (used_bytes == 0) continue;
    space.used_bytes += used_bytes;
    const uint64_t free_bytes = get_placeable_bytes(layout, cluster, SpaceClass::kMigration);
    space.free_fraction =
        std::min(space.free_fraction, double(free_bytes) / double(free_bytes + used_bytes));
  }
  return space;
}

/// Returns the fraction of the segment's bytes that are on running depots, which can free them.
double get_releasable_fraction(const pb::Segment& segment, const ClusterView& cluster) {
  uint64_t total_bytes = 0;
  uint64_t releasable_bytes = 0;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const uint64_t length = get_fragment_length(segment, index);
    const pb::DepotInfo* depot = cluster.find_depot(segment.fragments(index).depot());
    total_bytes += length;
    if (depot == nullptr || depot->state() == pb::DEPOT_STATE_UP) releasable_bytes += length;
  }
  return double(releasable_bytes) / double(total_bytes);
}

}  // namespace

double LayoutSpace::get_min_dead_fraction() const {
  return std::clamp(kCandidateFactor * free_fraction, kMinDeadFraction, kSparseDeadFraction);
}

bool LayoutSpace::is_scarce() const { return get_min_dead_fraction() < kSparseDeadFraction; }

bool LayoutSpace::is_urgent(double dead_fraction) const {
  return dead_fraction > kUrgencyFactor * free_fraction;
}

LayoutSpace CompactionCandidates::get_space(SegmentLayout layout) {
  const auto [entry, is_new] = spaces_.try_emplace(layout);
  const pb::Policy* policy = is_new ? cluster_->find_policy(layout.policy) : nullptr;
  if (policy != nullptr) entry->second = compute_space(*policy, *cluster_, layout.is_staged);
  return entry->second;
}

double CompactionCandidates::get_used_fraction(SegmentLayout layout) {
  return std::min(occupied_bytes_[layout] / double(get_space(layout).used_bytes + 1), 1.0);
}

bool CompactionCandidates::is_any_space_scarce() {
  return std::ranges::any_of(cluster_->get_map().policies(), [&](const pb::Policy& policy) {
    return get_space({policy.id(), false}).is_scarce() ||
           (policy.data_count() > 1 && get_space({policy.id(), true}).is_scarce());
  });
}

CompactionCandidates::Candidate* CompactionCandidates::find_candidate(SegmentId id) {
  const auto entry = candidates_.find(id);
  return entry == candidates_.end() ? nullptr : &entry->second;
}

bool CompactionCandidates::is_due(const Candidate& candidate) {
  const TimePoint now = context_.get_time();
  const Duration age = now - candidate.discovery_time;
  if (now < candidate.next_attempt_time || candidate.dead_fraction == 0) return false;
  const LayoutSpace space = get_space(candidate.layout);
  if (!candidate.has_unmigrated_bytes()) {
    return age >= kSettlingTime ||
           (candidate.dead_fraction > kSparseDeadFraction && space.is_scarce());
  }
  if (now < candidate.next_migration_check_time && !space.is_exhausted()) return false;
  const Duration stall_time = candidate.layout.is_staged ? kCodingStallTime : kMigrationStallTime;
  return now - candidate.change_time >= stall_time ||
         (space.is_scarce() && age >= kScarceMigrationTime);
}

void CompactionCandidates::tick() {
  const TimePoint now = context_.get_time();
  if (auto cluster = context_.get_cluster(); cluster != cluster_) {
    cluster_ = std::move(cluster);
    spaces_.clear();
  }
  if (!scan_) {
    if (now < next_scan_time_) return;
    next_scan_time_ = now + kMinScanPause;
    const bool is_exhaustive = is_any_space_scarce();
    if (!is_exhaustive && !std::exchange(has_sparse_segments_, false) && candidates_.empty())
      return;
    scan_ = Scan{.is_exhaustive = is_exhaustive, .start_time = now};
    ++scan_number_;
  }
  if (!continue_scan()) return rank_candidates();
  absl::erase_if(candidates_,
                 [&](const auto& entry) { return entry.second.scan_number != scan_number_; });
  rank_candidates();
  next_scan_time_ = now + kMinScanPause;
  if (!scan_->has_overflowed) next_scan_time_ += kScanPauseFactor * (now - scan_->start_time);
  scan_.reset();
}

bool CompactionCandidates::continue_scan() {
  const auto store = context_.get_snapshot();
  size_t visited_count = 0;
  const auto visit = [&](const pb::SegmentRecord& record) {
    visit_segment(record);
    scan_->cursor = record.segment().id() + 1;
    return ++visited_count < kSegmentsPerTick;
  };
  if (scan_->is_exhaustive) {
    scan_segments(*store, scan_->cursor, visit);
  } else {
    scan_sparse_segments(*store, scan_->cursor, [&](SegmentId id) {
      has_sparse_segments_ = true;
      return visit(find_segment(*store, id).value());
    });
  }
  return visited_count < kSegmentsPerTick;
}

void CompactionCandidates::note_other_policy(SegmentId id) {
  Candidate* candidate = find_candidate(id);
  if (candidate == nullptr) return;
  candidate->has_other_policy = true;
  if (candidate->is_staged == candidate->layout.is_staged) return;
  candidate->layout.is_staged = true;
  candidate->dead_fraction = 0;  // Unknown until the next scan.
}

void CompactionCandidates::note_migration(SegmentId id) {
  if (Candidate* candidate = find_candidate(id)) {
    candidate->next_migration_check_time = context_.get_time() + kScarceMigrationTime;
  }
}

bool CompactionCandidates::is_staged_on_own_full_tier(const pb::Segment& segment) {
  if (!segment.is_staged() || get_space({segment.policy(), false}).free_fraction > 0) return false;
  const pb::DepotInfo* depot = cluster_->find_depot(segment.fragments(0).depot());
  return depot != nullptr && depot->tier() == cluster_->find_policy(segment.policy())->tier();
}

void CompactionCandidates::visit_segment(const pb::SegmentRecord& record) {
  const pb::Segment& segment = record.segment();
  if (record.is_open() || record.live_bytes() == 0) return;
  SegmentLayout layout{segment.policy(), segment.is_staged()};
  double dead_fraction = 1 - double(record.live_bytes()) / double(get_written_length(record));
  const Candidate* known = find_candidate(segment.id());
  if ((known == nullptr || !known->has_other_policy) && is_staged_on_own_full_tier(segment)) {
    const pb::Policy& policy = *cluster_->find_policy(segment.policy());
    layout.is_staged = false;
    dead_fraction = 1 - (1 - dead_fraction) * get_fragment_count(policy) / policy.data_count() /
                            segment.fragments_size();
  }
  const LayoutSpace space = get_space(layout);
  if (!space.has_depots || dead_fraction <= space.get_min_dead_fraction()) return;
  // The whole copy goes to running depots, so it must be smaller than the part that they free.
  if (1 - dead_fraction >= (1 - kMinDeadFraction) * get_releasable_fraction(segment, *cluster_))
    return;
  const TimePoint now = context_.get_time();
  const Candidate initial{.is_staged = segment.is_staged(), .discovery_time = now};
  Candidate& candidate = candidates_.try_emplace(segment.id(), initial).first->second;
  candidate.is_staged = segment.is_staged();
  candidate.layout = layout;
  if (candidate.live_bytes != record.live_bytes()) candidate.change_time = now;
  candidate.live_bytes = record.live_bytes();
  candidate.dead_fraction = dead_fraction;
  candidate.scan_number = scan_number_;
}

void CompactionCandidates::rank_candidates() {
  // Segments that fail repeatedly come last, so that they cannot displace all others.
  constexpr int kMaxRankedAttemptCount = 3;
  std::vector<std::tuple<bool, double, SegmentId>> entries;
  entries.reserve(candidates_.size());
  for (const auto& [id, candidate] : candidates_) {
    entries.emplace_back(candidate.attempt_count > kMaxRankedAttemptCount, -candidate.dead_fraction,
                         id);
  }
  std::ranges::sort(entries);
  ranking_.clear();
  occupied_bytes_.clear();
  for (const auto& [is_failing, rank, id] : entries) {
    if (ranking_.size() < kMaxCandidateCount) {
      ranking_.push_back(id);
      const Candidate& candidate = candidates_.at(id);
      occupied_bytes_[candidate.layout] +=
          double(candidate.live_bytes) / (1 - candidate.dead_fraction);
    } else {
      candidates_.erase(id);
      scan_->has_overflowed = true;
    }
  }
}

}  // namespace exnode::meta
