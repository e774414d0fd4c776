#include "meta/namespace/quotas.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <list>
#include <map>

#include "meta/namespace/keys.h"
#include "meta/namespace/usage.h"

namespace exnode::meta {
namespace {

/// The pause between two passes over all quotas.
constexpr Duration kRefreshInterval = 500ms;

Key make_quota_key(QuotaSubject subject) { return make_key(NamespaceTable::kQuotas, subject); }

/// A removed quota stays as a record without limits, which also corrects a late allowance.
Result<pb::Empty> set_quota(CommandContext& context, const pb::Quota& quota) {
  if (context.shard != kRootShard || quota.subject() >> 33 != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot set a quota for subject {} on shard {}",
                      quota.subject(), context.shard);
  }
  context.store.store(make_quota_key(quota.subject()), quota);
  return pb::Empty();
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

struct Amount {
  uint64_t bytes = 0;
  uint64_t inodes = 0;
};

uint64_t subtract(uint64_t limit, uint64_t used) { return limit - std::min(limit, used); }

/// Returns what `limits` leave for a shard that holds `local` of `total`.
pb::QuotaLimits compute_allowance(const pb::QuotaLimits& limits, Amount total, Amount local) {
  pb::QuotaLimits allowance;
  if (limits.has_bytes()) allowance.set_bytes(subtract(limits.bytes(), total.bytes - local.bytes));
  if (limits.has_inodes()) {
    allowance.set_inodes(subtract(limits.inodes(), total.inodes - local.inodes));
  }
  return allowance;
}

/// What a leader knows of one subject's usage.
struct SubjectUsage {
  std::vector<std::optional<Amount>> last_amounts;  ///< By shard.
  std::optional<Amount> unread_amount;  ///< The estimate for the shards without a last amount.
};

/// Runs on shard 0. For each page of quotas, reads every shard's usage and corrects the allowances
/// that differ. An unavailable shard counts with its last usage, or else with an estimate.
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

  void tick() override {
    if (context_.get_shard_id() != kRootShard || pending_call_count_ != 0 ||
        (context_.get_time() < next_refresh_time_ && next_pass_waiters_.empty())) {
      return;
    }
    pass_waiters_.splice(pass_waiters_.end(), next_pass_waiters_);
    probe_unavailable_shards();
    read_usage(0);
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
                            if (--pending_call_count_ == 0) send_allowances();
                          });
    }
  }

  void record_usages() {
    for (ShardId shard = 0; shard < usages_.size(); ++shard) {
      for (const pb::Usage& usage : usages_[shard].usages()) {
        auto& amounts = subjects_[usage.subject()].last_amounts;
        amounts.resize(usages_.size());
        const pb::PolicyUsage sum = sum_usage(usage);
        amounts[shard] = {sum.bytes(), sum.inodes()};
      }
    }
  }

  /// Returns the usage beyond `known_total` that the allowances of the page's quota `index` imply.
  Amount estimate_unread_amount(int index, Amount known_total, const SubjectUsage& subject) const {
    Amount amount;
    for (ShardId shard = 0; shard < usages_.size(); ++shard) {
      if (usages_[shard].usages().empty()) continue;
      const pb::QuotaLimits& current = usages_[shard].usages(index).allowance();
      const pb::QuotaLimits highest = compute_allowance(page_.quotas(index).limits(), known_total,
                                                        *subject.last_amounts[shard]);
      if (current.has_bytes()) {
        amount.bytes = std::max(amount.bytes, subtract(highest.bytes(), current.bytes()));
      }
      if (current.has_inodes()) {
        amount.inodes = std::max(amount.inodes, subtract(highest.inodes(), current.inodes()));
      }
    }
    return amount;
  }

  Amount compute_total(int index, SubjectUsage& subject) const {
    Amount total;
    bool is_complete = true;
    for (const std::optional<Amount>& amount : subject.last_amounts) {
      is_complete &= amount.has_value();
      if (amount) total = {total.bytes + amount->bytes, total.inodes + amount->inodes};
    }
    if (is_complete) return total;
    // Only once, as a later deletion on one shard would pass for usage on the unread ones.
    if (!subject.unread_amount)
      subject.unread_amount = estimate_unread_amount(index, total, subject);
    return {total.bytes + subject.unread_amount->bytes,
            total.inodes + subject.unread_amount->inodes};
  }

  std::vector<pb::SetAllowancesRequest> compute_corrections() {
    std::vector<pb::SetAllowancesRequest> requests(usages_.size());
    for (int index = 0; index < page_.quotas_size(); ++index) {
      const pb::Quota& quota = page_.quotas(index);
      const auto subject = subjects_.find(quota.subject());
      if (subject == subjects_.end()) continue;
      const Amount total = compute_total(index, subject->second);
      for (ShardId shard = 0; shard < usages_.size(); ++shard) {
        if (usages_[shard].usages().empty()) continue;
        const pb::Usage& usage = usages_[shard].usages(index);
        const auto allowance =
            compute_allowance(quota.limits(), total, *subject->second.last_amounts[shard]);
        if (allowance.SerializeAsString() == usage.allowance().SerializeAsString()) continue;
        pb::Quota& correction = *requests[shard].add_allowances();
        correction.set_subject(usage.subject());
        *correction.mutable_limits() = allowance;
      }
    }
    return requests;
  }

  void send_allowances() {
    record_usages();
    const auto requests = compute_corrections();
    for (ShardId shard = 0; shard < requests.size(); ++shard) {
      if (requests[shard].allowances().empty()) continue;
      ++pending_call_count_;
      context_.call_shard(op::kSetAllowances, shard, requests[shard], [this](Result<pb::Empty>) {
        if (--pending_call_count_ == 0) finish_page();
      });
    }
    if (pending_call_count_ == 0) finish_page();
  }

  void finish_page() {
    if (page_.has_next_start()) return read_usage(page_.next_start());
    next_refresh_time_ = context_.get_time() + kRefreshInterval;
    for (auto& callback : std::exchange(pass_waiters_, {})) callback(pb::Empty());
  }

  LeaderContext& context_;
  pb::ListQuotasReply page_;
  std::vector<pb::GetUsageReply> usages_;  ///< By shard; empty where the call failed.
  absl::flat_hash_map<QuotaSubject, SubjectUsage> subjects_;
  std::map<ShardId, bool> unavailable_shards_;  ///< The value is true during a probe.
  size_t pending_call_count_ = 0;
  TimePoint next_refresh_time_;
  /// A call of refresh_quotas moves through these lists in order.
  std::list<ReplyCallback<pb::Empty>> new_waiters_, deletion_waiters_, next_pass_waiters_,
      pass_waiters_;
  ShardId deleting_shard_count_ = 0;
};

}  // namespace

void add_quota_record(Transaction& store, uint64_t subject) {
  if (store.get(make_quota_key(subject))) return;
  pb::Quota quota;
  quota.set_subject(subject);
  store.store(make_quota_key(subject), quota);
}

void register_quotas(Registry& registry) {
  registry.add_command(op::kSetQuota, set_quota);
  registry.add_query(op::kListQuotas, list_quotas);
  registry.add_service<QuotaService>();
  registry.add_leader_call(op::kRefreshQuotas, &QuotaService::refresh_quotas);
}

}  // namespace exnode::meta
