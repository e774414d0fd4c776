#include "client/data/fragment_read.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <tuple>

#include "client/data/buffer_queue.h"
#include "client/data/segment_reader.h"
#include "client/data/wait_observer.h"
#include "common/metrics.h"
#include "common/polling.h"
#include "common/random.h"
#include "exnode/cached_copies.h"
#include "exnode/checksums.h"
#include "exnode/erasure_code.h"

namespace exnode::client {
namespace {

constexpr Duration kRetryInterval = 100ms;
/// A read that has met a missing allocation waits for slow depots only for this fraction of its
/// retry timeout. Callers raise that timeout with each attempt, so a degraded read still finishes.
constexpr int kStaleLayoutTimeoutDivisor = 3;
/// The last pending request of several is hedged once it has taken this long, and
/// kStragglerFactor times as long as the slowest of its peers.
constexpr Duration kMinStragglerLatency = 300ms;
constexpr int kStragglerFactor = 4;
/// A request counts as queued like its peers until it has taken this many times as long.
constexpr int kQueueFactor = 2;
/// Any foreground request may be hedged at this age, as its depot may be behind a slow link.
constexpr Duration kSlowReadAge = 400ms;
/// Consecutive reads prefer one copy of a mirror for this many bytes, for the depot's read-ahead.
constexpr uint64_t kCopyAffinityLength = 16 * kMiB;

bool is_transient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kBusy || error.code == ErrorCode::kCancelled;
}

/// Decoding multiplies the bytes read, so it would deepen an overload that slows several depots.
bool is_only_slow_depot(DepotPool& depots, const pb::Segment& segment, DepotId depot) {
  return depots.is_slow(depot) &&
         std::ranges::count_if(segment.fragments(), [&](const pb::Fragment& fragment) {
           return depots.is_slow(fragment.depot());
         }) == 1;
}

/// Returns a permit that the caller holds until its read ends, or null.
std::shared_ptr<void> try_acquire_permit(HedgeLimiter& limiter, uint64_t size) {
  const TimePoint start_time = Clock::now();
  if (!limiter.try_start_hedge(size, start_time)) return nullptr;
  return {&limiter, [size, start_time](HedgeLimiter* owner) {
            owner->finish_hedge(size, start_time, Clock::now());
          }};
}

/// Returns the bytes of `range` if all the blocks that hold them are intact.
Result<Buffer> verify_reply(const FragmentRange& range, Result<pb::ReadReply> reply,
                            const Buffer& payload) {
  if (!reply) return std::unexpected(std::move(reply.error()));
  const uint64_t payload_offset = range.begin - range.begin % kChecksumBlockSize;
  if (payload.size() < range.end - payload_offset) {
    return make_error(ErrorCode::kCorrupt, "reply has {} bytes, expected {}", payload.size(),
                      range.end - payload_offset);
  }
  const std::span<const uint32_t> checksums(reply->checksums().data(), reply->checksums_size());
  if (const auto block = find_corrupt_block(payload.get_view(), checksums)) {
    return make_error(ErrorCode::kCorrupt, "checksum mismatch at offset {}",
                      payload_offset + *block * kChecksumBlockSize);
  }
  return payload.get_slice(range.begin - payload_offset, range.end - range.begin);
}

}  // namespace

/// One request. Only the reading thread accesses it.
struct FragmentRead::Attempt {
  FragmentRange range;
  std::shared_ptr<DepotConnection> connection;
  TimePoint start_time;
  TimePoint end_time;
  bool is_late = false;
  std::optional<Result<Buffer>> result;

  bool has_failed() const { return result && !*result; }
  Buffer get_bytes(const FragmentRange& part) const {
    return (*result)->get_slice(part.begin - range.begin, part.end - part.begin);
  }
};

/// Carries replies from I/O threads to the reading thread.
struct FragmentRead::Inbox {
  std::mutex mutex;
  PollableCondition<> changed;
  std::vector<std::tuple<std::shared_ptr<Attempt>, Result<Buffer>, TimePoint>> replies;
};

FragmentRead::FragmentRead(DepotPool& depots, std::shared_ptr<const pb::Segment> segment,
                           std::vector<FragmentRange> ranges, pb::Priority priority,
                           Transfer transfer)
    : depots_(&depots),
      segment_(std::move(segment)),
      geometry_(get_geometry(*segment_)),
      ranges_(std::move(ranges)),
      priority_(priority),
      transfer_(transfer),
      cancellation_id_(priority == pb::PRIORITY_FOREGROUND ? 0 : generate_random_id()),
      begin_(std::ranges::min(ranges_, {}, &FragmentRange::begin).begin),
      end_(std::ranges::max(ranges_, {}, &FragmentRange::end).end),
      inbox_(std::make_shared<Inbox>()) {
  const TimePoint start_time = Clock::now();
  const bool is_direct =
      !geometry_.is_mirror() && std::ranges::none_of(ranges_, [&](const FragmentRange& range) {
        const DepotId depot = segment_->fragments(range.index).depot();
        return depots.is_unresponsive(depot) || is_only_slow_depot(depots, *segment_, depot);
      });
  if (is_direct) {
    for (const FragmentRange& range : ranges_) start_attempt(range);
  } else {
    start_decoding_attempts();
  }
  send_duration_ = Clock::now() - start_time;
}

FragmentRead::~FragmentRead() {
  if (cancellation_id_ == 0) return;
  for (const auto& attempt : attempts_) {
    if (!attempt->result) attempt->connection->cancel_reads(cancellation_id_);
  }
}

bool FragmentRead::is_requested(uint32_t index) const {
  return !geometry_.is_mirror() &&
         std::ranges::find(ranges_, index, &FragmentRange::index) != ranges_.end();
}

FragmentRange FragmentRead::get_decoding_range(uint32_t index) const {
  return {index, begin_, std::clamp(get_fragment_length(*segment_, index), begin_, end_)};
}

const FragmentRead::Attempt* FragmentRead::find_attempt(const FragmentRange& range,
                                                        bool may_be_pending) const {
  for (const auto& attempt : attempts_) {
    if (attempt->range.index == range.index && attempt->range.begin <= range.begin &&
        attempt->range.end >= range.end &&
        (attempt->result ? attempt->result->has_value() : may_be_pending && !attempt->is_late)) {
      return attempt.get();
    }
  }
  return nullptr;
}

bool FragmentRead::has_direct_attempts(bool may_be_pending) const {
  return std::ranges::all_of(ranges_, [&](const FragmentRange& range) {
    return find_attempt(range, may_be_pending) != nullptr;
  });
}

std::vector<uint32_t> FragmentRead::find_decoding_sources(bool may_be_pending) const {
  std::vector<uint32_t> sources;
  for (uint32_t index = 0; index < geometry_.get_fragment_count(); ++index) {
    const FragmentRange range = get_decoding_range(index);
    if (range.begin == range.end || find_attempt(range, may_be_pending) != nullptr) {
      sources.push_back(index);
    }
  }
  return sources;
}

void FragmentRead::start_attempt(const FragmentRange& range) {
  const pb::Fragment& fragment = segment_->fragments(range.index);
  auto attempt = std::make_shared<Attempt>(
      Attempt{range, depots_->get_connection(fragment.depot()), Clock::now()});
  attempts_.push_back(attempt);
  pb::ReadRequest request;
  request.set_depot(fragment.depot());
  request.set_allocation(fragment.allocation());
  request.set_capability(fragment.capability());
  request.set_priority(priority_);
  request.set_is_urgent(transfer_ == Transfer::kUrgentRead);
  request.set_cancellation_id(cancellation_id_);
  request.set_offset(range.begin);
  request.set_length(range.end - range.begin);
  request.set_fragment_length(get_fragment_length(*segment_, range.index));
  request.set_fragment_checksum(fragment.checksum());
  // The I/O thread verifies the bytes while they are in its cache.
  attempt->connection->start_read(
      request, [inbox = inbox_, attempt, range](Result<pb::ReadReply> reply, Buffer payload) {
        Result<Buffer> result = verify_reply(range, std::move(reply), payload);
        {
          const std::lock_guard lock(inbox->mutex);
          inbox->replies.emplace_back(attempt, std::move(result), Clock::now());
        }
        inbox->changed.notify_one();
      });
}

bool FragmentRead::start_decoding_attempts() {
  const std::vector<uint32_t> sources = find_decoding_sources(true);
  if (sources.size() >= geometry_.data_count) return true;
  const uint32_t fragment_count = geometry_.get_fragment_count();
  const uint64_t rotation = segment_->id() / kMaxFragmentCount + begin_ / kCopyAffinityLength;
  std::vector<std::tuple<bool, bool, bool, uint64_t, uint64_t, uint32_t>> candidates;
  for (uint32_t index = 0; index < fragment_count; ++index) {
    const bool is_unusable = std::ranges::any_of(attempts_, [&](const auto& attempt) {
      return attempt->range.index == index &&
             (attempt->has_failed() || (!attempt->result && attempt->is_late));
    });
    if (is_unusable || std::ranges::binary_search(sources, index)) continue;
    const DepotId depot = segment_->fragments(index).depot();
    candidates.emplace_back(
        depots_->is_unresponsive(depot), depots_->is_slow(depot), !is_requested(index),
        depots_->is_local(depot) ? 0 : depots_->get_connection(depot)->get_read_cost(priority_),
        (index + rotation) % fragment_count, index);
  }
  const size_t missing_count = geometry_.data_count - sources.size();
  const bool is_decodable = candidates.size() >= missing_count;
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), missing_count));
  for (const auto& candidate : candidates)
    start_attempt(get_decoding_range(std::get<5>(candidate)));
  return is_decodable;
}

void FragmentRead::report_wait(TimePoint start_time) const {
  WaitObserver* observer = WaitObserver::get_current();
  if (observer == nullptr) return;
  std::vector<DepotId> depots;
  for (const auto& attempt : attempts_) {
    if (!attempt->result) depots.push_back(segment_->fragments(attempt->range.index).depot());
  }
  observer->record_depot_wait(Transfer::kRead, depots, start_time);
}

void FragmentRead::receive_replies(Duration timeout) {
  std::unique_lock lock(inbox_->mutex);
  if (timeout > 0s) {
    const auto has_replies = [&] { return !inbox_->replies.empty(); };
    const TimePoint start_time = Clock::now();
    const AdaptiveWait wait;
    inbox_->changed.poll_until(wait, lock, has_replies);
    inbox_->changed.wait_for(lock, timeout, has_replies);
    report_wait(start_time);
  }
  auto replies = std::exchange(inbox_->replies, {});
  lock.unlock();
  for (auto& [attempt, result, end_time] : replies) {
    if (!result && result.error().code == ErrorCode::kCorrupt) {
      depots_->report_damage(segment_->fragments(attempt->range.index));
    }
    attempt->result = std::move(result);
    attempt->end_time = end_time;
  }
}

bool FragmentRead::expects_reply(const Attempt& attempt) const {
  if (attempt.result || attempt.connection->is_disconnected(transfer_, priority_)) return false;
  const auto cluster = depots_->get_cluster();
  const pb::DepotInfo* depot =
      cluster->find_depot(segment_->fragments(attempt.range.index).depot());
  return depot != nullptr && (depot->state() == pb::DEPOT_STATE_UP ||
                              depot->health().condition() == pb::DepotHealth::CONDITION_UNWRITABLE);
}

void FragmentRead::mark_late_attempts(std::shared_ptr<void>& hedge_permit) {
  size_t pending_count = 0;
  std::optional<Duration> peer_latency;
  for (const auto& attempt : attempts_) {
    pending_count += attempt->result ? 0 : 1;
    if (attempt->result && *attempt->result) {
      peer_latency = std::max(peer_latency.value_or(0s), attempt->end_time - attempt->start_time);
    }
  }
  const bool has_straggler =
      pending_count == 1 && peer_latency && priority_ == pb::PRIORITY_FOREGROUND;
  for (const auto& attempt : attempts_) {
    if (attempt->result || attempt->is_late) continue;
    const Stall stall =
        attempt->connection->detect_stall(transfer_, priority_, attempt->start_time);
    const Duration age = Clock::now() - attempt->start_time;
    const bool is_straggler =
        has_straggler && age >= std::max(kMinStragglerLatency, kStragglerFactor * *peer_latency);
    const Duration max_age =
        priority_ == pb::PRIORITY_FOREGROUND ? kSlowReadAge : kOverdueRequestAge;
    if (stall == Stall::kNone && !is_straggler && age < max_age) continue;
    if (stall == Stall::kSilent) {
      attempt->connection->mark_unresponsive();
    } else if (!hedge_permit && expects_reply(*attempt)) {
      // In an overload of all depots, the hedge would only join the same queues.
      if (priority_ == pb::PRIORITY_FOREGROUND && !geometry_.is_mirror() &&
          (pending_count > geometry_.parity_count ||
           age < kQueueFactor * peer_latency.value_or(0s))) {
        continue;
      }
      // Decoding reads the whole span from the other fragments, and a mirror from one.
      const uint64_t size = (end_ - begin_) * geometry_.data_count;
      hedge_permit = try_acquire_permit(depots_->get_hedge_limiter(), size);
      if (!hedge_permit) continue;
    }
    attempt->is_late = true;
    static auto& hedge_counter =
        get_counter("exnode_client_hedged_reads_total", "Fragment reads that were overdue.");
    hedge_counter.Increment();
  }
}

bool FragmentRead::has_corrupt_block() const {
  return std::ranges::any_of(attempts_, [](const auto& attempt) {
    return attempt->has_failed() && attempt->result->error().code == ErrorCode::kCorrupt;
  });
}

std::optional<Error> FragmentRead::find_final_error(Duration elapsed,
                                                    const TransferOptions& options) const {
  std::vector<uint32_t> lost_indexes;
  const Error* stale_error = nullptr;
  const Error* last_error = nullptr;
  for (const auto& attempt : attempts_) {
    if (!attempt->has_failed()) continue;
    last_error = &attempt->result->error();
    // Repair and migration must go on to the intact blocks, and not wait for a lost depot.
    const bool is_abandoned = priority_ != pb::PRIORITY_FOREGROUND && has_corrupt_block() &&
                              depots_->is_lost(segment_->fragments(attempt->range.index).depot());
    if (is_transient(*last_error) && !is_abandoned) continue;
    if (is_stale_layout(*last_error)) stale_error = last_error;
    if (std::ranges::count(lost_indexes, attempt->range.index) == 0) {
      lost_indexes.push_back(attempt->range.index);
    }
  }
  const auto describe_error = [&](ErrorCode code, const Error* cause) {
    return Error{code, fmt::format("cannot read segment {}: fewer than {} of its {} fragments are "
                                   "readable at offset {}: {}",
                                   segment_->id(), geometry_.data_count, segment_->fragments_size(),
                                   begin_, cause != nullptr ? cause->message : "no reply")};
  };
  if (lost_indexes.size() > geometry_.parity_count &&
      (geometry_.is_mirror() ||
       std::ranges::any_of(lost_indexes, [&](uint32_t index) { return is_requested(index); }))) {
    return stale_error != nullptr ? describe_error(stale_error->code, stale_error)
                                  : describe_error(ErrorCode::kCorrupt, last_error);
  }
  if (stale_error != nullptr &&
      (options.is_layout_cached || elapsed > options.retry_timeout / kStaleLayoutTimeoutDivisor)) {
    return describe_error(ErrorCode::kConflict, stale_error);
  }
  // `elapsed` is 0 while a depot may still answer. Otherwise a cached layout is fetched again at
  // once, as the bytes may have left the unreachable depots.
  if (elapsed > (options.is_layout_cached ? 0s : options.retry_timeout))
    return describe_error(ErrorCode::kUnavailable, last_error);
  return std::nullopt;
}

Result<BufferList> FragmentRead::wait_for_buffers(const TransferOptions& options) {
  const TimePoint start_time = Clock::now();
  TimePoint progress_time = start_time;
  std::shared_ptr<void> hedge_permit;
  for (receive_replies(0s);; receive_replies(get_stall_check_interval(priority_))) {
    if (has_direct_attempts(false) || find_decoding_sources(false).size() >= geometry_.data_count) {
      if (priority_ == pb::PRIORITY_FOREGROUND) {
        depots_->record_latency(RequestKind::kRead, *segment_, (end_ - begin_) * ranges_.size(),
                                send_duration_ + Clock::now() - start_time);
      }
      depots_->get_hedge_limiter().record_read((end_ - begin_) * ranges_.size());
      return assemble_buffers();
    }
    if (options.stop_token.stop_requested()) {
      return make_error(ErrorCode::kCancelled, "read cancelled");
    }
    mark_late_attempts(hedge_permit);
    if (has_direct_attempts(true) || start_decoding_attempts()) continue;
    if (holds_copies(*segment_)) {  // The caller reads the protected layout instead.
      if (attempts_.back()->has_failed()) return std::unexpected(attempts_.back()->result->error());
      return make_error(ErrorCode::kUnavailable, "the read of cached segment {} is overdue",
                        segment_->id());
    }

    const TimePoint now = Clock::now();
    if (std::ranges::any_of(attempts_, [&](const auto& entry) { return expects_reply(*entry); })) {
      progress_time = now;
    }
    std::optional<Error> error = find_final_error(now - progress_time, options);
    // Only the corrupt block needs to wait for depots that have failed.
    const bool is_divisible = begin_ / kChecksumBlockSize + 1 < get_block_count(end_);
    if ((error || progress_time != now) && is_divisible && has_corrupt_block())
      return read_halves(options);
    if (error) return std::unexpected(std::move(*error));
    std::erase_if(attempts_, [&](const auto& attempt) {
      return attempt->has_failed() && is_transient(attempt->result->error()) &&
             now - attempt->end_time > kRetryInterval;
    });
  }
}

BufferList FragmentRead::assemble_buffers() const {
  if (geometry_.is_mirror()) {
    const FragmentRange range = get_decoding_range(find_decoding_sources(false).front());
    return {find_attempt(range, false)->get_bytes(range)};
  }
  BufferList buffers;
  std::vector<uint32_t> targets;
  std::vector<char*> target_pointers;
  for (const FragmentRange& range : ranges_) {
    if (const Attempt* attempt = find_attempt(range, false)) {
      buffers.push_back(attempt->get_bytes(range));
      continue;
    }
    const Buffer target = Buffer::allocate(end_ - begin_);
    buffers.push_back(target.get_slice(range.begin - begin_, range.end - range.begin));
    targets.push_back(range.index);
    target_pointers.push_back(target.data());
  }
  if (targets.empty()) return buffers;

  std::vector<uint32_t> sources = find_decoding_sources(false);
  sources.resize(geometry_.data_count);
  BufferList source_buffers;
  std::vector<char*> source_pointers;
  for (const uint32_t index : sources) {
    const FragmentRange range = get_decoding_range(index);
    const Buffer bytes =
        range.begin == range.end ? Buffer() : find_attempt(range, false)->get_bytes(range);
    source_pointers.push_back(
        source_buffers.emplace_back(pad_with_zeros(bytes, end_ - begin_)).data());
  }
  ErasureCoder(geometry_.data_count, geometry_.parity_count, sources, targets)
      .compute_targets(source_pointers, target_pointers, end_ - begin_);
  static auto& decoded_counter =
      get_counter("exnode_client_reconstructed_bytes_total", "Bytes decoded from other fragments.");
  decoded_counter.Increment(static_cast<double>(targets.size() * (end_ - begin_)));
  return buffers;
}

// Corrupt blocks in more than parity_count fragments are recoverable if their offsets differ.
Result<BufferList> FragmentRead::read_halves(const TransferOptions& options) const {
  const uint64_t middle =
      (begin_ / kChecksumBlockSize + get_block_count(end_)) / 2 * kChecksumBlockSize;
  std::vector<BufferList> pieces(ranges_.size());
  for (const auto& [begin, end] : {std::pair(begin_, middle), std::pair(middle, end_)}) {
    std::vector<FragmentRange> half_ranges;
    std::vector<size_t> positions;
    for (size_t position = 0; position < ranges_.size(); ++position) {
      const FragmentRange& range = ranges_[position];
      if (range.end <= begin || range.begin >= end) continue;
      half_ranges.push_back({range.index, std::max(range.begin, begin), std::min(range.end, end)});
      positions.push_back(position);
    }
    const BufferList buffers =
        TRY(FragmentRead(*depots_, segment_, half_ranges, priority_, transfer_)
                .wait_for_buffers(options));
    for (size_t index = 0; index < buffers.size(); ++index) {
      pieces[positions[index]].push_back(buffers[index]);
    }
  }
  BufferList buffers;
  for (const BufferList& piece : pieces) buffers.push_back(join_buffers(piece));
  return buffers;
}

}  // namespace exnode::client
