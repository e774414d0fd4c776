#include "migrator/copy.h"

#include <condition_variable>
#include <future>

#include "client/data/segment_writer.h"
#include "common/metrics.h"
#include "migrator/segment_swap.h"
#include "migrator/source_stream.h"
#include "protocol/operations/work.h"

namespace exnode::migrator {
namespace {

/// Bounds one swap command to about 0.5 ms of apply time. A small file costs 1.
constexpr int kMaxSwapCost = 128;
/// An isolated range inside a file makes the shard seek and rewrite a page of up to 128 extents.
constexpr int kIsolatedRangeCost = 8;
/// Orders take turns in a shard's admission queue, so that one of many ranges delays no other.
constexpr size_t kMaxPendingSwapCount = 4;
/// A paced order moves the bytes of this long at a time, and at least a stripe.
constexpr uint64_t kStepMilliseconds = 20;

struct Metrics {
  prometheus::Counter& copied_bytes =
      get_counter("exnode_migrator_copied_bytes_total", "Logical bytes written to new segments.");
  prometheus::Counter& swapped_bytes = get_counter(
      "exnode_migrator_swapped_bytes_total", "Logical bytes remapped to new segments by swaps.");
};

const Metrics& get_metrics() {
  static const Metrics metrics;
  return metrics;
}

/// Collects the copied ranges into swap requests of bounded size.
class SwapBuilder {
 public:
  SwapBuilder(const pb::CopyOrder& order, SegmentId target) : order_(order), target_(target) {}

  /// `target_offset` is the position of the chunk's first byte.
  void add_chunk(const SourceStream::Chunk& chunk, uint64_t target_offset) {
    for (const SourceStream::Chunk::Piece& piece : chunk.pieces) {
      if (piece.range_index == last_range_index_ && piece.range_offset == last_range_end_) {
        last_range_->mutable_source()->set_length(last_range_->source().length() + piece.length);
      } else {
        add_range(piece, target_offset);
      }
      last_range_index_ = piece.range_index;
      last_range_end_ = piece.range_offset + piece.length;
      target_offset += piece.length;
    }
  }

  std::deque<pb::SwapClaimRequest> take_requests(const pb::SegmentProgress& progress) {
    for (pb::SwapClaimRequest& request : requests_) {
      request.set_queue(order_.queue());
      request.mutable_swap()->set_is_compaction(order_.is_compaction());
      *request.mutable_swap()->add_progress() = progress;
    }
    return std::move(requests_);
  }

 private:
  void add_range(const SourceStream::Chunk::Piece& piece, uint64_t target_offset) {
    const pb::CopyRange& range = order_.ranges(piece.range_index);
    const uint64_t offset = range.source().offset() + piece.range_offset;
    const bool is_adjacent = last_range_ != nullptr && offset == last_range_->source().offset() +
                                                                     last_range_->source().length();
    if (requests_.empty() || request_cost_ >= kMaxSwapCost) {
      requests_.emplace_back();
      request_cost_ = 0;
    }
    request_cost_ += offset == 0 || is_adjacent ? 1 : kIsolatedRangeCost;
    auto& files = *requests_.back().mutable_swap()->mutable_files();
    if (files.empty() || files.rbegin()->inode() != range.inode()) {
      files.Add()->set_inode(range.inode());
    }
    last_range_ = files.rbegin()->add_ranges();
    last_range_->set_target_segment(target_);
    last_range_->set_target_offset(target_offset);
    pb::Extent& source = *last_range_->mutable_source();
    source.set_offset(offset);
    source.set_length(piece.length);
    source.set_segment(range.source().segment());
    source.set_segment_offset(range.source().segment_offset() + piece.range_offset);
  }

  const pb::CopyOrder& order_;
  const SegmentId target_;
  std::deque<pb::SwapClaimRequest> requests_;
  int request_cost_ = 0;
  pb::SwapRange* last_range_ = nullptr;
  int last_range_index_ = -1;
  uint64_t last_range_end_ = 0;
};

Status check_swap_reply(Result<pb::SwapReply> result) {
  const pb::SwapReply reply = TRY(std::move(result));
  uint64_t swapped_bytes = 0;
  bool is_partial = false;
  for (const pb::FileSwapResult& file : reply.files()) {
    swapped_bytes += file.swapped_bytes();
    is_partial |= file.outcome() == pb::FileSwapResult::OUTCOME_PARTIAL;
  }
  get_metrics().swapped_bytes.Increment(static_cast<double>(swapped_bytes));
  if (is_partial)
    return make_error(ErrorCode::kConflict,
                      "a swap reached its limit of extents, or met a compaction");
  return {};
}

/// Sends all requests and waits for every reply.
Status send_swaps(client::MetaClient& meta, const ClaimContext& claim,
                  const std::deque<pb::SwapClaimRequest>& requests) {
  std::deque<std::future<Result<pb::SwapReply>>> replies;
  Status status;
  const auto wait_for_reply = [&] {
    if (Status checked = check_swap_reply(replies.front().get()); !checked)
      status = std::move(checked);
    replies.pop_front();
  };
  for (const pb::SwapClaimRequest& request : requests) {
    if (replies.size() == kMaxPendingSwapCount) wait_for_reply();
    // A conflict concerns one request. After another error, each of the rest might time out in
    // turn.
    if (!status && status.error().code != ErrorCode::kConflict) break;
    std::promise<Result<pb::SwapReply>> promise;
    replies.push_back(promise.get_future());
    meta.call_async(op::kSwapClaim, claim.shard, request, claim.get_call_options(),
                    [promise = std::move(promise)](Result<pb::SwapReply> reply) mutable {
                      promise.set_value(std::move(reply));
                    });
  }
  while (!replies.empty()) wait_for_reply();
  return status;
}

void record_unreadable_ranges(const pb::CopyOrder& order, const SourceStream::Chunk& chunk,
                              UnreadableFiles& unreadable) {
  for (const auto& [range_index, error] : chunk.unreadable_ranges) {
    const InodeId inode = order.ranges(range_index).inode();
    if (unreadable.inodes.empty()) {
      unreadable.first_error = {error.code, fmt::format("cannot read inode {}: {}", inode, error)};
    }
    unreadable.inodes.insert(inode);
    if (error.code != ErrorCode::kCorrupt && error.code != ErrorCode::kNotFound &&
        error.code != ErrorCode::kConflict) {
      unreadable.unavailable_inodes.insert(inode);
    }
  }
}

uint64_t get_order_length(const pb::CopyOrder& order) {
  uint64_t length = 0;
  for (const pb::CopyRange& range : order.ranges()) length += range.source().length();
  return length;
}

/// Returns nothing if the order is not paced.
std::optional<uint64_t> get_step_bytes(const pb::CopyOrder& order, const ClusterView& cluster) {
  const pb::Policy* policy = cluster.find_policy(order.policy());
  if (order.duration_ms() == 0 || policy == nullptr) return std::nullopt;
  const uint64_t stripe_size = uint64_t{policy->data_count()} * policy->cell_size();
  const uint64_t length =
      std::min(get_order_length(order) * kStepMilliseconds / order.duration_ms(), kBatchBytes);
  return std::max<uint64_t>(length / stripe_size, 1) * stripe_size;
}

void sleep_until(TimePoint time, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, time - Clock::now(),
                                         [] { return false; });
}

Result<std::shared_ptr<client::Reservation>> reserve_target(client::ReservationPool& reservations,
                                                            const ClaimContext& claim,
                                                            const pb::CopyOrder& order) {
  const client::SegmentClass segment_class{.shard = claim.shard,
                                           .policy = order.policy(),
                                           .is_staged = order.is_staged(),
                                           .is_reclaiming_space = order.is_reclaiming_space()};
  if (!order.is_compaction()) {
    return reservations.acquire(segment_class, claim.stop_token, claim.get_call_options().timeout);
  }
  return reservations.acquire_for_compaction(segment_class, get_order_length(order),
                                             claim.get_call_options());
}

}  // namespace

Result<CopiedSegment> execute_copy(const Services& services, const ClaimContext& claim,
                                   const pb::CopyOrder& order) {
  WaitMeter meter(services.waits, services.depots, services.probe, services.host, claim.shard,
                  order.queue());
  const auto step_bytes = get_step_bytes(order, *services.meta.get_cluster());
  const auto time_per_byte =
      order.duration_ms() * 1.0ms / std::max<uint64_t>(get_order_length(order), 1);
  const bool is_paced = claim.priority == pb::PRIORITY_MIGRATION;
  if (is_paced) services.pace.wait_for_rate(claim.stop_token);
  const auto acquire_tokens =
      [&, deadline = MigrationRateLimiter::get_deadline(get_order_length(order))](uint64_t cost) {
        if (!is_paced) return;
        const TimePoint wait_time = Clock::now();
        if (services.pace.acquire_tokens(cost, deadline, claim.stop_token)) {
          meter.record_limit_wait(pb::ResourceWait::RESOURCE_JOB_LATENCY, wait_time);
        }
      };
  // The first reads overlap the reservation.
  SourceStream source(services.depots, order, claim, step_bytes, acquire_tokens);
  const TimePoint start_time = Clock::now();
  const auto reservation = TRY(reserve_target(services.reservations, claim, order));
  meter.record_shard_wait(start_time);
  client::SegmentWriter writer(services.depots, reservation->get_segment(), claim.priority);
  SwapBuilder swaps(order, reservation->get_segment().id());
  CopiedSegment copy{.reservation = reservation};
  while (!source.is_at_end()) {
    if (step_bytes) {
      TRY(writer.send_stripes(claim.stop_token));
      const TimePoint sleep_time = Clock::now();
      sleep_until(start_time + duration_cast<Duration>(time_per_byte * writer.get_length()),
                  claim.stop_token);
      meter.record_limit_wait(pb::ResourceWait::RESOURCE_BANDWIDTH_LIMIT, sleep_time);
    }
    const SourceStream::Chunk chunk = TRY(source.read_chunk());
    // The shard then plans the files one by one, which spares those whose bytes are readable.
    if (order.prepared_swap() != 0 && !chunk.unreadable_ranges.empty()) {
      return std::unexpected(chunk.unreadable_ranges.front().second);
    }
    record_unreadable_ranges(order, chunk, copy.unreadable);
    if (chunk.pieces.empty()) continue;
    swaps.add_chunk(chunk, TRY(writer.append(chunk.bytes, claim.stop_token)));
    get_metrics().copied_bytes.Increment(static_cast<double>(get_total_size(chunk.bytes)));
  }
  if (writer.get_length() == 0) return copy;
  copy.progress = TRY(writer.finish(claim.stop_token));
  copy.swap_requests = swaps.take_requests(copy.progress);
  return copy;
}

Status execute_swap(client::MetaClient& meta, const ClaimContext& claim, const pb::CopyOrder& order,
                    const CopiedSegment& copy) {
  if (copy.progress.length() == 0) return {};
  if (order.prepared_swap() == 0) return send_swaps(meta, claim, copy.swap_requests);
  const uint64_t byte_count = TRY(swap_segment(meta, claim, order, copy.progress));
  get_metrics().swapped_bytes.Increment(static_cast<double>(byte_count));
  return {};
}

void register_copy_metrics() { get_metrics(); }

}  // namespace exnode::migrator
