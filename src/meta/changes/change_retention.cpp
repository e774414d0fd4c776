#include "meta/changes/change_retention.h"

#include "meta/changes/change_table.h"
#include "meta/shard_clock.h"

namespace exnode::meta {
namespace {

constexpr Duration kDefaultDuration = 7 * 24h;
constexpr uint64_t kDefaultMaxChangeCount = 50'000'000;
constexpr Duration kTrimInterval = 5s;

Key make_retention_key() { return {Family::kWork, '\xd2'}; }

pb::ChangeRetention load_retention(const Reader& store) {
  auto retention =
      store.load<pb::ChangeRetention>(make_retention_key()).value_or(pb::ChangeRetention());
  if (retention.duration_ns() == 0) retention.set_duration_ns(kDefaultDuration.count());
  if (retention.max_change_count() == 0) retention.set_max_change_count(kDefaultMaxChangeCount);
  return retention;
}

Result<pb::Empty> set_retention(CommandContext& context, const pb::ChangeRetention& request) {
  if (context.shard != kRootShard || request.duration_ns() < 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot set a retention of {} ns on shard {}",
                      request.duration_ns(), context.shard);
  }
  pb::ChangeRetention retention = load_retention(context.store);
  retention.MergeFrom(request);
  context.store.store(make_retention_key(), retention);
  return pb::Empty();
}

Result<pb::ChangeRetention> get_retention(QueryContext& context, const pb::Empty& /*request*/) {
  return load_retention(context.store);
}

/// Trims nothing while shard 0 does not answer, as the retention may have been raised.
class ChangeTrimmer final : public LeaderService {
 public:
  explicit ChangeTrimmer(LeaderContext& context)
      : context_(context), next_trim_time_(context.get_time() + kTrimInterval) {
    clock_.get_shard_time_ns();
  }

  void tick() override {
    if (is_busy_ || context_.get_time() < next_trim_time_) return;
    next_trim_time_ = context_.get_time() + kTrimInterval;
    const pb::ChangeFeedState state = load_change_feed_state(*context_.get_snapshot());
    if (state.first_sequence() == state.next_sequence()) return;
    is_busy_ = true;
    context_.call_shard(op::kGetChangeRetention, kRootShard, pb::Empty(),
                        [this](const Result<pb::ChangeRetention>& retention) {
                          trim_changes(retention ? find_trim_end(*retention) : 0);
                        });
  }

 private:
  uint64_t find_trim_end(const pb::ChangeRetention& retention) {
    const auto snapshot = context_.get_snapshot();
    const pb::ChangeFeedState state = load_change_feed_state(*snapshot);
    uint64_t low = state.next_sequence() - std::min(state.next_sequence() - state.first_sequence(),
                                                    retention.max_change_count());
    const pb::ShardClock clock = load_shard_clock(*snapshot);
    const int64_t now_ns = clock_.get_time_ns(clock.time_ns());
    // A change that precedes the shard's clock ages from the start of that.
    const auto is_expired = [&](uint64_t sequence) {
      return now_ns -
                 std::max(load_change(*snapshot, sequence).shard_time_ns(), clock.start_time_ns()) >
             retention.duration_ns();
    };
    if (low == state.next_sequence() || !is_expired(low)) return low;
    for (uint64_t high = state.next_sequence(); low < high;) {
      const uint64_t middle = low + (high - low) / 2;
      is_expired(middle) ? low = middle + 1 : high = middle;
    }
    return low;
  }

  void trim_changes(uint64_t end_sequence) {
    is_busy_ = load_change_feed_state(*context_.get_snapshot()).first_sequence() < end_sequence;
    if (!is_busy_) return;
    pb::TrimChangesRequest request;
    request.set_end_sequence(end_sequence);
    context_.propose(op::kTrimChanges, request, pb::PRIORITY_REPAIR,
                     [this, end_sequence](const Result<pb::Empty>& reply) {
                       trim_changes(reply ? end_sequence : 0);
                     });
  }

  LeaderContext& context_;
  ClockEstimate clock_{context_};
  TimePoint next_trim_time_;
  bool is_busy_ = false;
};

}  // namespace

void register_change_retention(Registry& registry) {
  registry.add_command(op::kSetChangeRetention, set_retention);
  registry.add_query(op::kGetChangeRetention, get_retention);
  registry.add_service<ChangeTrimmer>();
}

}  // namespace exnode::meta
