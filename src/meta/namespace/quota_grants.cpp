#include "meta/namespace/quota_grants.h"

#include "meta/refusal_event.h"
#include "proto/quota_grants.pb.h"

namespace exnode::meta {
namespace {

/// Calls `visit` with each limited resource that `growth` adds to, and its amount afterward.
void visit_grown_resources(const pb::Usage& usage, const UsageGrowth& growth, const auto& visit) {
  const pb::QuotaLimits& shard_limit = usage.shard_limit();
  const pb::PolicyUsage total = sum_usage(usage);
  if (growth.inode_count != 0 && shard_limit.has_inodes())
    visit(kInodeResource, total.inodes() + growth.inode_count);
  if (growth.byte_count == 0) return;
  if (growth.old_policy == 0 && shard_limit.has_bytes())
    visit(kByteResource, total.bytes() + growth.byte_count);
  for (const pb::TierLimit& limit : shard_limit.tiers()) {
    const auto is_on_tier = [&](PolicyId id) {
      return std::ranges::count(limit.policies(), id) != 0;
    };
    if (is_on_tier(growth.policy) && !is_on_tier(growth.old_policy)) {
      visit(make_tier_resource(limit.tier()),
            sum_policy_bytes(usage, is_on_tier) + growth.byte_count);
    }
  }
}

}  // namespace

uint64_t get_amount(const ResourceAmountList& amounts, std::string_view resource) {
  const auto entry = std::ranges::find(amounts, resource, &pb::ResourceAmount::resource);
  return entry == amounts.end() ? 0 : entry->amount();
}

void set_amount(ResourceAmountList& amounts, const std::string& resource, uint64_t amount) {
  const auto match = std::ranges::find(amounts, resource, &pb::ResourceAmount::resource);
  pb::ResourceAmount& entry = match == amounts.end() ? *amounts.Add() : *match;
  entry.set_resource(resource);
  entry.set_amount(amount);
}

Status check_grant(CommandContext& context, const pb::Usage& usage, const UsageGrowth& growth) {
  if (usage.shard_limit().version() == 0) return {};
  const pb::QuotaGrant& grant = usage.grant();
  const bool is_valid = grant.quota_version() == usage.shard_limit().version();
  bool is_covered = true;
  visit_grown_resources(usage, growth, [&](const std::string& resource, uint64_t amount) {
    is_covered &= is_valid && amount <= get_amount(grant.amounts(), resource);
  });
  if (is_covered) return {};
  pb::GrantDemand demand;
  demand.set_subject(usage.subject());
  demand.set_shard(context.shard);
  visit_grown_resources(usage, growth, [&](const std::string& resource, uint64_t amount) {
    set_amount(*demand.mutable_amounts(), resource, amount);
  });
  context.events.emplace_back(RefusalEvent{std::move(demand)});
  return make_error(ErrorCode::kBusy, "shard {} awaits a part of the quota of project {}",
                    context.shard, get_subject_id(usage.subject()));
}

}  // namespace exnode::meta
