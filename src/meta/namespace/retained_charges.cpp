#include "meta/namespace/retained_charges.h"

#include <algorithm>

#include "meta/namespace/project_keys.h"
#include "meta/namespace/usage.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kLoweredChargeFormatVersion = 5;

Key make_charge_key(InodeId inode) {
  return make_project_key(ProjectTable::kRetainedCharges, {inode});
}

pb::RetainedCharge load_charge(const Reader& store, InodeId inode) {
  return store.load<pb::RetainedCharge>(make_charge_key(inode)).value_or(pb::RetainedCharge());
}

void set_subjects(pb::RetainedCharge& charge, const pb::Inode& inode) {
  const auto subjects = list_subjects(inode);
  charge.mutable_subjects()->Assign(subjects.begin(), subjects.end());
}

bool has_policy(const pb::TierLimit& limit, PolicyId policy) {
  return std::ranges::count(limit.policies(), policy) != 0;
}

}  // namespace

void RetainedChargeEditor::change_policy(CommandContext& context, const pb::Inode& inode,
                                         PolicyId policy) {
  if (inode.mapped_bytes() == 0 || inode.policy() == policy) return;
  const auto limits = list_tier_limits(context.store, inode);
  const bool leaves_limited_tier = std::ranges::any_of(limits, [&](const pb::TierLimit* limit) {
    return has_policy(*limit, inode.policy()) && !has_policy(*limit, policy);
  });
  const pb::RetainedCharge old_charge = find_charge(context.store, inode.id());
  if (!leaves_limited_tier && old_charge.policies().empty()) return;
  const auto share_tier = [&](PolicyId first, PolicyId second) {
    return first == second || std::ranges::any_of(limits, [&](const pb::TierLimit* limit) {
             return has_policy(*limit, first) && has_policy(*limit, second);
           });
  };
  pb::RetainedCharge charge;
  // No tier is charged twice for one file.
  for (const pb::PolicyUsage& part : old_charge.policies()) {
    if (!share_tier(part.policy(), policy) && !share_tier(part.policy(), inode.policy()))
      *charge.add_policies() = part;
  }
  if (leaves_limited_tier) {
    charge_policy(*charge.mutable_policies(), inode.policy(),
                  static_cast<int64_t>(inode.mapped_bytes()), 1);
  }
  set_subjects(charge, inode);
  charge.set_policy_index(context.index);
  replace_charge(context.store, inode.id(), old_charge, charge);
}

void RetainedChargeEditor::release_charge(Transaction& store, InodeId inode,
                                          uint64_t task_generation) {
  const pb::RetainedCharge charge = find_charge(store, inode);
  if (!charge.policies().empty() && charge.policy_index() <= task_generation)
    replace_charge(store, inode, charge, {});
}

void RetainedChargeEditor::exclude_file(const Reader& store, InodeId inode,
                                        pb::Usage& usage) const {
  apply_differences(usage);
  if (usage.retained_policies().empty()) return;
  const pb::RetainedCharge charge = load_charge(store, inode);
  for (const pb::PolicyUsage& part : charge.policies()) {
    charge_policy(*usage.mutable_retained_policies(), part.policy(),
                  -static_cast<int64_t>(part.bytes()), -1);
  }
}

void RetainedChargeEditor::replace_charge(Transaction& store, InodeId inode,
                                          const pb::RetainedCharge& old_charge,
                                          const pb::RetainedCharge& charge) {
  for (const auto& [record, sign] : {std::pair(&old_charge, -1), {&charge, 1}}) {
    for (const QuotaSubject subject : record->subjects()) {
      for (const pb::PolicyUsage& part : record->policies()) {
        UsageDifference& difference = differences_[subject][part.policy()];
        difference.byte_count += sign * static_cast<int64_t>(part.bytes());
        difference.inode_count += sign;
      }
    }
  }
  if (charge.policies().empty()) return store.erase(make_charge_key(inode));
  store.store(make_charge_key(inode), charge);
  if (std::exchange(has_charges_, true) != true)
    store.put(make_project_key(ProjectTable::kHasRetainedCharges), {});
}

void RetainedChargeEditor::flush(Transaction& store) {
  for (const auto& [subject, policies] : differences_) {
    pb::Usage usage = load_usage(store, subject);
    apply_differences(usage);
    store_usage(store, usage);
  }
  differences_.clear();
}

pb::RetainedCharge RetainedChargeEditor::find_charge(const Reader& store, InodeId inode) {
  if (!has_charges_)
    has_charges_ = store.get(make_project_key(ProjectTable::kHasRetainedCharges)).has_value();
  return *has_charges_ ? load_charge(store, inode) : pb::RetainedCharge();
}

std::vector<const pb::TierLimit*> RetainedChargeEditor::list_tier_limits(const Reader& store,
                                                                         const pb::Inode& inode) {
  std::vector<const pb::TierLimit*> limits;
  for (const QuotaSubject subject : list_subjects(inode)) {
    const auto [entry, is_new] = shard_limits_.try_emplace(subject);
    if (is_new) entry->second = load_usage(store, subject).shard_limit();
    for (const pb::TierLimit& limit : entry->second.tiers()) limits.push_back(&limit);
  }
  return limits;
}

void RetainedChargeEditor::apply_differences(pb::Usage& usage) const {
  const auto policies = differences_.find(usage.subject());
  if (policies == differences_.end()) return;
  for (const auto& [policy, difference] : policies->second) {
    charge_policy(*usage.mutable_retained_policies(), policy, difference.byte_count,
                  difference.inode_count);
  }
}

void lower_retained_charge(CommandContext& context, InodeId inode,
                           const std::map<PolicyId, uint64_t>& replaced_bytes) {
  if (replaced_bytes.empty() || context.format_version < kLoweredChargeFormatVersion) return;
  const pb::RetainedCharge old_charge = load_charge(context.store, inode);
  if (old_charge.policies().empty()) return;
  pb::RetainedCharge charge = old_charge;
  charge.clear_policies();
  for (pb::PolicyUsage part : old_charge.policies()) {
    if (const auto replaced = replaced_bytes.find(part.policy()); replaced != replaced_bytes.end())
      part.set_bytes(part.bytes() - std::min(part.bytes(), replaced->second));
    if (part.bytes() != 0) *charge.add_policies() = part;
  }
  if (charge.policies().empty()) charge.Clear();
  RetainedChargeEditor editor;
  editor.replace_charge(context.store, inode, old_charge, charge);
  editor.flush(context.store);
}

void update_retained_charge(Transaction& store, const pb::Inode& old_inode,
                            const pb::Inode* new_inode) {
  // A file whose policy has never changed, or that has no bytes, has no charge.
  if (old_inode.policy_epoch() == 0 || old_inode.mapped_bytes() == 0) return;
  const uint64_t byte_count = new_inode ? new_inode->mapped_bytes() : 0;
  if (byte_count >= old_inode.mapped_bytes() &&
      list_subjects(old_inode) == list_subjects(*new_inode)) {
    return;
  }
  const pb::RetainedCharge old_charge = load_charge(store, old_inode.id());
  if (old_charge.policies().empty()) return;
  pb::RetainedCharge charge;
  if (byte_count != 0) {
    charge = old_charge;
    set_subjects(charge, *new_inode);
    for (pb::PolicyUsage& part : *charge.mutable_policies())
      part.set_bytes(std::min(part.bytes(), byte_count));
  }
  RetainedChargeEditor editor;
  editor.replace_charge(store, old_inode.id(), old_charge, charge);
  editor.flush(store);
}

}  // namespace exnode::meta
