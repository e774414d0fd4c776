#include "meta/rules/module.h"

#include "meta/namespace/inode_table.h"
#include "meta/rules/link_name_scan.h"
#include "meta/rules/rule_engine.h"
#include "meta/rules/rule_preview.h"
#include "meta/rules/rule_report.h"
#include "meta/work/jobs/policy_editor.h"
#include "protocol/operations/rules.h"

namespace exnode::meta {
namespace {

Result<pb::InodeBatch> unset_policy(CommandContext& context,
                                    const pb::UnsetPolicyRequest& request) {
  if (request.inodes_size() > op::kMaxUnsetCount) {
    return make_error(ErrorCode::kInvalidArgument, "got {} inodes; the limit is {}",
                      request.inodes_size(), op::kMaxUnsetCount);
  }
  pb::InodeBatch refused;
  const PolicyEditor editor(context);
  const JobId last_job =
      context.format_version >= 3 ? std::max(request.last_job(), editor.get_jobs().last_job()) : 0;
  for (const InodeId id : request.inodes()) {
    auto inode = find_inode(context.store, id);
    if (!inode) continue;
    const bool is_permitted = context.caller.can_access(inode->uid());
    if (inode->is_policy_explicit()) {
      if (!is_permitted || !editor.check_caller_holds(*inode)) {
        refused.add_inodes(id);
        continue;
      }
      inode->set_is_policy_explicit(false);
      inode->clear_rule_time_ns();
      inode->clear_is_evicted();
    } else if (!is_permitted || inode->last_job_before_unset() >= last_job) {
      continue;
    }
    inode->set_last_job_before_unset(std::max(inode->last_job_before_unset(), last_job));
    store_inode_policy(context, *inode);
  }
  return refused;
}

}  // namespace

void register_rules(Registry& registry) {
  registry.add_command(op::kUnsetPolicy, unset_policy);
  registry.add_command(op::kApplyMoves, apply_moves);
  registry.add_query(op::kGetDirectoryNames, get_directory_names);
  registry.add_service<RuleEngine>();
  registry.add_leader_call(op::kGetRuleStatus, &RuleEngine::get_status);
  register_rule_report(registry);
  register_link_name_scan(registry);
  registry.add_service<RulePreview>();
  registry.add_leader_call(op::kPreviewRules, &RulePreview::preview_rules);
}

}  // namespace exnode::meta
