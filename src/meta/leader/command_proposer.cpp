#include "meta/leader/command_proposer.h"

#include "meta/leader/intent_requests.h"
#include "meta/shard_clock.h"

namespace exnode::meta {
namespace {

Buffer encode_log_entry(pb::MetaRequest& request, uint64_t term) {
  pb::LogEntry entry;
  entry.set_operation(request.operation());
  entry.set_body(std::move(*request.mutable_body()));
  entry.set_session(request.session());
  entry.set_sequence(request.sequence());
  entry.mutable_abandoned_sequences()->Swap(request.mutable_abandoned_sequences());
  entry.set_time_ns(get_wall_time_ns());
  entry.set_backup_cut_number(request.backup_cut_number());
  add_monotonic_time(entry, term);
  if (request.has_user()) entry.set_user(request.user());
  if (request.has_user_rights()) {
    request.mutable_user_rights()->clear_groups();
    entry.set_allocated_user_rights(request.release_user_rights());
  }
  Buffer bytes = Buffer::allocate(entry.ByteSizeLong());
  entry.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

/// Reservations and depot reports also bypass the queue, but a migration causes them itself.
bool has_foreground_latency(const op::Descriptor& operation) {
  const op::LatencyClass latency_class = operation.properties.latency_class;
  return latency_class == op::LatencyClass::kForeground ||
         (latency_class == op::LatencyClass::kDefault && operation.kind == op::Kind::kCommand);
}

}  // namespace

void PendingCommand::fail(const Error& error) {
  if (const auto strong = proposer.lock()) strong->fail_command(*this, error);
  caller(make_reply(std::unexpected(error)));
}

void CommandProposer::stop() {
  term_.mutex.defer([unanswered = background_commands_.take_commands()] {});
}

void CommandProposer::submit_command(const Registry::Handler& handler, CommandPointer command) {
  command->proposer = std::shared_ptr<CommandProposer>(term_.owner.lock(), this);
  const uint64_t intent = claim_intent(handler, command->request, [this](uint64_t id) {
    const std::lock_guard lock(term_.mutex);
    return intents_.start_proposal(id);
  });
  if (intent != 0) command->intent = intent;
  if (!command->is_background()) return propose_command(std::move(command));

  const std::lock_guard lock(term_.mutex);
  if (term_.is_stopped || background_commands_.is_full()) {
    intents_.finish_proposal(command->intent);
    auto error =
        make_error(ErrorCode::kBusy, "shard {} accepts no further background command", term_.shard);
    return term_.mutex.defer(bind_reply(std::move(command->caller), make_reply(std::move(error))));
  }
  const pb::Priority priority = command->request.priority();
  const size_t size = command->request.body().size();
  const TimePoint now = Clock::now();
  background_commands_.push_command(std::move(command), priority, handler.descriptor.id, size, now);
  admit_commands(now);
}

void CommandProposer::admit_commands(TimePoint now) {
  const auto share =
      term_.node.share_controller.get_share(now, std::chrono::nanoseconds(get_wall_time_ns()));
  background_commands_.set_share(share);
  while (auto admission = background_commands_.admit_command(now)) {
    admission->command->admitted_cost = admission->cost;
    admitted_commands_.push_back(std::move(admission->command));
  }
  if (share && background_commands_.is_share_exhausted(now)) {
    term_.node.share_controller.record_exhaustion(*share, now);
  }
  schedule_round(now);
  if (admitted_commands_.empty() || std::exchange(is_proposing_, true)) return;
  // One thread at a time proposes them, outside the lock, which keeps their order.
  term_.mutex.defer([this] {
    for (std::unique_lock lock(term_.mutex); (is_proposing_ = !admitted_commands_.empty());
         lock.lock()) {
      std::vector<CommandPointer> commands = std::exchange(admitted_commands_, {});
      lock.unlock();
      for (CommandPointer& command : commands) propose_command(std::move(command));
    }
  });
}

void CommandProposer::schedule_round(TimePoint now) {
  const auto round_time = background_commands_.get_next_round_time(now);
  if (!round_time || std::exchange(is_round_scheduled_, true)) return;
  const auto run_round = [this] {
    is_round_scheduled_ = false;
    background_commands_.start_round();
    admit_commands(Clock::now());
    background_commands_.finish_round();
  };
  term_.node.runtime->post_after(*round_time - now, term_.make_locked(run_round));
}

void CommandProposer::propose_command(CommandPointer command) {
  Buffer entry = encode_log_entry(command->request, term_.number);
  term_.group->propose(std::move(entry), std::move(command), term_.number);
}

void CommandProposer::finish_command(const PendingCommand& command, const op::Descriptor& operation,
                                     Duration apply_time, TimePoint now) {
  intents_.finish_proposal(command.intent);
  if (command.is_background()) {
    background_commands_.release_cost(command.admitted_cost);
    background_commands_.record_cost(operation.id, apply_time);
  } else if (has_foreground_latency(operation)) {
    term_.node.foreground_time = now;
    term_.node.share_controller.record_request(ShareController::RequestKind::kCommand,
                                               command.arrival_time, now);
  }
}

void CommandProposer::fail_command(const PendingCommand& command, const Error& error) {
  const std::lock_guard lock(term_.mutex);
  if (command.is_background()) background_commands_.release_cost(command.admitted_cost);
  // After kNotLeader, the entry may be in the log.
  if (error.code == ErrorCode::kNotLeader) return;
  intents_.finish_proposal(command.intent);
  if (command.request.has_intent_claim()) intents_.expire_intent(command.intent);
}

}  // namespace exnode::meta
