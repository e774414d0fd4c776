#pragma once

#include <deque>

#include "meta/rules/rule_pass.h"

namespace exnode::meta {

/// Serves dry runs. A call evaluates one tick's share of the scan rate; one call starts each tick.
class RulePreview : public LeaderService {
 public:
  explicit RulePreview(LeaderContext& context) : context_(context) {}

  void tick() override;
  void preview_rules(const Caller& caller, pb::PreviewRulesRequest request,
                     ReplyCallback<pb::PreviewRulesReply> callback);

 private:
  void continue_call(const Status& status);

  LeaderContext& context_;
  std::deque<std::pair<pb::PreviewRulesRequest, ReplyCallback<pb::PreviewRulesReply>>> calls_;
  // For the first call.
  std::optional<RulePass> pass_;
  pb::PreviewRulesReply reply_;
  int64_t inode_budget_ = 0;
};

}  // namespace exnode::meta
