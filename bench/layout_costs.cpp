// Measures the layout state machine on a store in memory: the operations and bytes of a small-file
// swap, and the traffic of lease renewal for a depot with many allocations.
#include <CLI/CLI.hpp>

#include "meta/layout/allocation_table.h"
#include "meta/layout/swap.h"
#include "support/layout_cluster.h"

namespace exnode::meta {
namespace {

constexpr uint64_t kFileSize = 16384;
constexpr size_t kFilesPerSegment = 1000;
constexpr size_t kSwapBatchCount = 200;
constexpr DepotId kDepot = 1;

class CountingTransaction : public Transaction {
 public:
  explicit CountingTransaction(Transaction& base) : base_(base) {}

  std::optional<std::string> get(const Key& key) const override {
    ++get_count;
    return base_.get(key);
  }
  void scan(const Key& prefix, const Key& start, Visitor visitor) const override {
    ++scan_count;
    base_.scan(prefix, start, visitor);
  }
  void put(const Key& key, std::string value) override {
    ++write_count;
    base_.put(key, std::move(value));
  }
  void erase(const Key& key) override {
    ++write_count;
    base_.erase(key);
  }

  static inline size_t get_count = 0;
  static inline size_t scan_count = 0;
  static inline size_t write_count = 0;

 private:
  Transaction& base_;
};

/// Writes one pack of small mirrored files and returns the swap that moves them to 6+3.
pb::SwapRequest write_pack(LayoutCluster& cluster) {
  const pb::Segment source = cluster.reserve_segment();
  const pb::Segment target = cluster.reserve_segment(kCapacity);
  const pb::SegmentProgress progress = cluster.store_bytes(source, kFilesPerSegment * kFileSize);
  pb::SwapRequest request;
  for (size_t index = 0; index < kFilesPerSegment; ++index) {
    const InodeId inode = cluster.create_file();
    const Extent extent{0, kFileSize, source.id(), index * kFileSize};
    CHECK(cluster.commit_extents(inode, progress, {extent}));
    cluster.set_policy(inode, kCapacity);
    add_swap_range(request, inode, extent, target.id(), extent.segment_offset);
  }
  cluster.finish_reservation(source.id());
  *request.add_progress() = cluster.store_bytes(target, progress.length());
  request.add_finished_reservations(target.id());
  return request;
}

void measure_swaps() {
  LayoutCluster cluster;
  std::vector<pb::SwapRequest> requests;
  requests.reserve(kSwapBatchCount);
  for (size_t batch = 0; batch < kSwapBatchCount; ++batch) requests.push_back(write_pack(cluster));
  const TimePoint start = Clock::now();
  for (const pb::SwapRequest& request : requests) {
    cluster.shards.run_command(LayoutCluster::kShard, [&](CommandContext& context) {
      CountingTransaction store(context.store);
      CommandContext counted{store, context.hooks, context.shard, context.index, context.time_ns};
      CHECK(apply_swap(counted, request).value().files(0).swapped_bytes() == kFileSize);
    });
  }
  const double file_count = kSwapBatchCount * kFilesPerSegment;
  fmt::print("per swap: {:.2f} us, {:.3f} gets, {:.3f} writes, {:.3f} scans, {:.0f} log bytes\n",
             1e6 * get_seconds(Clock::now() - start) / file_count,
             double(CountingTransaction::get_count) / file_count,
             double(CountingTransaction::write_count) / file_count,
             double(CountingTransaction::scan_count) / file_count,
             double(requests.back().ByteSizeLong()) / kFilesPerSegment);

  cluster.shards.restart_leader(LayoutCluster::kShard);
  cluster.run_lease_period();
  for (const auto& [family, name] :
       {std::pair{Family::kLayout, "layout"}, {Family::kNamespace, "inode"}}) {
    size_t byte_count = 0;
    for (const auto& [key, value] : cluster.get_store().get_records(family)) {
      byte_count += key.size() + value.size();
    }
    fmt::print("{} bytes per file: {:.0f}\n", name, double(byte_count) / file_count);
  }
}

void edit_allocations(LayoutCluster& cluster,
                      absl::FunctionRef<void(CommandContext&, AllocationEditor&)> edit) {
  cluster.shards.run_command(LayoutCluster::kShard, [&](CommandContext& context) {
    AllocationEditor editor(context);
    edit(context, editor);
    editor.flush();
  });
  cluster.shards.run_until_idle();
}

void print_round(LayoutCluster& cluster, std::string_view name, size_t expected_count) {
  const TimePoint start = Clock::now();
  const auto cost = cluster.run_renewal_round(kDepot);
  fmt::print("{:<44} {:>4} requests {:>9} bytes {:>8.2f} ms\n", name, cost.request_count,
             cost.byte_count, 1e3 * get_seconds(Clock::now() - start));
  CHECK(cluster.count_stored_allocations() == expected_count);
}

void measure_renewal(size_t allocation_count) {
  constexpr size_t kReleaseCount = 1000;
  LayoutCluster cluster;
  pb::Fragment fragment;
  fragment.set_depot(kDepot);
  std::vector<AllocationId> allocations;
  edit_allocations(cluster, [&](CommandContext& context, AllocationEditor& editor) {
    for (size_t index = 0; index < allocation_count; ++index) {
      const AllocationId id = allocations.emplace_back(issue_reservation_id(context));
      fragment.set_allocation(id);
      editor.close(fragment, id, kFileSize);
      cluster.depots[kDepot].allocations[id] = {id, kFileSize};
    }
  });
  const TimePoint start = Clock::now();
  cluster.restart_depot(kDepot);
  fmt::print("{} allocations loaded in {:.2f} s\n", allocation_count,
             get_seconds(Clock::now() - start));
  print_round(cluster, "first round after a restart", allocations.size());

  std::ranges::shuffle(allocations, std::mt19937_64(1));
  for (const bool is_leader_new : {false, true}) {
    edit_allocations(cluster, [&](CommandContext&, AllocationEditor& editor) {
      for (size_t index = 0; index < kReleaseCount; ++index) {
        fragment.set_allocation(allocations.back());
        allocations.pop_back();
        editor.discard(fragment, kFileSize);
      }
    });
    if (is_leader_new) cluster.shards.restart_leader(LayoutCluster::kShard);
    print_round(
        cluster,
        is_leader_new ? "1000 scattered releases, found by digests" : "1000 scattered releases",
        allocations.size());
  }
  print_round(cluster, "idle", allocations.size());
}

}  // namespace
}  // namespace exnode::meta

int main(int argc, char** argv) {
  CLI::App app("Measures small-file swaps and lease renewal on a store in memory");
  size_t allocation_count = 10'000'000;
  app.add_option("--allocations", allocation_count,
                 "Allocations on the depot; 300 bytes of memory each")
      ->check(CLI::Range(2000, 1'000'000'000));
  CLI11_PARSE(app, argc, argv);
  exnode::meta::measure_swaps();
  exnode::meta::measure_renewal(allocation_count);
}
