#include "meta/namespace/quotas.h"

#include <algorithm>
#include <list>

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

/// Returns what `limits` leave for a shard that holds `local` of `total`.
pb::QuotaLimits compute_allowance(const pb::QuotaLimits& limits, const pb::PolicyUsage& total,
                                  const pb::PolicyUsage& local) {
  const auto subtract = [](uint64_t limit, uint64_t used) { return limit - std::min(limit, used); };
  pb::QuotaLimits allowance;
  if (limits.has_bytes()) {
    allowance.set_bytes(subtract(limits.bytes(), total.bytes() - local.bytes()));
  }
  if (limits.has_inodes()) {
    allowance.set_inodes(subtract(limits.inodes(), total.inodes() - local.inodes()));
  }
  return allowance;
}

/// Runs on shard 0. For each page of quotas, reads every shard's usage and corrects the allowances
/// that differ. A page is skipped while a shard is unavailable, so its allowances stay as they are.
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
    read_usage(0);
  }

 private:
  void wait_for_deletions() {
    if (deleting_shard_count_ != 0 || new_waiters_.empty()) return;
    deletion_waiters_.swap(new_waiters_);
    const ShardId shard_count = deleting_shard_count_ = context_.get_cluster()->get_shard_count();
    for (ShardId shard = 0; shard < shard_count; ++shard) {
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
    pending_call_count_ = usages_.size();
    for (ShardId shard = 0; shard < usages_.size(); ++shard) {
      context_.call_shard(op::kGetUsage, shard, request,
                          [this, shard](Result<pb::GetUsageReply> reply) {
                            if (reply) usages_[shard] = std::move(*reply);
                            if (--pending_call_count_ == 0) send_allowances();
                          });
    }
  }

  std::vector<pb::SetAllowancesRequest> compute_corrections() const {
    std::vector<pb::SetAllowancesRequest> requests(usages_.size());
    for (int index = 0; index < page_.quotas_size(); ++index) {
      pb::Usage combined;
      for (const auto& reply : usages_) *combined.add_policies() = sum_usage(reply.usages(index));
      const pb::PolicyUsage total = sum_usage(combined);
      for (ShardId shard = 0; shard < usages_.size(); ++shard) {
        const pb::Usage& usage = usages_[shard].usages(index);
        const auto allowance =
            compute_allowance(page_.quotas(index).limits(), total, sum_usage(usage));
        if (allowance.SerializeAsString() == usage.allowance().SerializeAsString()) continue;
        pb::Quota& correction = *requests[shard].add_allowances();
        correction.set_subject(usage.subject());
        *correction.mutable_limits() = allowance;
      }
    }
    return requests;
  }

  void send_allowances() {
    if (std::ranges::any_of(usages_, [](const auto& reply) { return reply.usages().empty(); })) {
      return finish_page();
    }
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
