#pragma once

#include "meta/copies/copy_space_meter.h"
#include "meta/copies/rule_copies.h"
#include "meta/rules/eviction_planner.h"
#include "meta/rules/migration_admission.h"

namespace exnode::meta {

/// Runs passes of the cluster map's rule set over one shard, and proposes their moves.
class RuleEngine : public LeaderService {
 public:
  explicit RuleEngine(LeaderContext& context)
      : context_(context), admission_(context), planner_(context) {}

  void tick() override;
  void get_status(const Caller& caller, pb::Empty request, ReplyCallback<pb::RuleStatus> callback);

 private:
  struct AcceptedMove {
    pb::Inode summary;
    pb::ApplyMovesRequest::Move move;
  };

  void adopt_rules(const pb::RuleSet& rules);
  void start_pass(std::vector<EvictionPlan> plans);
  bool accept_move(const RulePass::Move& move);
  /// Takes the next action of the pass, and clears `is_busy_` if that must await a tick.
  void continue_pass();
  void run_step();
  void propose_moves();
  void finish_pass();

  LeaderContext& context_;
  pb::RuleSet rules_;
  MigrationAdmission admission_;
  EvictionPlanner planner_;
  RuleCopies copies_{context_};
  CopySpaceMeter copy_space_{context_};
  std::optional<RulePass> pass_;
  std::vector<AcceptedMove> moves_;  ///< Of the pass's last step, until they are applied.
  bool has_new_eviction_ = false;    ///< A tier has reached `high` since the last pass began.
  bool is_busy_ = false;             ///< A callback is outstanding.
  bool is_resumed_ = false;          ///< This pass began at a stored cursor.
  int pending_command_count_ = 0;
  bool has_failed_command_ = false;
  InodeId stored_cursor_ = 0;
  TimePoint checkpoint_time_;
  TimePoint next_pass_time_;
  int64_t inode_budget_ = 0;  ///< Until the next tick.
  uint64_t pass_count_ = 0;
  pb::RulePassResult last_pass_;
  std::string error_;  ///< Why the pass cannot continue.
};

Result<pb::Empty> apply_moves(CommandContext& context, const pb::ApplyMovesRequest& request);

}  // namespace exnode::meta
