#include "rpc/paced_stream.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace exnode::rpc {
namespace {

/// Requests and replies without a payload never wait.
constexpr size_t kMaxUnpacedSize = 2 * kKiB;
constexpr size_t kUncontendedPieceSize = kMiB;
constexpr Duration kMinQueueDelay = 1500us;
/// Exceeds the queue that a probe of the capacity builds.
constexpr Duration kMinLongDelay = 20ms;
/// Credits of many streams can arrive at once, so each gets only this share of a round trip's
/// bytes.
constexpr double kWindowShare = 0.25;
constexpr Duration kMaxRoundTripTime = 200ms;
/// The base delay rises by one part in this many of the elapsed time, for clock drift.
constexpr int kDriftDivisor = 2000;

uint32_t get_timestamp(TimePoint time) {
  return static_cast<uint32_t>(time.time_since_epoch() / 1us);
}

Duration get_signed_duration(uint32_t microseconds) {
  return static_cast<int32_t>(microseconds) * 1us;
}

}  // namespace

size_t PacedStream::take_sendable_size(size_t pending_size, TimePoint now) {
  if (send_reservation_.size == 0) {
    if (pending_size <= kMaxUnpacedSize) return pending_size;
    size_t size = std::min(pending_size, kUncontendedPieceSize);
    if (needs_credit_ && !is_reading_paused_) {
      size = std::min(size, send_limit_ - std::min(send_limit_, sent_size_));
    }
    if (size == 0 || !link_.is_contended(now)) return size;
    size = std::min(size, link_.outgoing.get_piece_size() - sizeof(PieceHeader));
    send_reservation_ = {link_.outgoing.reserve_transfer(size, now), size};
  }
  const size_t size = send_reservation_.take_if_due(now);
  if (size != 0) link_.outgoing.record_background(size, now);
  return size;
}

size_t PacedStream::take_grant(TimePoint now) {
  granted_size_ = std::max(granted_size_, received_size_);
  const size_t piece_size = link_.incoming.get_piece_size() - sizeof(PieceHeader);
  const double window =
      piece_size + kWindowShare * link_.incoming.get_rate() * get_seconds(round_trip_time_);
  if (grant_reservation_.size == 0 && link_.is_contended(now) &&
      static_cast<double>(granted_size_ - received_size_) <= window) {
    grant_reservation_ = {link_.incoming.reserve_transfer(piece_size, now), piece_size};
  }
  return grant_reservation_.take_if_due(now);
}

std::optional<PieceHeader> PacedStream::start_piece(size_t pending_size, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const size_t size = take_sendable_size(pending_size, now);
  const size_t grant = take_grant(now);
  const bool is_contended = link_.is_contended(now);
  const bool has_changed = std::exchange(requires_credit_, is_contended) != is_contended;
  if (size == 0 && grant == 0 && delayed_size_ == 0 && !has_changed) return std::nullopt;
  sent_size_ += size;
  granted_size_ += grant;
  if (size > kMaxUnpacedSize) {
    progress_time_ = now;
    link_.adapt_to_probes(size, now);
  }
  const auto delayed_kibibytes = static_cast<uint16_t>(std::exchange(delayed_size_, 0) / kKiB);
  uint16_t flags = std::exchange(has_prompt_piece_, false) ? PieceHeader::kSawPromptPiece : 0;
  if (is_contended) flags |= PieceHeader::kRequiresCredit;
  if (link_.has_foreground(now)) flags |= PieceHeader::kHasForeground;
  if (link_.has_shared_queue(now)) flags |= PieceHeader::kHasSharedQueue;
  return PieceHeader{static_cast<uint32_t>(size), flags,
                     delayed_kibibytes,           granted_size_,
                     get_timestamp(now),          base_delay_.value_or(0)};
}

TimePoint PacedStream::get_wake_time() const {
  const std::lock_guard lock(mutex_);
  return std::min(send_reservation_.time, grant_reservation_.time);
}

TimePoint PacedStream::get_progress_time() const {
  const std::lock_guard lock(mutex_);
  return progress_time_;
}

size_t PacedStream::get_expected_size() const {
  const std::lock_guard lock(mutex_);
  return expected_size_;
}

void PacedStream::set_reading_paused(bool is_paused) {
  const std::lock_guard lock(mutex_);
  is_reading_paused_ = is_paused;
}

std::span<char> PacedStream::receive_bytes(size_t direct_size, std::span<char> input,
                                           TimePoint now) {
  const std::lock_guard lock(mutex_);
  expected_size_ -= direct_size;
  size_t output_size = 0;
  for (std::span<const char> rest = input; !rest.empty();) {
    const size_t size = std::min(
        rest.size(), expected_size_ != 0 ? expected_size_ : header_bytes_.size() - header_offset_);
    if (expected_size_ != 0) {
      std::memmove(&input[output_size], rest.data(), size);
      output_size += size;
      expected_size_ -= size;
    } else {
      std::memcpy(&header_bytes_[header_offset_], rest.data(), size);
      header_offset_ = (header_offset_ + size) % header_bytes_.size();
      if (header_offset_ == 0) handle_header(std::bit_cast<PieceHeader>(header_bytes_), now);
    }
    rest = rest.subspan(size);
  }
  return input.first(output_size);
}

void PacedStream::handle_header(const PieceHeader& header, TimePoint now) {
  expected_size_ = header.size;
  received_size_ += header.size;
  send_limit_ = header.credit_limit;
  needs_credit_ = (header.flags & PieceHeader::kRequiresCredit) != 0;
  if ((header.flags & PieceHeader::kHasForeground) != 0) {
    link_.peer_foreground_end_time = now + Link::kContentionTimeout;
  }
  if ((header.flags & PieceHeader::kHasSharedQueue) != 0) {
    link_.peer_shared_queue_end_time = now + Link::kPeerQueueTimeout;
  }

  const uint32_t delay = get_timestamp(now) - header.send_time;
  const auto drift = (now - base_time_) / kDriftDivisor / 1us;
  base_time_ += drift * kDriftDivisor * 1us;
  base_delay_ = base_delay_ ? *base_delay_ + static_cast<uint32_t>(drift) : delay;
  const Duration queue_delay = get_signed_duration(delay - *base_delay_);
  if (queue_delay < 0s) base_delay_ = delay;
  // Headers do not report how long the outgoing pieces were delayed, so it counts for those too.
  if (queue_delay > kMinLongDelay) {
    link_.incoming.record_long_delay(now);
    link_.outgoing.record_long_delay(now);
  }

  const bool is_contended = link_.is_contended(now);
  if ((header.flags & PieceHeader::kSawPromptPiece) != 0) link_.outgoing.record_prompt_piece(now);
  // A queue that probes do not meet is harmless, and may be that of an idle-class thread.
  const bool is_queue_suspected = link_.is_queue_suspected(now);
  if (is_contended && is_queue_suspected && header.delayed_kibibytes != 0) {
    link_.outgoing.record_delayed_piece(header.delayed_kibibytes * kKiB, peer_, now);
  }
  if (header.base_delay != 0) {  // The clock offsets of the two directions cancel.
    round_trip_time_ =
        std::clamp(get_signed_duration(*base_delay_ + header.base_delay), {}, kMaxRoundTripTime);
  }
  if (header.size <= kMaxUnpacedSize) return;
  progress_time_ = now;
  link_.adapt_to_probes(header.size, now);
  if (!is_contended) return;
  link_.incoming.record_background(header.size, now);
  // On a longer path, jobs notice a queue less, and delays vary more without one.
  if (queue_delay > std::max(kMinQueueDelay, round_trip_time_)) {
    delayed_size_ += header.size;
    if (is_queue_suspected) link_.incoming.record_delayed_piece(header.size, peer_, now);
  } else {
    has_prompt_piece_ = true;
    delayed_size_ = 0;
    link_.incoming.record_prompt_piece(now);
  }
}

}  // namespace exnode::rpc
