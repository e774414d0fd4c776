#include "meta/namespace/usage.h"

#include <algorithm>
#include <cerrno>
#include <set>

#include "meta/namespace/keys.h"

namespace exnode::meta {
namespace {

Key make_usage_key(QuotaSubject subject) { return make_key(NamespaceTable::kUsage, subject); }

pb::Usage load_usage(const Reader& store, QuotaSubject subject) {
  pb::Usage usage = store.load<pb::Usage>(make_usage_key(subject)).value_or(pb::Usage());
  usage.set_subject(subject);
  return usage;
}

void store_usage(Transaction& store, const pb::Usage& usage) {
  const Key key = make_usage_key(usage.subject());
  if (usage.policies().empty() && usage.allowance().ByteSizeLong() == 0) return store.erase(key);
  store.store(key, usage);
}

void charge_policy(pb::Usage& usage, PolicyId policy, int64_t byte_count, int64_t inode_count) {
  auto& policies = *usage.mutable_policies();
  auto part = std::find_if(policies.begin(), policies.end(),
                           [&](const auto& other) { return other.policy() == policy; });
  if (part == policies.end()) {
    policies.Add()->set_policy(policy);
    part = policies.end() - 1;
  }
  part->set_bytes(part->bytes() + byte_count);
  part->set_inodes(part->inodes() + inode_count);
  if (part->inodes() == 0) policies.erase(part);
}

/// `sign` is 1 or -1.
void charge_inode(pb::Usage& usage, const pb::Inode& inode, int64_t sign) {
  charge_policy(usage, inode.policy(), sign * static_cast<int64_t>(inode.mapped_bytes()), sign);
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
  pb::Usage usage = load_usage(store, get_subject(new_inode ? *new_inode : *old_inode));
  if (new_inode) charge_inode(usage, *new_inode, 1);
  if (old_inode) charge_inode(usage, *old_inode, -1);
  store_usage(store, usage);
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
    return !is_group_subject(get_key_number(key, 0));  // The users' records cover every inode.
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
      return make_error(ErrorCode::kPermissionDenied, "only root may see the usage of {} {}",
                        is_group_subject(subject) ? "the foreign group" : "user",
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

Result<pb::Empty> set_allowances(CommandContext& context, const pb::SetAllowancesRequest& request) {
  for (const pb::Quota& allowance : request.allowances()) {
    pb::Usage usage = load_usage(context.store, allowance.subject());
    *usage.mutable_allowance() = allowance.limits();
    store_usage(context.store, usage);
  }
  return pb::Empty();
}

}  // namespace

pb::PolicyUsage load_inode_count(const Reader& store) {
  return store.load<pb::PolicyUsage>(make_key(NamespaceTable::kInodeCount))
      .value_or(pb::PolicyUsage());
}

void update_usage(Transaction& store, const pb::Inode* old_inode, const pb::Inode* new_inode) {
  if (!old_inode || !new_inode) add_to_inode_count(store, new_inode ? 1 : -1);
  move_charge(store, old_inode, new_inode,
              [](const pb::Inode& inode) { return make_user_subject(inode.uid()); });
  move_charge(store, old_inode, new_inode,
              [](const pb::Inode& inode) { return make_group_subject(inode.gid()); });
}

void PolicyUsageEditor::set_policy(pb::Inode& inode, PolicyId policy) {
  for (const QuotaSubject subject :
       {make_user_subject(inode.uid()), make_group_subject(inode.gid())}) {
    for (const auto& [charged_policy, sign] : {std::pair(inode.policy(), -1), {policy, 1}}) {
      Difference& difference = differences_[subject][charged_policy];
      difference.byte_count += sign * static_cast<int64_t>(inode.mapped_bytes());
      difference.inode_count += sign;
    }
  }
  inode.set_policy(policy);
}

void PolicyUsageEditor::flush(Transaction& store) {
  for (const auto& [subject, policies] : std::exchange(differences_, {})) {
    pb::Usage usage = load_usage(store, subject);
    for (const auto& [policy, difference] : policies) {
      charge_policy(usage, policy, difference.byte_count, difference.inode_count);
    }
    store_usage(store, usage);
  }
}

Status check_subject_quota(const Reader& store, QuotaSubject subject, uint64_t added_bytes,
                           uint64_t added_inodes) {
  if (added_bytes == 0 && added_inodes == 0) return {};
  const pb::Usage usage = load_usage(store, subject);
  const pb::PolicyUsage total = sum_usage(usage);
  const pb::QuotaLimits& allowance = usage.allowance();
  const bool exceeds_bytes =
      added_bytes != 0 && allowance.has_bytes() && total.bytes() + added_bytes > allowance.bytes();
  const bool exceeds_inodes = added_inodes != 0 && allowance.has_inodes() &&
                              total.inodes() + added_inodes > allowance.inodes();
  if (!exceeds_bytes && !exceeds_inodes) return {};
  return make_posix_error(
      EDQUOT,
      fmt::format("{} {} would exceed its {} quota", is_group_subject(subject) ? "group" : "user",
                  get_subject_id(subject), exceeds_bytes ? "byte" : "inode"));
}

Status check_quota(const Reader& store, const pb::Inode& inode, uint64_t added_bytes,
                   uint64_t added_inodes) {
  TRY(check_subject_quota(store, make_user_subject(inode.uid()), added_bytes, added_inodes));
  return check_subject_quota(store, make_group_subject(inode.gid()), added_bytes, added_inodes);
}

bool is_subject_visible(const Caller& caller, QuotaSubject subject) {
  const uint32_t id = get_subject_id(subject);
  return is_group_subject(subject) ? caller.can_access_group(id) : caller.can_access(id);
}

void register_usage(Registry& registry) {
  registry.add_query(op::kGetUsage, get_usage);
  registry.add_query(op::kCountInodes, count_inodes);
  registry.add_long_query(op::kListUsedPolicies, list_used_policies);
  registry.add_command(op::kSetAllowances, set_allowances);
}

}  // namespace exnode::meta
