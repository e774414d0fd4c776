#include "meta/namespace/transaction_driver.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <map>

#include "meta/namespace/transaction_lookups.h"
#include "meta/namespace/transaction_stages.h"
#include "meta/namespace/transactions.h"
#include "protocol/operations/namespace_internal.h"
#include "rpc/error_conversion.h"

namespace exnode::meta {
namespace {

using Record = pb::NamespaceTransaction;

/// A lock is normally held for a few log commits, and each attempt takes one. Later attempts wait
/// for a tick.
constexpr int kImmediateRetryCount = 32;
constexpr Duration kMkdirTimeout = 2s;
/// The least time for which a transaction locks names while it awaits its first confirmation.
constexpr Duration kMinConfirmationTimeout = 2s;

/// Returns whether `record` locks names against readers, and its client repeats it after
/// kExpiredIntent.
bool is_worth_aborting(const Record& record) {
  return record.stage() < Record::STAGE_FINISH && record.kind() != Record::KIND_CREATE &&
         !record.preconditions().observed_state().intents().empty();
}

/// Passes each transaction to the shard of its next stage. It keeps no state of its own, so a new
/// leader simply repeats the hops after the last one that the coordinator stored. Its only decision
/// is to abort a transaction that cannot leave this shard.
class TransactionDriver : public LeaderService {
 public:
  explicit TransactionDriver(LeaderContext& context) : context_(context) {}

  void tick() override {
    if (!std::exchange(has_recovered_, true)) {
      for (Record& record : list_transactions(*context_.get_snapshot())) {
        start(std::move(record), /*may_have_left=*/true);
      }
    }
    for (Progress* progress : std::exchange(delayed_, {})) advance(*progress);
    measure_stall();
  }

  void handle_event(const std::any& event) override {
    start(std::any_cast<const TransactionStarted&>(event).transaction, /*may_have_left=*/false);
  }

 private:
  /// Either has one call in flight or is in `delayed_`.
  struct Progress {
    Record record;
    bool may_have_left = true;  ///< Some leader may have sent a hop to another shard.
    int busy_count = 0;
    bool is_confirmed = false;                 ///< The last hop on this shard is.
    std::optional<TimePoint> wait_start_time;  ///< For that confirmation.
    /// Applies only to the first hop of a mkdir.
    TimePoint abandonment_time = TimePoint::max();
  };

  /// A search for `moved` among `position` and its ancestors.
  struct AncestorSearch {
    InodeId moved;
    InodeId position;
    size_t depth = 0;
  };

  void start(Record record, bool may_have_left) {
    const uint64_t id = record.id();
    const auto [position, is_new] =
        transactions_.try_emplace(id, Progress{std::move(record), may_have_left});
    if (!is_new) return;
    Progress& progress = position->second;
    if (is_undecided_mkdir(progress.record))
      progress.abandonment_time = context_.get_time() + kMkdirTimeout;
    if (progress.record.kind() != Record::KIND_RENAME) return advance(progress);
    // No client may still serve the source when another shard shows the target.
    const pb::TransactionEntry& source = progress.record.source();
    context_.wait_for_revocations({source.directory(), source.name()},
                                  [this, &progress] { advance(progress); });
  }

  void advance(Progress& progress) {
    const Record& record = progress.record;
    if (needs_lookups(record))
      return run_lookups(context_, progress.record, [this, &progress] { advance(progress); });
    if (!needs_cycle_check(record)) return send(progress, std::nullopt);
    std::vector<AncestorSearch> searches;
    if (S_ISDIR(record.source().type())) {
      searches.push_back({record.source().inode(), record.target().directory()});
    }
    if (is_exchange(record) && S_ISDIR(record.target().type())) {
      searches.push_back({record.target().inode(), record.source().directory()});
    }
    check_cycle(progress, std::move(searches));
  }

  /// Parent links change only under the rename lock, which the transaction holds. If a predecessor
  /// has already decided and released it, the deciding shard ignores this result.
  void check_cycle(Progress& progress, std::vector<AncestorSearch> searches) {
    while (!searches.empty() && searches.back().position == kRootInode) searches.pop_back();
    if (searches.empty()) return send(progress, 0);
    const AncestorSearch search = searches.back();
    if (search.position == search.moved) return send(progress, EINVAL);
    if (search.depth > kMaxDirectoryDepth) return send(progress, ELOOP);
    pb::GetAncestorsRequest request;
    request.set_directory(search.position);
    context_.call_shard(op::kGetAncestors, get_shard(search.position), request,
                        [this, &progress, searches](Result<pb::GetAncestorsReply> reply) mutable {
                          if (!reply && reply.error().code == ErrorCode::kPosix)
                            return send(progress, ENOENT);
                          // Waiting under the rename lock would block all directory moves.
                          if (!reply && get_format_version(*context_.get_snapshot()) >= 3)
                            return send(progress, kIncompleteCycleCheck);
                          if (!reply) return delayed_.push_back(&progress);
                          for (const InodeId ancestor : reply->ancestors()) {
                            searches.back().position = ancestor;
                            ++searches.back().depth;
                            if (ancestor == searches.back().moved) break;
                          }
                          check_cycle(progress, std::move(searches));
                        });
  }

  void send(Progress& progress, std::optional<int> cycle_errno) {
    pb::AdvanceTransactionRequest request;
    *request.mutable_transaction() = progress.record;
    if (cycle_errno) request.set_cycle_errno(*cycle_errno);
    auto callback = [this, &progress](Result<Record> reply) {
      handle_reply(progress, std::move(reply));
    };
    const ShardId shard = get_next_shard(progress.record);
    if (shard == context_.get_shard_id()) {
      context_.propose(op::kAdvanceTransaction, request, pb::PRIORITY_FOREGROUND, callback);
    } else if (progress.is_confirmed) {
      progress.may_have_left = true;
      context_.call_shard(op::kAdvanceTransaction, shard, request, callback);
    } else {
      send_after_confirmation(progress, cycle_errno);
    }
  }

  /// Otherwise an old disk could take this shard's part back, and leave that of the next shard.
  void send_after_confirmation(Progress& progress, std::optional<int> cycle_errno) {
    const TimePoint start_time = progress.wait_start_time.value_or(context_.get_time());
    progress.wait_start_time = start_time;
    context_.confirm_applied_entries(
        [this, &progress, start_time, cycle_errno](const Status& status) {
          progress.is_confirmed = status.has_value();
          if (status) {
            record_confirmation(start_time);
          } else if (!progress.may_have_left && is_worth_aborting(progress.record) &&
                     context_.get_time() - start_time >= confirmation_timeout_) {
            mark_aborted(progress.record);
            if (!stall_start_time_) stall_start_time_ = start_time;
          } else {
            return delayed_.push_back(&progress);
          }
          send(progress, cycle_errno);
        });
  }

  /// Makes the next hop release the locks. Reads would otherwise wait for a witness, as changes do.
  void mark_aborted(Record& record) const {
    *record.mutable_error() = rpc::encode_error(
        make_error(ErrorCode::kExpiredIntent, "shard {} has not confirmed transaction {:#x}",
                   context_.get_shard_id(), record.id())
            .error());
    record.set_stage(Record::STAGE_FINISH);
    record.add_unfinished_shards(context_.get_shard_id());
  }

  /// Confirmations that are slow, but succeed, must not abort every attempt.
  void record_confirmation(TimePoint start_time) {
    confirmation_timeout_ =
        std::max(kMinConfirmationTimeout, 2 * (context_.get_time() - start_time));
  }

  /// Continues the wait of an aborted transaction, to learn how long it would have taken.
  void measure_stall() {
    if (!stall_start_time_ || std::exchange(is_measuring_stall_, true)) return;
    context_.confirm_applied_entries([this](const Status& status) {
      is_measuring_stall_ = false;
      if (status) record_confirmation(std::exchange(stall_start_time_, {}).value_or(TimePoint()));
    });
  }

  void handle_reply(Progress& progress, Result<Record> reply) {
    if (reply ? reply->stage() == Record::STAGE_DONE : reply.error().code == ErrorCode::kConflict) {
      transactions_.erase(progress.record.id());
    } else if (reply) {
      const bool was_remote = get_next_shard(progress.record) != context_.get_shard_id();
      progress = {.record = std::move(*reply),
                  .may_have_left = progress.may_have_left,
                  .is_confirmed = was_remote};
      advance(progress);
    } else if (reply.error().code == ErrorCode::kBusy &&
               ++progress.busy_count <= kImmediateRetryCount) {
      advance(progress);
    } else {
      if (reply.error().code != ErrorCode::kBusy) propose_abandonment(progress);
      delayed_.push_back(&progress);
    }
  }

  /// Only a mkdir can use another shard than the one that has not answered.
  void propose_abandonment(Progress& progress) {
    if (context_.get_time() < progress.abandonment_time ||
        get_format_version(*context_.get_snapshot()) < op::kAbandonMkdirFormatVersion) {
      return;
    }
    progress.abandonment_time = TimePoint::max();
    context_.propose(op::kAbandonMkdir, progress.record, pb::PRIORITY_FOREGROUND,
                     [this, id = progress.record.id()](const Result<pb::Empty>& reply) {
                       const auto entry = transactions_.find(id);
                       if (!reply && entry != transactions_.end())
                         entry->second.abandonment_time = context_.get_time();
                     });
  }

  LeaderContext& context_;
  bool has_recovered_ = false;
  std::map<uint64_t, Progress> transactions_;
  std::vector<Progress*> delayed_;
  std::optional<TimePoint> stall_start_time_;
  bool is_measuring_stall_ = false;
  Duration confirmation_timeout_ = kMinConfirmationTimeout;
};

}  // namespace

void register_transaction_driver(Registry& registry) {
  registry.add_service<TransactionDriver, TransactionStarted>();
}

}  // namespace exnode::meta
