#include "meta/rules/rule_preview.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxQueuedCallCount = 16;
constexpr int64_t kMaxCallInodeCount = 262'144;
/// With one more step's files, and paths of 4 KiB, a reply stays below 24 MiB.
constexpr int kMaxListedFileCount = 4096;

}  // namespace

void RulePreview::preview_rules(const Caller& /*caller*/, pb::PreviewRulesRequest request,
                                ReplyCallback<pb::PreviewRulesReply> callback) {
  if (Status status = validate_rule_set(request.rule_set(), *context_.get_cluster()); !status) {
    return callback(std::unexpected(std::move(status.error())));
  }
  if (calls_.size() >= kMaxQueuedCallCount) {
    return callback(make_error(ErrorCode::kBusy, "{} dry runs are queued", calls_.size()));
  }
  calls_.emplace_back(std::move(request), std::move(callback));
}

void RulePreview::tick() {
  if (pass_ || calls_.empty()) return;
  const pb::PreviewRulesRequest& request = calls_.front().first;
  const auto list_file = [this](const RulePass::Move& move) {
    if (move.directory == nullptr) return true;
    pb::PreviewRulesReply::File& file = *reply_.add_files();
    file.set_path(*move.directory + "/" + move.file.link_name());
    file.set_bytes(move.file.mapped_bytes());
    file.set_action(move.action);
    return true;
  };
  pass_.emplace(context_, request.rule_set(),
                RulePass::Options{.cursor = request.cursor(),
                                  .resolves_paths = request.lists_files(),
                                  .accept_move = list_file});
  inode_budget_ =
      std::min(request.rule_set().scan_rate() / (1s / kTickInterval), kMaxCallInodeCount);
  continue_call({});
}

void RulePreview::continue_call(const Status& status) {
  if (status && !pass_->is_finished() && inode_budget_ > 0 &&
      reply_.files_size() < kMaxListedFileCount) {
    const auto inode_limit = std::min<int64_t>(inode_budget_, RulePass::kMaxStepInodeCount);
    inode_budget_ -= inode_limit;
    return pass_->run_step(static_cast<int>(inode_limit),
                           std::bind_front(&RulePreview::continue_call, this));
  }
  *reply_.mutable_result() = pass_->build_result();
  reply_.set_next_cursor(pass_->is_finished() ? 0 : pass_->get_cursor());
  if (status) {
    calls_.front().second(std::move(reply_));
  } else {
    calls_.front().second(std::unexpected(status.error()));
  }
  calls_.pop_front();
  reply_ = {};
  pass_.reset();
}

}  // namespace exnode::meta
