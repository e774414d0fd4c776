#include "meta/namespace/policy_pages.h"

#include <sys/stat.h>

#include "meta/inode_pages.h"
#include "meta/namespace/keys.h"

namespace exnode::meta {
namespace {

/// Bounds the record that every read of a file's inode parses.
constexpr int kMaxGroupCount = 8;

size_t get_byte_index(InodeId inode) { return get_index_in_page(inode) / 8; }

char get_bit_mask(InodeId inode) { return static_cast<char>(1 << get_index_in_page(inode) % 8); }

bool is_member(const pb::PolicyGroup& group, InodeId inode) {
  return (group.members()[get_byte_index(inode)] & get_bit_mask(inode)) != 0;
}

void toggle_member(pb::PolicyGroup& group, InodeId inode) {
  char& byte = (*group.mutable_members())[get_byte_index(inode)];
  byte = static_cast<char>(byte ^ get_bit_mask(inode));
}

/// `record` is a pb::Inode or a pb::PolicyGroup, as are the arguments of copy_policy_fields.
auto get_policy_fields(const auto& record) {
  return std::tuple(record.policy(), record.policy_epoch(), record.is_policy_explicit(),
                    record.policy_job_id(), record.last_job_before_policy(), record.rule_time_ns(),
                    record.is_evicted());
}

void copy_policy_fields(const auto& source, auto& target) {
  target.set_policy(source.policy());
  target.set_policy_epoch(source.policy_epoch());
  target.set_is_policy_explicit(source.is_policy_explicit());
  target.set_policy_job_id(source.policy_job_id());
  target.set_last_job_before_policy(source.last_job_before_policy());
  target.set_rule_time_ns(source.rule_time_ns());
  target.set_is_evicted(source.is_evicted());
}

}  // namespace

bool PolicyPageReader::has_page(InodeId inode) const {
  return page_start_ == get_page_start(inode);
}

void PolicyPageReader::load_page(InodeId inode) {
  if (has_page(inode)) return;
  page_start_ = get_page_start(inode);
  page_ = reader_.load<pb::PolicyPage>(make_key(NamespaceTable::kPolicyPages, *page_start_))
              .value_or(pb::PolicyPage());
}

void PolicyPageReader::apply_policy(pb::Inode& inode) {
  if (!S_ISREG(inode.mode())) return;
  load_page(inode.id());
  for (const pb::PolicyGroup& group : page_.groups()) {
    // The difference keeps the order when an epoch wraps around.
    const auto epoch_lead = static_cast<int32_t>(group.policy_epoch() - inode.policy_epoch());
    if (epoch_lead > 0 && is_member(group, inode.id())) return copy_policy_fields(group, inode);
  }
}

void PolicyPageEditor::select_page(InodeId inode) {
  if (!has_page(inode)) flush();
  load_page(inode);
}

void PolicyPageEditor::apply_policy(pb::Inode& inode) {
  select_page(inode.id());
  PolicyPageReader::apply_policy(inode);
}

bool PolicyPageEditor::store_policy(const pb::Inode& file) {
  erase_policy(file.id());
  auto& groups = *page_.mutable_groups();
  auto group = std::find_if(groups.begin(), groups.end(), [&](const pb::PolicyGroup& candidate) {
    return get_policy_fields(candidate) == get_policy_fields(file);
  });
  if (group == groups.end()) {
    if (groups.size() >= kMaxGroupCount) return false;
    groups.Add()->mutable_members()->resize(kInodesPerPage / 8);
    group = groups.end() - 1;
    copy_policy_fields(file, *group);
  }
  toggle_member(*group, file.id());
  is_changed_ = true;
  return true;
}

void PolicyPageEditor::erase_policy(InodeId file) {
  select_page(file);
  auto& groups = *page_.mutable_groups();
  const auto group = std::find_if(groups.begin(), groups.end(), [&](const auto& candidate) {
    return is_member(candidate, file);
  });
  if (group == groups.end()) return;
  toggle_member(*group, file);
  if (group->members().find_first_not_of('\0') == std::string::npos) groups.erase(group);
  is_changed_ = true;
}

void PolicyPageEditor::flush() {
  if (!std::exchange(is_changed_, false)) return;
  const Key key = make_key(NamespaceTable::kPolicyPages, *page_start_);
  page_.groups().empty() ? store_.erase(key) : store_.store(key, page_);
}

}  // namespace exnode::meta
