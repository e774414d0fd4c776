// Computes the probability that simultaneous depot losses destroy some 6+3 segment on 600 depots,
// for the real placement with several CopysetOptions and for random placement.
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "exnode/placement.h"
#include "exnode/policy.h"

namespace exnode {
namespace {

constexpr int kDepotCount = 600;
constexpr int kFragmentCount = 9;
constexpr int kFatalLossCount = 4;
constexpr double kSegmentCount = 40e15 / (6 * 64.0 * 1024 * 1024);  // 40 PB in 64 MiB fragments.
constexpr int kSampleCount = 1'000'000;
constexpr uint64_t kCapacityBytes = uint64_t{80} << 40;

using Copysets = absl::flat_hash_set<std::vector<DepotId>>;

double count_combinations(int total, int chosen) {
  return std::round(
      std::exp(std::lgamma(total + 1) - std::lgamma(chosen + 1) - std::lgamma(total - chosen + 1)));
}

/// Depots are between 50% and 50% + `fill_spread` full.
pb::ClusterMap make_map(int depot_count, double fill_spread) {
  std::mt19937_64 random(1);
  pb::ClusterMap map;
  for (int index = 0; index < depot_count; ++index) {
    pb::DepotInfo& depot = *map.add_depots();
    depot.set_id(index + 1);
    depot.set_name(fmt::format("depot{}", index));
    depot.set_host(depot.name());
    depot.set_room(index % 2 == 0 ? "a" : "b");
    depot.set_tier("capacity");
    depot.set_capacity_bytes(kCapacityBytes);
    const double fill = 0.5 + fill_spread * std::uniform_real_distribution<>()(random);
    depot.set_free_bytes(uint64_t((1 - fill) * kCapacityBytes));
  }
  return map;
}

/// Returns the microseconds that one placement takes.
double sample_copysets(pb::ClusterMap map, CopysetOptions options, Copysets& copysets,
                       int sample_count = kSampleCount) {
  const Placer placer(std::make_shared<ClusterView>(std::move(map)), options);
  const pb::Policy policy = make_default_policies()[1];
  std::mt19937_64 random(1);
  const TimePoint start = Clock::now();
  for (int sample = 0; sample < sample_count; ++sample) {
    std::vector<DepotId> depots = placer.place_segment(policy, {}, random).value();
    std::ranges::sort(depots);
    copysets.insert(std::move(depots));
  }
  return 1e6 * get_seconds(Clock::now() - start) / sample_count;
}

void print_row(std::string_view name, const Copysets& copysets, double microseconds) {
  absl::flat_hash_set<uint64_t> fatal_sets;
  absl::flat_hash_set<std::pair<DepotId, DepotId>> neighbors;
  for (const auto& depots : copysets) {
    for (unsigned mask = 0; mask < 1U << kFragmentCount; ++mask) {
      if (std::popcount(mask) != kFatalLossCount) continue;
      uint64_t key = 0;
      for (int index = 0; index < kFragmentCount; ++index) {
        if ((mask >> index & 1) != 0) key = key << 16 | depots[index];
      }
      fatal_sets.insert(key);
    }
    for (const DepotId first : depots) {
      for (const DepotId second : depots) neighbors.emplace(first, second);
    }
  }
  fmt::print("{:<36} {:>9} {:>12.1e} {:>14.0f} {:>8.2f}\n", name, copysets.size(),
             double(fatal_sets.size()) / count_combinations(kDepotCount, kFatalLossCount),
             double(neighbors.size()) / kDepotCount - 1, microseconds);
}

void print_rows(CopysetOptions options) {
  const std::string name = options.partition_count == 0
                               ? fmt::format("{} rings", options.ring_count)
                               : fmt::format("{} partitions", options.partition_count);
  for (const double fill_spread : {0.0, 0.4}) {
    Copysets copysets;
    const double microseconds =
        sample_copysets(make_map(kDepotCount, fill_spread), options, copysets);
    print_row(fill_spread == 0 ? name : "  depots 50-90% full", copysets, microseconds);
  }
  for (const int step_count : {10, 300}) {
    Copysets copysets;
    double microseconds = 0;
    for (int step = 0; step <= step_count; ++step) {
      const int depot_count = kDepotCount / 2 + step * kDepotCount / 2 / step_count;
      microseconds = sample_copysets(make_map(depot_count, 0), options, copysets,
                                     3 * kSampleCount / step_count);
    }
    print_row(fmt::format("  grown from 300 in {} steps", step_count), copysets, microseconds);
  }
}

void print_table() {
  fmt::print("{:<36} {:>9} {:>12} {:>14} {:>8}\n", "placement", "copysets", "P(loss | 4)",
             "scatter width", "us each");
  const double segment_probability = count_combinations(kFragmentCount, kFatalLossCount) /
                                     count_combinations(kDepotCount, kFatalLossCount);
  fmt::print("{:<36} {:>9.1e} {:>12.2f} {:>14}\n", "random (closed form)", kSegmentCount,
             -std::expm1(kSegmentCount * std::log1p(-segment_probability)), kDepotCount - 1);
  for (const size_t count : {1, 4, 8}) print_rows({.partition_count = 0, .ring_count = count});
  for (const size_t count : {8, 12, 16, 32}) print_rows({.partition_count = count});
}

}  // namespace
}  // namespace exnode

int main() { exnode::print_table(); }
