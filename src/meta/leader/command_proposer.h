#pragma once

#include "meta/leader/admission_queue.h"
#include "meta/leader/intent_table.h"
#include "meta/leader/leader_term.h"

namespace exnode::meta {

class CommandProposer;

/// A command from its arrival at the leader until its outcome is known.
struct PendingCommand final : raft::Proposal {
  PendingCommand(pb::MetaRequest command_request, PendingReply command_caller)
      : request(std::move(command_request)), caller(std::move(command_caller)) {}

  void fail(const Error& error) override;
  bool is_background() const { return request.priority() != pb::PRIORITY_FOREGROUND; }

  pb::MetaRequest request;  ///< Without its body once it is proposed.
  PendingReply caller;
  std::weak_ptr<CommandProposer> proposer;
  uint64_t intent = 0;  ///< The ID that IntentTable::start_proposal has accepted, or 0.
  Duration admitted_cost{};
  std::shared_ptr<void> ticket;  ///< Of a LargeCommitQueue.
  TimePoint arrival_time = Clock::now();
};
using CommandPointer = std::unique_ptr<PendingCommand>;

/// Admits commands to the shard's log for one term: foreground ones at once, and background ones as
/// an AdmissionQueue allows. Keeps a command's intent from ending while the command may be applied.
/// All functions but submit_command and fail_command require the term's mutex.
class CommandProposer {
 public:
  CommandProposer(LeaderTerm& term, IntentTable& intents) : term_(term), intents_(intents) {}
  /// Makes the queued commands answer kNotLeader.
  void stop();

  void submit_command(const Registry::Handler& handler, CommandPointer command);
  /// Proposes the queued commands that the budget allows.
  void admit_commands(TimePoint now);
  /// Releases what `command` has held, now that it is applied, and measures its cost or latency.
  void finish_command(const PendingCommand& command, const op::Descriptor& operation,
                      Duration apply_time, TimePoint now);
  /// Likewise for a command whose proposal has failed with `error`.
  void fail_command(const PendingCommand& command, const Error& error);

 private:
  void schedule_round(TimePoint now);
  /// The caller must not hold the mutex.
  void propose_command(CommandPointer command);

  LeaderTerm& term_;
  IntentTable& intents_;
  AdmissionQueue<CommandPointer> background_commands_;
  std::vector<CommandPointer> admitted_commands_;
  bool is_proposing_ = false;
  bool is_round_scheduled_ = false;
};

}  // namespace exnode::meta
