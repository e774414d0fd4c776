#include "meta/namespace/quotas.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <list>
#include <map>

#include "common/text.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/project_keys.h"
#include "meta/namespace/usage.h"
#include "protocol/operations/project.h"

namespace exnode::meta {
namespace {

/// The pause between two passes over all quotas.
constexpr Duration kRefreshInterval = 500ms;

Key make_quota_key(QuotaSubject subject) { return make_key(NamespaceTable::kQuotas, subject); }

void store_empty_quota(Transaction& store, QuotaSubject subject) {
  pb::Quota quota;
  quota.set_subject(subject);
  store.store(make_quota_key(subject), quota);
}

/// A removed quota stays as a record without limits, which also corrects a late shard limit.
Result<pb::Empty> set_quota(CommandContext& context, const pb::Quota& quota) {
  const bool is_project = quota.subject() >= make_project_subject(0);
  if (context.shard != kRootShard ||
      (is_project &&
       (context.format_version < op::kProjectFormatVersion || !is_valid_subject(quota.subject()) ||
        !context.store.get(
            make_project_key(ProjectTable::kProjects, {get_subject_id(quota.subject())}))))) {
    return make_error(ErrorCode::kInvalidArgument, "cannot set a quota for subject {} on shard {}",
                      quota.subject(), context.shard);
  }
  pb::Quota stored = quota;
  if (quota.has_expected_limits() &&
      context.format_version >= op::kQuotaPreconditionFormatVersion) {
    if (load_quota(context.store, quota.subject()).limits().SerializeAsString() !=
        quota.expected_limits().SerializeAsString()) {
      return make_error(ErrorCode::kConflict, "the quota of subject {} has changed",
                        quota.subject());
    }
    stored.clear_expected_limits();
  }
  if (stored.has_limits()) stored.mutable_limits()->clear_version();
  if (is_project && stored.limits().ByteSizeLong() != 0)
    stored.mutable_limits()->set_version(context.index);
  context.store.store(make_quota_key(quota.subject()), stored);
  return pb::Empty();
}

Status check_tier_limits(const ClusterView& cluster, const pb::Quota& quota) {
  const auto& limits = quota.limits().tiers();
  if (!limits.empty()) TRY(op::check_tier_quota_format(cluster));
  for (const pb::TierLimit& limit : limits) {
    if (std::ranges::count(cluster.get_map().policies(), limit.tier(), &pb::Policy::tier) == 0 ||
        std::ranges::count(limits, limit.tier(), &pb::TierLimit::tier) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "tier '{}' has no policy, or has two limits",
                        escape_text(limit.tier()));
    }
  }
  return {};
}

Result<pb::Quota> get_quota(QueryContext& context, const pb::Quota& request) {
  return load_quota(context.store, request.subject());
}

pb::ListQuotasReply load_quota_page(const Reader& store, QuotaSubject start, const Caller& caller) {
  pb::ListQuotasReply page;
  int visited_count = 0;
  store.scan(make_key(NamespaceTable::kQuotas), make_quota_key(start),
             [&](std::string_view key, std::string_view value) {
               const QuotaSubject subject = get_key_number(key, 0);
               if (is_subject_visible(caller, subject)) {
                 *page.add_quotas() = parse_record<pb::Quota>(value);
               }
               if (++visited_count < op::kMaxSubjectBatch) return true;
               page.set_next_start(subject + 1);
               return false;
             });
  return page;
}

Result<pb::ListQuotasReply> list_quotas(QueryContext& context,
                                        const pb::ListQuotasRequest& request) {
  return load_quota_page(context.store, request.start(), context.caller);
}

/// Usage by the resource that a limit applies to.
struct Amount {
  Amount& operator+=(const Amount& other) {
    bytes += other.bytes;
    inodes += other.inodes;
    for (const auto& [tier, byte_count] : other.tier_bytes) tier_bytes[tier] += byte_count;
    return *this;
  }
  uint64_t get_tier_bytes(const std::string& tier) const {
    const auto entry = tier_bytes.find(tier);
    return entry == tier_bytes.end() ? 0 : entry->second;
  }

  uint64_t bytes = 0;
  uint64_t inodes = 0;
  std::map<std::string, uint64_t> tier_bytes;  ///< Only of the tiers with a limit.
};

uint64_t subtract(uint64_t limit, uint64_t used) { return limit - std::min(limit, used); }

/// Returns what `limits` leave for a shard that holds `local` of `total`.
pb::QuotaLimits compute_shard_quota_limit(const pb::QuotaLimits& limits, const Amount& total,
                                          const Amount& local, const ClusterView& cluster) {
  pb::QuotaLimits shard_limit;
  shard_limit.set_version(limits.version());
  if (limits.has_bytes())
    shard_limit.set_bytes(subtract(limits.bytes(), total.bytes - local.bytes));
  if (limits.has_inodes()) {
    shard_limit.set_inodes(subtract(limits.inodes(), total.inodes - local.inodes));
  }
  for (const pb::TierLimit& limit : limits.tiers()) {
    pb::TierLimit& tier_shard_limit = *shard_limit.add_tiers();
    tier_shard_limit.set_tier(limit.tier());
    tier_shard_limit.set_bytes(subtract(
        limit.bytes(), total.get_tier_bytes(limit.tier()) - local.get_tier_bytes(limit.tier())));
    for (const pb::Policy& policy : cluster.get_map().policies()) {
      if (policy.tier() == limit.tier()) tier_shard_limit.add_policies(policy.id());
    }
  }
  return shard_limit;
}

/// What a leader knows of one subject's usage.
struct SubjectUsage {
  std::vector<std::optional<Amount>> last_amounts;  ///< By shard.
  std::optional<Amount> unread_amount;  ///< The estimate for the shards without a last amount.
};

/// Runs on shard 0. For each page of quotas, reads every shard's usage and corrects the shard
/// limits that differ. An unavailable shard counts with its last usage, or else with an estimate.
class QuotaService : public LeaderService {
 public:
  explicit QuotaService(LeaderContext& context) : context_(context) {}

  void refresh_quotas(const Caller&, pb::Empty request, ReplyCallback<pb::Empty> callback) {
    if (context_.get_shard_id() != kRootShard) {
      return context_.call_shard(op::kRefreshQuotas, kRootShard, request, std::move(callback));
    }
    new_waiters_.push_back(std::move(callback));
    wait_for_deletions();
  }

  void refresh_project_quotas(const Caller&, pb::Empty, ReplyCallback<pb::Empty> callback) {
    has_project_growth_ = true;
    tick();
    callback(pb::Empty());
  }

  void tick() override {
    if (context_.get_shard_id() != kRootShard || pending_call_count_ != 0) return;
    is_full_pass_ = context_.get_time() >= next_refresh_time_ || !next_pass_waiters_.empty();
    if (!std::exchange(has_project_growth_, false) && !is_full_pass_) return;
    pass_waiters_.splice(pass_waiters_.end(), next_pass_waiters_);
    if (is_full_pass_) probe_unavailable_shards();
    read_usage(is_full_pass_ ? 0 : make_project_subject(0));
  }

 private:
  /// Always includes this shard.
  std::vector<ShardId> list_available_shards() const {
    std::vector<ShardId> shards;
    for (ShardId shard = 0; shard < context_.get_cluster()->get_shard_count(); ++shard) {
      if (!unavailable_shards_.contains(shard)) shards.push_back(shard);
    }
    return shards;
  }

  /// Keeps `shard` out of the passes, which would each wait for its timeout, until it answers.
  void mark_unavailable(ShardId shard) {
    if (shard != kRootShard) unavailable_shards_.try_emplace(shard, false);
  }

  void probe_unavailable_shards() {
    for (auto& [shard, is_probing] : unavailable_shards_) {
      if (std::exchange(is_probing, true)) continue;
      pb::GetUsageRequest request;
      request.add_subjects(make_user_subject(0));
      context_.call_shard(op::kGetUsage, shard, request,
                          [this, shard](const Result<pb::GetUsageReply>& reply) {
                            unavailable_shards_[shard] = false;
                            if (reply) unavailable_shards_.erase(shard);
                          });
    }
  }

  void wait_for_deletions() {
    if (deleting_shard_count_ != 0 || new_waiters_.empty()) return;
    deletion_waiters_.swap(new_waiters_);
    const std::vector<ShardId> shards = list_available_shards();
    deleting_shard_count_ = shards.size();
    for (const ShardId shard : shards) {
      context_.call_shard(op::kWaitForDeletions, shard, pb::Empty(), [this](Result<pb::Empty>) {
        if (--deleting_shard_count_ != 0) return;
        next_pass_waiters_.splice(next_pass_waiters_.end(), deletion_waiters_);
        tick();
        wait_for_deletions();
      });
    }
  }

  void read_usage(QuotaSubject start) {
    page_ = load_quota_page(*context_.get_snapshot(), start, {});
    if (page_.quotas().empty()) return finish_page();
    pb::GetUsageRequest request;
    for (const pb::Quota& quota : page_.quotas()) request.add_subjects(quota.subject());
    usages_.assign(context_.get_cluster()->get_shard_count(), {});
    for (const ShardId shard : list_available_shards()) {
      ++pending_call_count_;
      context_.call_shard(op::kGetUsage, shard, request,
                          [this, shard](Result<pb::GetUsageReply> reply) {
                            if (reply) usages_[shard] = std::move(*reply);
                            if (!reply) mark_unavailable(shard);
                            if (--pending_call_count_ == 0) send_shard_quota_limits();
                          });
    }
  }

  void record_usages() {
    for (ShardId shard = 0; shard < usages_.size(); ++shard) {
      for (int index = 0; index < usages_[shard].usages_size(); ++index) {
        const pb::Usage& usage = usages_[shard].usages(index);
        auto& amounts = subjects_[usage.subject()].last_amounts;
        amounts.resize(usages_.size());
        const pb::PolicyUsage sum = sum_usage(usage);
        amounts[shard] = Amount{sum.bytes(), sum.inodes()};
        for (const pb::TierLimit& limit : page_.quotas(index).limits().tiers())
          amounts[shard]->tier_bytes[limit.tier()] =
              sum_tier_bytes(usage, limit.tier(), *context_.get_cluster());
      }
    }
  }

  /// Returns the usage beyond `known_total` that the shard limits of the page's quota `index`
  /// imply.
  Amount estimate_unread_amount(int index, const Amount& known_total,
                                const SubjectUsage& subject) const {
    Amount amount;
    for (ShardId shard = 0; shard < usages_.size(); ++shard) {
      if (usages_[shard].usages().empty()) continue;
      const pb::QuotaLimits& current = usages_[shard].usages(index).shard_limit();
      const pb::QuotaLimits highest =
          compute_shard_quota_limit(page_.quotas(index).limits(), known_total,
                                    *subject.last_amounts[shard], *context_.get_cluster());
      if (current.has_bytes()) {
        amount.bytes = std::max(amount.bytes, subtract(highest.bytes(), current.bytes()));
      }
      if (current.has_inodes()) {
        amount.inodes = std::max(amount.inodes, subtract(highest.inodes(), current.inodes()));
      }
      for (const pb::TierLimit& limit : highest.tiers()) {
        const auto current_limit =
            std::ranges::find(current.tiers(), limit.tier(), &pb::TierLimit::tier);
        if (current_limit == current.tiers().end()) continue;
        uint64_t& byte_count = amount.tier_bytes[limit.tier()];
        byte_count = std::max(byte_count, subtract(limit.bytes(), current_limit->bytes()));
      }
    }
    return amount;
  }

  Amount compute_total(int index, SubjectUsage& subject) const {
    Amount total;
    bool is_complete = true;
    for (const std::optional<Amount>& amount : subject.last_amounts) {
      is_complete &= amount.has_value();
      if (amount) total += *amount;
    }
    if (is_complete) return total;
    // Only once, as a later deletion on one shard would pass for usage on the unread ones.
    if (!subject.unread_amount)
      subject.unread_amount = estimate_unread_amount(index, total, subject);
    return total += *subject.unread_amount;
  }

  std::vector<pb::SetShardQuotaLimitsRequest> compute_corrections() {
    std::vector<pb::SetShardQuotaLimitsRequest> requests(usages_.size());
    for (int index = 0; index < page_.quotas_size(); ++index) {
      const pb::Quota& quota = page_.quotas(index);
      const auto subject = subjects_.find(quota.subject());
      if (subject == subjects_.end()) continue;
      const Amount total = compute_total(index, subject->second);
      for (ShardId shard = 0; shard < usages_.size(); ++shard) {
        if (usages_[shard].usages().empty()) continue;
        const pb::Usage& usage = usages_[shard].usages(index);
        const auto shard_limit = compute_shard_quota_limit(
            quota.limits(), total, *subject->second.last_amounts[shard], *context_.get_cluster());
        if (shard_limit.SerializeAsString() == usage.shard_limit().SerializeAsString()) continue;
        pb::Quota& correction = *requests[shard].add_shard_limits();
        correction.set_subject(usage.subject());
        *correction.mutable_limits() = shard_limit;
      }
    }
    return requests;
  }

  void send_shard_quota_limits() {
    record_usages();
    const auto requests = compute_corrections();
    for (ShardId shard = 0; shard < requests.size(); ++shard) {
      if (requests[shard].shard_limits().empty()) continue;
      ++pending_call_count_;
      context_.call_shard(op::kSetShardQuotaLimits, shard, requests[shard],
                          [this](Result<pb::Empty>) {
                            if (--pending_call_count_ == 0) finish_page();
                          });
    }
    if (pending_call_count_ == 0) finish_page();
  }

  void finish_page() {
    if (page_.has_next_start()) return read_usage(page_.next_start());
    if (is_full_pass_) next_refresh_time_ = context_.get_time() + kRefreshInterval;
    for (auto& callback : std::exchange(pass_waiters_, {})) callback(pb::Empty());
    if (has_project_growth_) tick();
  }

  LeaderContext& context_;
  pb::ListQuotasReply page_;
  std::vector<pb::GetUsageReply> usages_;  ///< By shard; empty where the call failed.
  absl::flat_hash_map<QuotaSubject, SubjectUsage> subjects_;
  std::map<ShardId, bool> unavailable_shards_;  ///< The value is true during a probe.
  size_t pending_call_count_ = 0;
  TimePoint next_refresh_time_;
  bool is_full_pass_ = false;  ///< Otherwise the pass covers only the projects.
  bool has_project_growth_ = false;
  /// A call of refresh_quotas moves through these lists in order.
  std::list<ReplyCallback<pb::Empty>> new_waiters_, deletion_waiters_, next_pass_waiters_,
      pass_waiters_;
  ShardId deleting_shard_count_ = 0;
};

}  // namespace

pb::Quota load_quota(const Reader& store, uint64_t subject) {
  return store.load<pb::Quota>(make_quota_key(subject)).value_or(pb::Quota());
}

void add_quota_record(Transaction& store, uint64_t subject) {
  if (!store.get(make_quota_key(subject))) store_empty_quota(store, subject);
}

void clear_quota(Transaction& store, uint64_t subject) {
  if (store.get(make_quota_key(subject))) store_empty_quota(store, subject);
}

void register_quotas(Registry& registry) {
  registry.add_command(op::kSetQuota, set_quota, check_tier_limits);
  registry.add_query(op::kGetQuota, get_quota);
  registry.add_query(op::kListQuotas, list_quotas);
  registry.add_service<QuotaService>();
  registry.add_leader_call(op::kRefreshQuotas, &QuotaService::refresh_quotas);
  registry.add_leader_call(op::kRefreshProjectQuotas, &QuotaService::refresh_project_quotas);
}

}  // namespace exnode::meta
