#pragma once

#include <deque>
#include <map>

#include "meta/leader_service.h"
#include "proto/work_claims.pb.h"
#include "protocol/operations/copies.h"

namespace exnode::meta {

/// Turns a shard's unfinished prefetches into orders. It makes passes over each file, each of which
/// orders the ranges that have no copy, until one finds none.
class PrefetchPlanner {
 public:
  /// What finish_order needs to know of an order.
  struct Contents {
    std::vector<InodeId> inodes;
    uint64_t byte_count = 0;
  };
  struct Plan {
    pb::Claim claim;
    Contents contents;
  };

  explicit PrefetchPlanner(LeaderContext& context) : context_(context) {}

  void note_new_prefetch() { has_new_prefetch_ = true; }
  std::optional<Plan> plan_order();
  /// `result` is null for an order that no migrator took.
  void finish_order(const Contents& contents, const pb::ClaimResult* result);

 private:
  struct Pass {
    uint64_t request_index = 0;
    uint64_t data_version = 0;
    uint64_t offset = 0;  ///< Lower bytes have copies or orders.
    uint64_t ordered_bytes = 0;
    bool was_withdrawn = false;  ///< One of its orders was.
    std::string failure;
  };
  struct File {
    std::optional<Pass> pass;
    int active_order_count = 0;
    std::optional<Pass> previous_pass;
    int futile_pass_count = 0;  ///< Those that found no less to order than the previous.
    TimePoint retry_time;       ///< The maximum once the prefetch has ended.
  };
  class OrderContent;

  void load_prefetches(const Reader& store);
  /// Returns the bytes that may be ordered now. The cluster map shows written bytes late.
  uint64_t get_space_budget(const ClusterView& cluster, const CacheSpace& space);
  void continue_pass(const Reader& store, InodeId inode, File& file, OrderContent& order,
                     const Status& admission);
  void finish_pass(const Reader& store, InodeId inode, File& file);
  void propose_finished_files();

  LeaderContext& context_;
  std::map<InodeId, File> files_;  ///< A bounded part of LayoutTable::kPrefetches.
  std::optional<InodeId> load_cursor_;
  bool has_new_prefetch_ = true;
  InodeId plan_cursor_ = 0;
  std::deque<pb::FinishPrefetchesRequest::File> finished_files_;
  bool is_proposing_ = false;
  uint64_t unreported_bytes_ = 0;  ///< Of the active orders and `recent_orders_`.
  std::deque<std::pair<TimePoint, uint64_t>> recent_orders_;
};

}  // namespace exnode::meta
