#include "meta/rules/rule_report.h"

#include <deque>
#include <list>

#include "exnode/link_names.h"
#include "meta/namespace/inode_table.h"
#include "meta/rules/migration_admission.h"
#include "protocol/operations/rule_report.h"
#include "protocol/operations/rules.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxPendingCallCount = 64;
constexpr Duration kSampleInterval = 2s;
constexpr Duration kTrendPeriod = 10min;

class RuleReporter final : public LeaderService {
 public:
  explicit RuleReporter(LeaderContext& context) : context_(context) {}

  void tick() override {
    const TimePoint now = context_.get_time();
    if (now < next_sample_time_) return;
    next_sample_time_ = now + kSampleInterval;
    if (!has_rules(context_.get_cluster()->get_map().rule_set())) return samples_.clear();
    context_.call_shard(op::kGetRuleStatus, context_.get_shard_id(), pb::Empty(),
                        [this](const Result<pb::RuleStatus>& status) {
                          if (status) add_sample(*status);
                        });
  }

  void get_backlog(const Caller&, pb::Empty, ReplyCallback<pb::RuleBacklog> callback) {
    pb::RuleBacklog reply;
    if (!samples_.empty()) {
      *reply.mutable_current() = samples_.back().second;
      *reply.mutable_earlier() = samples_.front().second;
      reply.set_period_ms((samples_.back().first - samples_.front().first) / 1ms);
      reply.set_is_queue_full(is_queue_full_);
    }
    callback(std::move(reply));
  }

  void get_input(const Caller& caller, pb::GetRuleInputRequest request,
                 ReplyCallback<pb::RuleInput> callback) {
    auto inode = load_inode(*context_.get_snapshot(), request.inode());
    if (!inode) return callback(std::unexpected(inode.error()));
    if (!caller.can_access(inode->uid())) {
      return callback(make_error(ErrorCode::kPermissionDenied,
                                 "permission denied: inode {} belongs to user {}", inode->id(),
                                 inode->uid()));
    }
    if (calls_.size() >= kMaxPendingCallCount)
      return callback(make_error(ErrorCode::kBusy, "{} explanations are pending", calls_.size()));
    select_existing_name(*inode);
    const auto call = calls_.emplace(calls_.end());
    pb::RuleInput& input = call->input;
    *input.mutable_inode() = std::move(*inode);
    *input.mutable_rule_set() = context_.get_cluster()->get_map().rule_set();
    input.set_time_ns(context_.get_wall_time_ns());
    const InodeId directory = input.inode().link_directory();
    call->paths.emplace(context_, input.rule_set())
        .resolve_directories({directory}, [this, call, directory, callback = std::move(callback)](
                                              const Status& status) mutable {
          if (status) call->input.set_directory_mask(call->paths->find_directory(directory)->mask);
          status ? callback(call->input) : callback(std::unexpected(status.error()));
          context_.post([this, call] { calls_.erase(call); });
        });
  }

 private:
  struct Call {
    pb::RuleInput input;
    std::optional<DirectoryPaths> paths;
  };

  void add_sample(const pb::RuleStatus& status) {
    pb::FileCount backlog = status.backlog();
    // A full queue drains a little before the pass refills it.
    is_queue_full_ = backlog.files() >= MigrationAdmission::kMaxBacklogFiles * 3 / 4 ||
                     backlog.bytes() >= MigrationAdmission::kMaxBacklogBytes * 3 / 4;
    for (const pb::FileCount& count : status.last_pass().deferred())
      add_count(backlog, count.files(), count.bytes());
    // A new leader's deferred moves are unknown until its first pass ends.
    if (status.pass_count() != 0 && !has_finished_pass_) samples_.clear();
    has_finished_pass_ = status.pass_count() != 0;
    const TimePoint now = context_.get_time();
    samples_.emplace_back(now, backlog);
    while (now - samples_.front().first > kTrendPeriod) samples_.pop_front();
  }

  LeaderContext& context_;
  std::list<Call> calls_;
  std::deque<std::pair<TimePoint, pb::FileCount>> samples_;
  TimePoint next_sample_time_;
  bool is_queue_full_ = false;
  bool has_finished_pass_ = false;
};

}  // namespace

void register_rule_report(Registry& registry) {
  registry.add_service<RuleReporter>();
  registry.add_leader_call(op::kGetRuleInput, &RuleReporter::get_input);
  registry.add_leader_call(op::kGetRuleBacklog, &RuleReporter::get_backlog);
}

}  // namespace exnode::meta
