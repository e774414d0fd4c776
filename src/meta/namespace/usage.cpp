#include "meta/namespace/usage.h"

#include <algorithm>
#include <cerrno>
#include <set>

#include "meta/namespace/keys.h"
#include "meta/namespace/quota_grants.h"

namespace exnode::meta {
namespace {

Key make_usage_key(QuotaSubject subject) { return make_key(NamespaceTable::kUsage, subject); }

/// `sign` is 1 or -1.
void charge_inode(pb::Usage& usage, const pb::Inode& inode, int64_t sign) {
  charge_policy(*usage.mutable_policies(), inode.policy(),
                sign * static_cast<int64_t>(inode.mapped_bytes()), sign);
}

void move_charge(Transaction& store, const pb::Inode* old_inode, const pb::Inode* new_inode,
                 QuotaSubject (*get_subject)(const pb::Inode&)) {
  if (old_inode && new_inode) {
    if (get_subject(*old_inode) != get_subject(*new_inode)) {
      move_charge(store, old_inode, nullptr, get_subject);
      old_inode = nullptr;
    } else if (old_inode->policy() == new_inode->policy() &&
               old_inode->mapped_bytes() == new_inode->mapped_bytes()) {
      return;
    }
  }
  const QuotaSubject subject = get_subject(new_inode ? *new_inode : *old_inode);
  if (subject == make_project_subject(0)) return;
  pb::Usage usage = load_usage(store, subject);
  if (new_inode) charge_inode(usage, *new_inode, 1);
  if (old_inode) charge_inode(usage, *old_inode, -1);
  store_usage(store, usage);
}

std::unexpected<Error> make_quota_error(QuotaSubject subject, std::string_view quota) {
  const bool is_project = get_subject_type(subject) == SubjectType::kProject;
  return make_posix_error(
      EDQUOT, fmt::format("{} would exceed its {}",
                          is_project ? "the project"
                                     : fmt::format("{} {}", get_subject_type_name(subject),
                                                   get_subject_id(subject)),
                          quota));
}

/// Checks the limit of the tier of `policy`, unless the bytes have `old_policy` on that tier
/// already.
Status check_tier_limit(const pb::Usage& usage, PolicyId old_policy, PolicyId policy,
                        uint64_t added_bytes) {
  for (const pb::TierLimit& limit : usage.shard_limit().tiers()) {
    const auto is_on_tier = [&](PolicyId id) {
      return std::ranges::count(limit.policies(), id) != 0;
    };
    if (added_bytes != 0 && is_on_tier(policy) && !is_on_tier(old_policy) &&
        sum_policy_bytes(usage, is_on_tier) + added_bytes > limit.bytes())
      return make_quota_error(usage.subject(), fmt::format("quota on tier '{}'", limit.tier()));
  }
  return {};
}

void add_to_inode_count(Transaction& store, int64_t difference) {
  pb::PolicyUsage count = load_inode_count(store);
  count.set_inodes(count.inodes() + difference);
  const Key key = make_key(NamespaceTable::kInodeCount);
  count.inodes() == 0 ? store.erase(key) : store.store(key, count);
}

Result<pb::PolicyUsage> count_inodes(QueryContext& context, const pb::Empty& /*request*/) {
  return load_inode_count(context.store);
}

Result<pb::Usage> list_used_policies(QueryContext& context, const pb::Empty& /*request*/) {
  std::set<PolicyId> policies;
  const Key table = make_key(NamespaceTable::kUsage);
  context.store.scan(table, table, [&](std::string_view key, std::string_view value) {
    const auto usage = parse_record<pb::Usage>(value);
    for (const pb::PolicyUsage& part : usage.policies()) policies.insert(part.policy());
    // The users' records cover every inode.
    return get_subject_type(get_key_number(key, 0)) == SubjectType::kUser;
  });
  pb::Usage reply;
  for (const PolicyId policy : policies) reply.add_policies()->set_policy(policy);
  return reply;
}

Result<pb::GetUsageReply> get_usage(QueryContext& context, const pb::GetUsageRequest& request) {
  if (request.subjects_size() > op::kMaxSubjectBatch) {
    return make_error(ErrorCode::kInvalidArgument, "requested {} subjects; the limit is {}",
                      request.subjects_size(), op::kMaxSubjectBatch);
  }
  pb::GetUsageReply reply;
  for (const QuotaSubject subject : request.subjects()) {
    if (!is_subject_visible(context.caller, subject)) {
      return make_error(
          ErrorCode::kPermissionDenied, "only root may see the usage of {} {}",
          get_subject_type(subject) == SubjectType::kGroup ? "the foreign group" : "user",
          get_subject_id(subject));
    }
    *reply.add_usages() = load_usage(context.store, subject);
  }
  if (!request.subjects().empty()) return reply;
  int visited_count = 0;
  context.store.scan(make_key(NamespaceTable::kUsage), make_usage_key(request.start()),
                     [&](std::string_view key, std::string_view value) {
                       const QuotaSubject subject = get_key_number(key, 0);
                       if (is_subject_visible(context.caller, subject)) {
                         *reply.add_usages() = parse_record<pb::Usage>(value);
                       }
                       if (++visited_count < op::kMaxSubjectBatch) return true;
                       reply.set_next_start(subject + 1);
                       return false;
                     });
  return reply;
}

Result<pb::Empty> set_shard_limits(CommandContext& context,
                                   const pb::SetShardQuotaLimitsRequest& request) {
  for (const pb::Quota& shard_limit : request.shard_limits()) {
    pb::Usage usage = load_usage(context.store, shard_limit.subject());
    *usage.mutable_shard_limit() = shard_limit.limits();
    store_usage(context.store, usage);
  }
  return pb::Empty();
}

}  // namespace

pb::Usage load_usage(const Reader& store, QuotaSubject subject) {
  pb::Usage usage = store.load<pb::Usage>(make_usage_key(subject)).value_or(pb::Usage());
  usage.set_subject(subject);
  return usage;
}

void store_usage(Transaction& store, const pb::Usage& usage) {
  const Key key = make_usage_key(usage.subject());
  if (usage.policies().empty() && usage.retained_policies().empty() &&
      usage.shard_limit().ByteSizeLong() == 0)
    return store.erase(key);
  store.store(key, usage);
}

void charge_policy(PolicyUsageList& parts, PolicyId policy, int64_t byte_count,
                   int64_t inode_count) {
  auto part = std::find_if(parts.begin(), parts.end(),
                           [&](const auto& other) { return other.policy() == policy; });
  if (part == parts.end()) {
    parts.Add()->set_policy(policy);
    part = parts.end() - 1;
  }
  part->set_bytes(part->bytes() + byte_count);
  part->set_inodes(part->inodes() + inode_count);
  if (part->inodes() == 0) parts.erase(part);
}

pb::PolicyUsage load_inode_count(const Reader& store) {
  return store.load<pb::PolicyUsage>(make_key(NamespaceTable::kInodeCount))
      .value_or(pb::PolicyUsage());
}

absl::InlinedVector<QuotaSubject, 3> list_subjects(const pb::Inode& inode) {
  absl::InlinedVector<QuotaSubject, 3> subjects{make_user_subject(inode.uid()),
                                                make_group_subject(inode.gid())};
  if (inode.project() != 0) subjects.push_back(make_project_subject(inode.project()));
  return subjects;
}

void update_usage(Transaction& store, const pb::Inode* old_inode, const pb::Inode* new_inode) {
  if (!old_inode || !new_inode) add_to_inode_count(store, new_inode ? 1 : -1);
  if (old_inode) update_retained_charge(store, *old_inode, new_inode);
  move_charge(store, old_inode, new_inode,
              [](const pb::Inode& inode) { return make_user_subject(inode.uid()); });
  move_charge(store, old_inode, new_inode,
              [](const pb::Inode& inode) { return make_group_subject(inode.gid()); });
  move_charge(store, old_inode, new_inode,
              [](const pb::Inode& inode) { return make_project_subject(inode.project()); });
}

void PolicyUsageEditor::set_policy(CommandContext& context, pb::Inode& inode, PolicyId policy) {
  retained_charges_.change_policy(context, inode, policy);
  for (const QuotaSubject subject : list_subjects(inode)) {
    for (const auto& [charged_policy, sign] : {std::pair(inode.policy(), -1), {policy, 1}}) {
      UsageDifference& difference = differences_[subject][charged_policy];
      difference.byte_count += sign * static_cast<int64_t>(inode.mapped_bytes());
      difference.inode_count += sign;
    }
  }
  inode.set_policy(policy);
}

Status PolicyUsageEditor::check_tier_quotas(CommandContext& context, const pb::Inode& inode,
                                            PolicyId policy) const {
  if (inode.mapped_bytes() == 0 || inode.policy() == policy) return {};
  for (const QuotaSubject subject : list_subjects(inode)) {
    pb::Usage usage = load_usage(context.store, subject);
    if (usage.shard_limit().tiers().empty()) continue;
    if (const auto pending = differences_.find(subject); pending != differences_.end()) {
      for (const auto& [changed_policy, difference] : pending->second)
        charge_policy(*usage.mutable_policies(), changed_policy, difference.byte_count,
                      difference.inode_count);
    }
    retained_charges_.exclude_file(context.store, inode.id(), usage);
    TRY(check_tier_limit(usage, inode.policy(), policy, inode.mapped_bytes()));
    TRY(check_grant(context, usage, {inode.policy(), policy, inode.mapped_bytes()}));
  }
  return {};
}

void PolicyUsageEditor::flush(Transaction& store) {
  retained_charges_.flush(store);
  for (const auto& [subject, policies] : std::exchange(differences_, {})) {
    pb::Usage usage = load_usage(store, subject);
    for (const auto& [policy, difference] : policies) {
      charge_policy(*usage.mutable_policies(), policy, difference.byte_count,
                    difference.inode_count);
    }
    store_usage(store, usage);
  }
}

Status check_shard_limit(const pb::Usage& usage, PolicyId policy, uint64_t added_bytes,
                         uint64_t added_inodes) {
  const pb::PolicyUsage total = sum_usage(usage);
  const pb::QuotaLimits& shard_limit = usage.shard_limit();
  const bool exceeds_bytes = added_bytes != 0 && shard_limit.has_bytes() &&
                             total.bytes() + added_bytes > shard_limit.bytes();
  const bool exceeds_inodes = added_inodes != 0 && shard_limit.has_inodes() &&
                              total.inodes() + added_inodes > shard_limit.inodes();
  if (!exceeds_bytes && !exceeds_inodes) return check_tier_limit(usage, 0, policy, added_bytes);
  return make_quota_error(usage.subject(), exceeds_bytes ? "byte quota" : "inode quota");
}

Status check_subject_quota(CommandContext& context, QuotaSubject subject, PolicyId policy,
                           uint64_t added_bytes, uint64_t added_inodes) {
  if (added_bytes == 0 && added_inodes == 0) return {};
  const pb::Usage usage = load_usage(context.store, subject);
  TRY(check_shard_limit(usage, policy, added_bytes, added_inodes));
  return check_grant(context, usage, {0, policy, added_bytes, added_inodes});
}

Status check_quota(CommandContext& context, const pb::Inode& inode, uint64_t added_bytes,
                   uint64_t added_inodes) {
  for (const QuotaSubject subject : list_subjects(inode))
    TRY(check_subject_quota(context, subject, inode.policy(), added_bytes, added_inodes));
  return {};
}

bool is_subject_visible(const Caller& caller, QuotaSubject subject) {
  const uint32_t id = get_subject_id(subject);
  const SubjectType type = get_subject_type(subject);
  if (type == SubjectType::kProject) return true;  // `df` shows it anyway.
  return type == SubjectType::kGroup ? caller.can_access_group(id) : caller.can_access(id);
}

void register_usage(Registry& registry) {
  registry.add_query(op::kGetUsage, get_usage);
  registry.add_query(op::kCountInodes, count_inodes);
  registry.add_long_query(op::kListUsedPolicies, list_used_policies);
  registry.add_command(op::kSetShardQuotaLimits, set_shard_limits);
}

}  // namespace exnode::meta
