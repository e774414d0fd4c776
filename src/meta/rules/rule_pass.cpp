#include "meta/rules/rule_pass.h"

#include <sys/stat.h>

#include <cmath>
#include <ranges>
#include <thread>

#include "exnode/file_ages.h"
#include "exnode/link_names.h"
#include "exnode/policy.h"
#include "exnode/rule_choice.h"
#include "meta/namespace/inode_table.h"
#include "meta/rules/link_name_scan.h"
#include "meta/snapshots/snapshot_reader.h"
#include "meta/snapshots/version_editor.h"

namespace exnode::meta {
namespace {

/// A request's thread that shares the core would otherwise wait for the scan's whole time slice
/// (journal/policy-engine.md). This many inodes take about 0.1 ms.
constexpr int kInodesPerYield = 128;

// A histogram has logarithmic age buckets, 4.4% wide, from 1 ms to about 140 years.
constexpr int kBucketsPerOctave = 16;
constexpr int kBucketCount = 42 * kBucketsPerOctave;
constexpr double kAgeUnitNs = 1e6;

int get_age_bucket(int64_t time_ns, int64_t reference_ns) {
  const double age =
      (static_cast<double>(reference_ns) - static_cast<double>(time_ns)) / kAgeUnitNs;
  return std::min(static_cast<int>(kBucketsPerOctave * std::log2(1 + std::max(age, 0.0))),
                  kBucketCount - 1);
}

int64_t get_newest_time_ns(int bucket, int64_t reference_ns) {
  return reference_ns -
         static_cast<int64_t>((std::exp2(1.0 * bucket / kBucketsPerOctave) - 1) * kAgeUnitNs);
}

bool matches_names(const pb::RuleSet& rules) {
  return std::ranges::any_of(rules.rules(), [](const pb::Rule& rule) {
    return !rule.patterns().empty() || !rule.directories().empty();
  });
}

}  // namespace

RulePass::RulePass(LeaderContext& context, pb::RuleSet rules, Options options)
    : context_(context),
      rules_(std::move(rules)),
      options_(std::move(options)),
      paths_(context, rules_),
      histograms_(rules_.watermarks_size(), {.buckets = std::vector<AgeBucket>(kBucketCount)}) {
  options_.plans.resize(rules_.watermarks_size());
  const auto cluster = context.get_cluster();
  for (const pb::Policy& policy : cluster->get_map().policies()) {
    PolicyFacts& facts = facts_[policy.id()];
    facts.space_factor = 1.0 * get_fragment_count(policy) / policy.data_count();
    facts.watermark = find_watermark(rules_, policy);
  }
  for (const pb::Rule& rule : rules_.rules())
    max_cache_for_ns_ = std::max(max_cache_for_ns_, rule.cache_for_ns());
  result_.set_start_time_ns(context.get_wall_time_ns());
}

void RulePass::run_step(int inode_limit, std::move_only_function<void(Status)> done) {
  if (matches_names(rules_) && !are_link_names_complete(*context_.get_snapshot())) {
    return context_.post([done = std::move(done)]() mutable {
      done(make_error(ErrorCode::kBusy, "the files' names are being checked after an upgrade"));
    });
  }
  now_ns_ = context_.get_wall_time_ns();
  held_jobs_ = list_held_jobs(load_shard_jobs(*context_.get_snapshot()));
  has_current_paths_ = false;
  if (unresolved_files_.empty()) scan_inodes(std::min(inode_limit, kMaxStepInodeCount));
  resolve_files(std::move(done));
}

void RulePass::resolve_files(std::move_only_function<void(Status)> done) {
  has_current_paths_ = std::exchange(needs_current_paths_, false);
  if (has_current_paths_) paths_.clear_cache();
  DirectoryLists lists{{0, {}}};
  for (const pb::Inode& file : unresolved_files_) {
    std::vector<InodeId>& directories = lists[get_snapshot_id(file)];
    if (!directories.empty() && directories.back() == file.link_directory()) continue;
    directories.push_back(file.link_directory());
  }
  resolve_directories(std::move(lists), [this, done = std::move(done)](Status status) mutable {
    std::erase_if(unresolved_files_, [&](const pb::Inode& file) { return evaluate_file(file); });
    if (status && needs_current_paths_) return resolve_files(std::move(done));
    if (!status) status.error().message.insert(0, "cannot read a directory's name: ");
    done(std::move(status));
  });
}

void RulePass::resolve_directories(DirectoryLists lists,
                                   std::move_only_function<void(Status)> done) {
  // The live paths go last, since `done` may start the next step, which drops the others.
  auto list = lists.extract(std::prev(lists.end()));
  if (list.key() == 0) return paths_.resolve_directories(std::move(list.mapped()), std::move(done));
  DirectoryPaths& paths =
      snapshot_paths_.try_emplace(list.key(), context_, rules_, list.key()).first->second;
  paths.resolve_directories(
      std::move(list.mapped()),
      [this, lists = std::move(lists), done = std::move(done)](Status status) mutable {
        if (status) return resolve_directories(std::move(lists), std::move(done));
        paths_.resolve_directories({}, [status = std::move(status), done = std::move(done)](
                                           const Status&) mutable { done(std::move(status)); });
      });
}

bool RulePass::load_origin(const Reader& store, const pb::Inode& version) {
  const pb::ShardSnapshots state = load_shard_snapshots(store);
  for (const ShardSnapshot& snapshot : std::views::reverse(state.snapshots())) {
    if (snapshot.first_new_inode() > version.id() ||
        find_version(store, snapshot.id(), version.snapshot_file()) != version.id())
      continue;
    const auto reader = SnapshotReader::open(store, snapshot.id());
    const auto file = reader ? find_inode(*reader, version.snapshot_file()) : std::nullopt;
    if (file) origins_[version.id()] = {snapshot.id(), file->uid(), file->gid()};
    return file.has_value();
  }
  return false;
}

uint64_t RulePass::get_snapshot_id(const pb::Inode& file) const {
  return file.snapshot_file() == 0 ? 0 : origins_.at(file.id()).snapshot;
}

void RulePass::scan_inodes(int inode_limit) {
  snapshot_paths_.clear();
  origins_.clear();
  has_reached_end_ = true;
  read_index_ = context_.get_applied_index();
  const auto store = context_.get_snapshot();
  scan_inodes_uncached(*store, options_.cursor, [&](pb::Inode& inode) {
    options_.cursor = inode.id() + 1;
    if (S_ISREG(inode.mode()) && (inode.link_count() > 0 || inode.trash_entry_count() > 0 ||
                                  (inode.snapshot_file() != 0 && load_origin(*store, inode)))) {
      result_.set_file_count(result_.file_count() + 1);
      select_existing_name(inode);
      if (!evaluate_file(inode)) unresolved_files_.push_back(std::move(inode));
    }
    if (inode_limit % kInodesPerYield == 0) std::this_thread::yield();
    has_reached_end_ = --inode_limit > 0;
    return has_reached_end_;
  });
}

bool RulePass::evaluate_file(const pb::Inode& file) {
  const auto find_mask = [&] {
    const auto* directory = find_directory(file);
    return directory != nullptr ? std::optional(directory->mask) : std::nullopt;
  };
  if (file.is_policy_explicit()) {
    // A cached copy changes no policy, so it does not override the user's choice.
    if (file.last_access_time_ns() > now_ns_ - max_cache_for_ns_ && max_cache_for_ns_ != 0) {
      const auto choice = choose_rule(rules_, file, now_ns_, find_mask);
      if (!choice) return false;
      update_copy(file, choice->rule_index, file.policy());
    }
    result_.set_explicit_file_count(result_.explicit_file_count() + 1);
    count_file(file, file.policy(), /*is_evictable=*/false);
    return true;
  }
  std::optional<pb::Inode> original;
  if (file.snapshot_file() != 0) {
    original.emplace(file).set_uid(origins_.at(file.id()).uid);
    original->set_gid(origins_.at(file.id()).gid);
  }
  const auto choice = choose_rule(rules_, original ? *original : file, now_ns_, find_mask);
  if (!choice) return false;
  auto [index, policy, depends_on_path] = *choice;
  // A watermark evicts other files instead of held ones.
  const bool is_evictable = policy != 0 && find_held_job(file) == 0;
  const bool has_rule_move = is_move_due(rules_, file, policy, now_ns_,
                                         [&](PolicyId id) { return get_facts(id).watermark; });
  const bool has_eviction = is_evictable && is_eviction_due(file);
  // Another shard may have deleted the snapshot, whose bytes can still pass to an earlier one.
  if (original && depends_on_path && find_directory(file)->path.starts_with('?')) return true;
  if (depends_on_path && (has_rule_move || has_eviction) && !require_current_paths()) return false;
  const bool can_move = update_copy(file, index, has_rule_move ? policy : file.policy());
  if (has_rule_move && can_move) {
    if (options_.resolves_paths && find_directory(file) == nullptr) return false;
    if (offer_move(file, policy, index)) {
      count_file(file, policy, is_evictable);
      return true;
    }
  }
  policy = file.policy();
  if (has_eviction) {
    const int watermark = get_facts(policy).watermark;
    if (offer_move(file, rules_.watermarks(watermark).policy(), rules_.rules_size() + watermark)) {
      EvictionPlan& plan = options_.plans[watermark];
      if (get_access_time_ns(file, now_ns_) > plan.cutoff_ns) {
        plan.partial_bytes -= std::min(plan.partial_bytes, get_stored_bytes(file, policy));
      }
      policy = rules_.watermarks(watermark).policy();
    }
  }
  count_file(file, policy, is_evictable);
  return true;
}

bool RulePass::update_copy(const pb::Inode& file, int rule_index, PolicyId policy) const {
  if (!options_.update_copy || !file.has_last_access_time_ns()) return true;
  const bool has_rule = rule_index < rules_.rules_size();
  return options_.update_copy(file, has_rule ? rules_.rules(rule_index).cache_for_ns() : 0, policy);
}

bool RulePass::require_current_paths() {
  needs_current_paths_ |= !has_current_paths_;
  return has_current_paths_;
}

const DirectoryPaths::Directory* RulePass::find_directory(const pb::Inode& file) {
  if (file.snapshot_file() == 0) return paths_.find_directory(file.link_directory());
  const auto paths = snapshot_paths_.find(get_snapshot_id(file));
  return paths == snapshot_paths_.end() ? nullptr
                                        : paths->second.find_directory(file.link_directory());
}

JobId RulePass::find_held_job(const pb::Inode& file) const {
  for (const pb::JobSpec& job : held_jobs_) {
    if (may_await_scan(job, file)) return job.id();
  }
  return 0;
}

RulePass::PolicyFacts RulePass::get_facts(PolicyId policy) const {
  const auto entry = facts_.find(policy);
  return entry == facts_.end() ? PolicyFacts() : entry->second;
}

uint64_t RulePass::get_stored_bytes(const pb::Inode& file, PolicyId policy) const {
  return static_cast<uint64_t>(static_cast<double>(file.mapped_bytes()) *
                               get_facts(policy).space_factor);
}

bool RulePass::is_eviction_due(const pb::Inode& file) const {
  const int watermark = get_facts(file.policy()).watermark;
  if (watermark < 0 || file.mapped_bytes() == 0) return false;
  const EvictionPlan& plan = options_.plans[watermark];
  const int64_t time_ns = get_access_time_ns(file, now_ns_);
  return time_ns <= plan.cutoff_ns || (time_ns <= plan.partial_cutoff_ns && plan.partial_bytes > 0);
}

bool RulePass::offer_move(const pb::Inode& file, PolicyId policy, int action) {
  const std::string* directory = options_.resolves_paths ? &find_directory(file)->path : nullptr;
  const bool is_accepted =
      options_.accept_move({file, policy, action, directory, find_held_job(file)});
  auto* counts = is_accepted ? result_.mutable_selected() : result_.mutable_deferred();
  add_count(edit_element(counts, action), 1, file.mapped_bytes());
  return is_accepted;
}

void RulePass::count_file(const pb::Inode& file, PolicyId policy, bool is_evictable) {
  const int watermark = get_facts(policy).watermark;
  if (watermark < 0 || file.mapped_bytes() == 0) return;
  Histogram& histogram = histograms_[watermark];
  const uint64_t stored_bytes = get_stored_bytes(file, policy);
  histogram.stored_bytes += stored_bytes;
  if (!is_evictable) return;
  AgeBucket& bucket =
      histogram.buckets[get_age_bucket(get_access_time_ns(file, now_ns_), result_.start_time_ns())];
  bucket.stored_bytes += stored_bytes;
  bucket.logical_bytes += file.mapped_bytes();
  ++bucket.file_count;
}

pb::RulePassResult RulePass::build_result() const {
  pb::RulePassResult result = result_;
  result.set_end_time_ns(context_.get_wall_time_ns());
  for (const Histogram& histogram : histograms_) {
    pb::TierHistogram& output = *result.add_histograms();
    output.set_stored_bytes(histogram.stored_bytes);
    for (int index = 0; index < kBucketCount; ++index) {
      const AgeBucket& bucket = histogram.buckets[index];
      if (bucket.file_count == 0) continue;
      pb::TierHistogram::Bucket& entry = *output.add_buckets();
      entry.set_newest_ns(get_newest_time_ns(index, result.start_time_ns()));
      entry.set_oldest_ns(get_newest_time_ns(index + 1, result.start_time_ns()));
      entry.set_stored_bytes(bucket.stored_bytes);
      add_count(*entry.mutable_count(), bucket.file_count, bucket.logical_bytes);
    }
  }
  return result;
}

}  // namespace exnode::meta
