#include "pacing/latency_signal.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace exnode::meta {
namespace {

/// The part of a job's operation that passes in the kernel and the mount.
constexpr Duration kUnmeasuredLatency = 200us;
constexpr int kMinBlockIntervalCount = 10;
constexpr double kMinBlockSampleCount = 100;
constexpr size_t kMinBlockCount = 3;
constexpr size_t kMaxBlockCount = 15;
constexpr double kMaxQuartileRatio = 1.5;
constexpr int kUnknownTailFactor = 2;
constexpr double kMinMedianSampleCount = 10;

/// A slower device has a longer tail too: an idle disk's p99 is 2 to 3 times its median.
Duration estimate_p99(Duration median, const LatencySignal::Baseline& other_tier) {
  return std::max(median + kUnknownTailFactor * (other_tier.p99 - other_tier.median),
                  kUnknownTailFactor * median);
}

}  // namespace

LatencySignal::Counts LatencySignal::count_samples(
    double slowdown, const std::optional<Baseline>& other_tier) const {
  if (!baseline_ && (!other_tier || loaded_.get_count() < kMinMedianSampleCount)) return {};
  const Duration p99 =
      baseline_ ? baseline_->p99 : estimate_p99(loaded_.get_quantile(0.5), *other_tier);
  const auto allowed_delay = duration_cast<Duration>((p99 + kUnmeasuredLatency) * slowdown);
  return {current_.get_count(), current_.count_slower(p99 + allowed_delay)};
}

void LatencySignal::finish_interval(bool is_baseline) {
  if (current_.get_count() == 0) return;
  if (!baseline_) loaded_.add_histogram(current_);
  if (is_baseline) {
    open_block_.add_histogram(current_);
    if (++open_interval_count_ >= kMinBlockIntervalCount &&
        open_block_.get_count() >= kMinBlockSampleCount) {
      finish_block();
    }
  }
  current_ = {};
}

void LatencySignal::finish_block() {
  open_interval_count_ = 0;
  blocks_.push_back(std::exchange(open_block_, {}));
  if (blocks_.size() > kMaxBlockCount) blocks_.pop_front();
  if (blocks_.size() < kMinBlockCount) return;
  // Blocks from before a drop in the jobs' load would allow migration too much.
  Duration recent_quartile{};
  for (const LatencyHistogram& block :
       blocks_ | std::views::drop(blocks_.size() - kMinBlockCount)) {
    recent_quartile = std::max(recent_quartile, block.get_quantile(0.75));
  }
  std::erase_if(blocks_, [&](const LatencyHistogram& block) {
    return block.get_quantile(0.75) > kMaxQuartileRatio * recent_quartile;
  });
  // Without the slowest block, so that one stall does not raise the baseline.
  const auto slowest = std::ranges::max_element(
      blocks_, {}, [](const LatencyHistogram& block) { return block.get_quantile(0.95); });
  LatencyHistogram sum;
  for (const LatencyHistogram& block : blocks_) {
    if (&block != &*slowest) sum.add_histogram(block);
  }
  baseline_ = {sum.get_quantile(0.5), sum.get_quantile(0.99)};
}

}  // namespace exnode::meta
