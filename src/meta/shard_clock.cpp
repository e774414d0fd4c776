#include "meta/shard_clock.h"

namespace exnode::meta {
namespace {

/// The clock's record is written at most this often.
constexpr Duration kMinStoreInterval = 100ms;

constexpr op::Operation<pb::Empty, pb::Empty> kStoreShardClock{
    {1355, "store_shard_clock", op::Kind::kIdempotentCommand, op::kInternal,
     kShardClockFormatVersion},
    op::kCacheNeutral};

Key make_clock_key() { return {Family::kSystem, '\xbd'}; }

Result<pb::Empty> mark_clock_used(CommandContext& context, const pb::Empty& /*request*/) {
  use_shard_time(context);
  return pb::Empty();
}

class ShardClockService final : public LeaderService {
 public:
  explicit ShardClockService(LeaderContext& context) : context_(context) {}

  void tick() override {
    if (context_.get_time() < next_store_time_) return;
    next_store_time_ = context_.get_time() + kShardClockStoreInterval;
    propose_clock_store(context_);
  }

 private:
  LeaderContext& context_;
  TimePoint next_store_time_ = context_.get_time() + kShardClockStoreInterval;
};

}  // namespace

Duration get_clock_store_interval(Duration remaining_time) {
  return std::clamp<Duration>(remaining_time / 16, 1s, kShardClockStoreInterval);
}

void propose_clock_store(LeaderContext& context) {
  if (get_format_version(*context.get_snapshot()) >= kShardClockFormatVersion)
    context.propose(kStoreShardClock, {}, pb::PRIORITY_REPAIR, [](const auto&) {});
}

void add_monotonic_time(pb::LogEntry& entry, uint64_t term) {
  entry.set_monotonic_clock_id(term);
  entry.set_monotonic_time_ns(Clock::now().time_since_epoch() / 1ns);
}

pb::ShardClock load_shard_clock(const Reader& store) {
  return store.load<pb::ShardClock>(make_clock_key()).value_or(pb::ShardClock());
}

void read_shard_clock(CommandContext& context, const pb::LogEntry& entry, pb::ShardClock& clock) {
  if (context.format_version >= kShardClockFormatVersion) clock = load_shard_clock(context.store);
  context.shard_time_ns =
      clock.time_ns() != 0 ? clock.time_ns() : std::max<int64_t>(entry.time_ns(), 1);
  // Commands can enter the log in another order than that of their readings.
  if (entry.monotonic_clock_id() != 0 && entry.monotonic_clock_id() == clock.monotonic_clock_id())
    context.shard_time_ns +=
        std::max<int64_t>(entry.monotonic_time_ns() - clock.monotonic_time_ns(), 0);
}

void store_shard_clock(CommandContext& context, const pb::LogEntry& entry, pb::ShardClock& clock) {
  if (context.format_version < kShardClockFormatVersion || entry.monotonic_clock_id() == 0) return;
  const bool is_due = context.has_used_shard_time &&
                      context.shard_time_ns - clock.time_ns() >= kMinStoreInterval / 1ns;
  if (!is_due && entry.monotonic_clock_id() == clock.monotonic_clock_id()) return;
  if (clock.start_time_ns() == 0) clock.set_start_time_ns(context.shard_time_ns);
  clock.set_time_ns(context.shard_time_ns);
  clock.set_monotonic_clock_id(entry.monotonic_clock_id());
  clock.set_monotonic_time_ns(entry.monotonic_time_ns());
  context.store.store(make_clock_key(), clock);
}

int64_t ClockEstimate::get_time_ns(int64_t stored_time_ns) {
  const TimePoint now = context_.get_time();
  const Duration elapsed_time = now - std::exchange(read_time_, now);
  return time_ns_ = std::max(stored_time_ns, time_ns_ == 0 ? 0 : time_ns_ + elapsed_time / 1ns);
}

void register_shard_clock(Registry& registry) {
  registry.add_command(kStoreShardClock, mark_clock_used);
  registry.add_service<ShardClockService>();
}

}  // namespace exnode::meta
