#include "meta/rules/rule_engine.h"

#include "common/metrics.h"
#include "meta/namespace/inode_table.h"
#include "meta/work/jobs/policy_editor.h"
#include "protocol/operations/rules.h"

namespace exnode::meta {
namespace {

/// A longer pass stores its cursor this often, also without a move.
constexpr Duration kCheckpointInterval = 5s;
/// Replaces a longer scan interval while a tier is full or a move is deferred.
constexpr Duration kUrgentScanInterval = 30s;
/// While a move waits for a cached copy, the pause is this many times as long as the pass.
constexpr int kCopyWaitFactor = 4;
constexpr Duration kMinCopyWaitInterval = 500ms;
/// While a tier is full, the pause after a pass is at most this multiple of its duration, so that
/// the eviction follows the writers. Each pass begins with a request to every shard.
constexpr int kEvictionPauseFactor = 2;
constexpr Duration kMinEvictionPause = 1s;
constexpr Duration kMinEvictionPausePerShard = 50ms;

pb::RuleProgress load_progress(const Reader& store) {
  return store.load<pb::RuleProgress>(make_work_key(WorkTable::kRuleProgress))
      .value_or(pb::RuleProgress());
}

}  // namespace

void RuleEngine::tick() {
  inode_budget_ = rules_.scan_rate() / (1s / kTickInterval);
  copy_space_.take_sample();
  if (is_busy_) return;
  const auto cluster = context_.get_cluster();
  const pb::RuleSet& rules = cluster->get_map().rule_set();
  if (rules.version() != rules_.version()) return adopt_rules(rules);
  if (!has_rules(rules_)) return;
  admission_.refresh_state();
  has_new_eviction_ |= planner_.check_watermarks(rules_, cluster);
  if (pass_) return continue_pass();
  if (!std::exchange(has_new_eviction_, false) && context_.get_time() < next_pass_time_) return;
  is_busy_ = true;
  planner_.plan_evictions(rules_, std::bind_front(&RuleEngine::start_pass, this));
}

void RuleEngine::adopt_rules(const pb::RuleSet& rules) {
  pass_.reset();
  moves_.clear();
  rules_ = rules;
  planner_.reset_state(rules_);
  copies_.adopt_rules(rules_);
  const pb::RuleProgress progress = load_progress(*context_.get_snapshot());
  stored_cursor_ = progress.rules_version() == rules_.version() ? progress.cursor() : 0;
  next_pass_time_ = context_.get_time();
  pass_count_ = 0;
  last_pass_.Clear();
  error_.clear();
}

void RuleEngine::start_pass(std::vector<EvictionPlan> plans) {
  is_resumed_ = stored_cursor_ != 0;
  admission_.start_pass(planner_.get_foreign_bytes(), planner_.get_cached_bytes());
  copies_.start_pass();
  checkpoint_time_ = context_.get_time();
  pass_.emplace(
      context_, rules_,
      RulePass::Options{.cursor = stored_cursor_,
                        .plans = std::move(plans),
                        .accept_move = std::bind_front(&RuleEngine::accept_move, this),
                        .update_copy = std::bind_front(&RuleCopies::update_copy, &copies_)});
  continue_pass();
}

bool RuleEngine::accept_move(const RulePass::Move& move) {
  if (!admission_.accept_move(move, rules_, planner_.get_evicting_flags())) return false;
  pb::ApplyMovesRequest::Move& entry = moves_.emplace_back(summarize_file(move.file)).move;
  entry.set_inode(move.file.id());
  entry.set_policy_epoch(move.file.policy_epoch());
  entry.set_policy(move.policy);
  entry.set_action(move.action);
  entry.set_is_eviction(move.action >= rules_.rules_size());
  return true;
}

void RuleEngine::continue_pass() {
  is_busy_ = context_.get_cluster()->get_map().rule_set().version() == rules_.version();
  if (!is_busy_) return;
  copies_.propose_requests();
  const bool is_finished = pass_->is_finished();
  const bool needs_checkpoint = is_finished
                                    ? stored_cursor_ != 0
                                    : context_.get_time() >= checkpoint_time_ + kCheckpointInterval;
  if (!moves_.empty() || needs_checkpoint) return propose_moves();
  if (!is_finished && inode_budget_ > 0 && !copies_.is_saturated() &&
      !admission_.must_wait(planner_.get_evicting_flags()))
    return run_step();
  if (is_finished) finish_pass();
  is_busy_ = false;
}

void RuleEngine::run_step() {
  const auto inode_limit = std::min<int64_t>(inode_budget_, RulePass::kMaxStepInodeCount);
  inode_budget_ -= inode_limit;
  pass_->run_step(static_cast<int>(inode_limit), [this](const Status& status) {
    error_ = status ? "" : status.error().message;
    if (!status) inode_budget_ = 0;
    continue_pass();
  });
}

void RuleEngine::propose_moves() {
  const InodeId cursor = pass_->is_finished() ? 0 : pass_->get_cursor();
  const auto handle_reply = [this, cursor](const Result<pb::Empty>& reply) {
    has_failed_command_ |= !reply;
    if (--pending_command_count_ > 0) return;
    // The next tick repeats all commands, which is harmless.
    is_busy_ = !std::exchange(has_failed_command_, false);
    if (!is_busy_) return;
    moves_.clear();
    admission_.refresh_state();  // A pass below the scan rate is busy at every tick.
    stored_cursor_ = cursor;
    checkpoint_time_ = context_.get_time();
    continue_pass();
  };
  auto next = moves_.begin();
  do {
    const auto end =
        next + std::min<ptrdiff_t>(moves_.end() - next, op::kMaxPolicyChangesPerCommand);
    pb::ApplyMovesRequest request;
    request.set_rules_version(rules_.version());
    FileSummaryWriter summaries(pass_->get_read_index());
    for (; next != end; ++next) {
      *request.add_moves() = next->move;
      summaries.add_file(next->summary);
    }
    request.set_file_summaries(summaries.serialize_summaries());
    request.set_cursor(end == moves_.end() ? cursor : stored_cursor_);
    ++pending_command_count_;
    context_.propose(op::kApplyMoves, request, pb::PRIORITY_MIGRATION, handle_reply);
  } while (next != moves_.end());
}

void RuleEngine::finish_pass() {
  static auto& evaluated_files =
      get_counter("exnode_meta_rule_evaluated_files_total", "Files that rule passes evaluated");
  static auto& selected_files =
      get_counter("exnode_meta_rule_selected_files_total", "Files that rule passes chose to move");
  last_pass_ = pass_->build_result();
  pass_.reset();
  admission_.finish_pass();
  ++pass_count_;
  evaluated_files.Increment(static_cast<double>(last_pass_.file_count()));
  for (const pb::FileCount& count : last_pass_.selected()) {
    selected_files.Increment(static_cast<double>(count.files()));
  }
  last_pass_.set_delay_reason(admission_.take_delay_reason());
  Duration interval(rules_.scan_interval_ns());
  if (planner_.is_evicting() || !last_pass_.deferred().empty()) {
    interval = std::min(interval, kUrgentScanInterval);
  }
  if (copies_.has_waiting_move()) {
    const Duration duration(last_pass_.end_time_ns() - last_pass_.start_time_ns());
    interval = std::min(interval, std::max(kCopyWaitFactor * duration, kMinCopyWaitInterval));
  }
  if (planner_.is_evicting()) {
    const Duration duration(last_pass_.end_time_ns() - last_pass_.start_time_ns());
    const uint32_t shard_count = context_.get_cluster()->get_shard_count();
    interval = std::min(interval, std::max({kEvictionPauseFactor * duration, kMinEvictionPause,
                                            kMinEvictionPausePerShard * shard_count}));
  }
  if (is_resumed_) {
    last_pass_.clear_histograms();
    interval = {};
  }
  next_pass_time_ = context_.get_time() + interval;
}

void RuleEngine::get_status(const Caller& /*caller*/, pb::Empty /*request*/,
                            ReplyCallback<pb::RuleStatus> callback) {
  pb::RuleStatus status;
  status.set_rules_version(rules_.version());
  status.set_pass_count(pass_count_);
  status.set_cached_bytes(copy_space_.get_byte_count());
  *status.mutable_last_pass() = last_pass_;
  if (!error_.empty()) status.mutable_last_pass()->set_delay_reason(error_);
  const auto snapshot = context_.get_snapshot();
  const pb::RuleProgress progress = load_progress(*snapshot);
  if (progress.rules_version() == rules_.version()) *status.mutable_moved() = progress.moved();
  for (const pb::WorkQueue& queue : list_queues(*snapshot)) {
    if (get_queue_kind(queue.id()) != QueueKind::kPolicy) continue;
    add_count(*status.mutable_backlog(), queue.task_count(), queue.task_bytes());
  }
  const auto cluster = context_.get_cluster();
  for (int action = 0; action < get_action_count(rules_); ++action) {
    const pb::Policy* policy = cluster->find_policy(get_action_policy(rules_, action));
    status.add_incoming_bytes(policy != nullptr ? admission_.get_incoming_bytes(policy->tier())
                                                : 0);
  }
  callback(std::move(status));
}

Result<pb::Empty> apply_moves(CommandContext& context, const pb::ApplyMovesRequest& request) {
  pb::RuleProgress progress = load_progress(context.store);
  // A new leader's node may hold an older cluster map than its predecessor's.
  if (request.rules_version() < progress.rules_version()) {
    return make_error(ErrorCode::kConflict, "rule set {} has been replaced by {}",
                      request.rules_version(), progress.rules_version());
  }
  if (request.rules_version() > progress.rules_version()) progress.Clear();
  progress.set_rules_version(request.rules_version());
  progress.set_cursor(request.cursor());
  PolicyEditor editor(context, request.file_summaries());
  for (const pb::ApplyMovesRequest::Move& move : request.moves()) {
    auto inode = editor.find_inode(move.inode());
    if (!inode || inode->is_policy_explicit() || inode->policy_epoch() != move.policy_epoch() ||
        editor.is_inode_held(*inode)) {
      continue;
    }
    inode->set_rule_time_ns(context.time_ns);
    inode->set_is_evicted(move.is_eviction());
    editor.set_policy(*inode, move.policy(), /*is_explicit=*/false);
    add_count(edit_element(progress.mutable_moved(), static_cast<int>(move.action())), 1,
              inode->mapped_bytes());
  }
  editor.flush();
  context.store.store(make_work_key(WorkTable::kRuleProgress), progress);
  return pb::Empty();
}

}  // namespace exnode::meta
