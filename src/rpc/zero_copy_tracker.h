#pragma once

#include <deque>
#include <mutex>

#include "common/buffer.h"

namespace exnode::rpc {

/// Keeps the payloads of one connection's zero-copy frames allocated until the peer has received
/// them. Until then the kernel refers to their pages, and would send whatever replaced their bytes.
/// Thread-safe.
class ZeroCopyTracker {
 public:
  /// Below this size, a copy costs less than the further system calls.
  static constexpr size_t kMinPayloadSize = 128 * kKiB;
  static constexpr size_t kMaxConnectionBytes = 64 * kMiB;
  static constexpr size_t kMaxProcessBytes = 512 * kMiB;

  ~ZeroCopyTracker() { abandon_payloads(); }

  /// Call in the order of sending. Returns false if `payload` must be copied instead, so a peer
  /// that withholds acknowledgments never blocks the connection. Replaces each buffer that
  /// shares its pages with other objects by a copy.
  bool add_payload(BufferList& payload);
  /// `received_count` is the peer's count of zero-copy frames, modulo 2^16.
  void acknowledge_payloads(uint16_t received_count);
  /// Drops the payloads that will never be acknowledged, and prevents the reuse of their pages.
  void abandon_payloads();

 private:
  void remove_first_payload();

  std::mutex mutex_;
  std::deque<BufferList> payloads_;
  size_t total_size_ = 0;
  uint16_t removed_count_ = 0;
};

}  // namespace exnode::rpc
