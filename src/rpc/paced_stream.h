#pragma once

#include <array>
#include <mutex>
#include <optional>
#include <span>
#include <utility>

#include "rpc/link.h"

namespace exnode::rpc {

/// Precedes each piece of a paced connection's frames.
struct PieceHeader {
  enum Flag : uint8_t {
    kRequiresCredit = 1,  ///< The peer must observe `credit_limit`.
    kHasForeground = 2,   ///< Jobs use the sender's host.
    kSawPromptPiece = 4,  ///< Since the last header, a piece of the peer met no queue.
    kHasSharedQueue = 8,  ///< See Link::has_shared_queue.
  };

  uint32_t size = 0;
  uint16_t flags = 0;
  uint16_t delayed_kibibytes = 0;  ///< Of the pieces after that one, which all met a queue.
  uint64_t credit_limit = 0;       ///< The total size of the pieces that the peer may send.
  // In microseconds modulo 2^32, as only differences of these matter.
  uint32_t send_time = 0;
  uint32_t base_delay = 0;  ///< The least recent delay of the peer's pieces, plus the clock offset.
};
static_assert(sizeof(PieceHeader) == 24);

/// One end of a background connection. Under contention, a piece needs a credit from the
/// receiver's link and a turn on the sender's (docs/internals/pacing.md). Does no I/O; thread-safe.
class PacedStream {
 public:
  /// `peer` distinguishes the hosts at the other end of `link`'s streams.
  PacedStream(Link& link, uint64_t peer) : link_(link), peer_(peer) {}

  /// Returns the header to send now, followed by its `size` of the `pending_size` bytes. Without
  /// one, call again after a header was received, and at get_wake_time().
  std::optional<PieceHeader> start_piece(size_t pending_size, TimePoint now);
  /// Returns TimePoint::max() if nothing waits for a time.
  TimePoint get_wake_time() const;
  /// Returns when a piece of a large frame was last sent or received.
  TimePoint get_progress_time() const;

  const Link& get_link() const { return link_; }

  /// Returns how many bytes will arrive before the next header.
  size_t get_expected_size() const;
  /// Consumes `direct_size` of the expected bytes and then `input`, from which it removes the
  /// headers in place. Returns what is left of `input`.
  std::span<char> receive_bytes(size_t direct_size, std::span<char> input, TimePoint now);
  /// An end that does not read sees no credits, and so sends without them.
  void set_reading_paused(bool is_paused);

 private:
  /// What each end may send before its first credit.
  static constexpr uint64_t kInitialCredit = 32 * kKiB;

  struct Reservation {
    TimePoint time = TimePoint::max();
    size_t size = 0;

    /// Returns the size and clears the reservation if it is due, else returns 0.
    size_t take_if_due(TimePoint now) { return time <= now ? std::exchange(*this, {}).size : 0; }
  };

  size_t take_sendable_size(size_t pending_size, TimePoint now);
  size_t take_grant(TimePoint now);
  void handle_header(const PieceHeader& header, TimePoint now);

  Link& link_;
  const uint64_t peer_;
  mutable std::mutex mutex_;
  TimePoint progress_time_;

  uint64_t sent_size_ = 0;
  uint64_t send_limit_ = kInitialCredit;
  bool needs_credit_ = true;
  bool is_reading_paused_ = false;
  Reservation send_reservation_;

  uint64_t received_size_ = 0;
  uint64_t granted_size_ = kInitialCredit;
  bool requires_credit_ = true;  // As last announced.
  Reservation grant_reservation_;
  std::array<char, sizeof(PieceHeader)> header_bytes_{};
  size_t header_offset_ = 0;
  size_t expected_size_ = 0;

  std::optional<uint32_t> base_delay_;
  TimePoint base_time_;
  Duration round_trip_time_{};
  // Not yet reported to the peer.
  bool has_prompt_piece_ = false;
  size_t delayed_size_ = 0;
};

}  // namespace exnode::rpc
