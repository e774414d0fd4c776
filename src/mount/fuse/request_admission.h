#pragma once

#include <linux/fuse.h>
#include <sys/types.h>

#include <algorithm>
#include <array>
#include <atomic>

namespace exnode::mount {

/// Lets one user's requests block at most 3/4 of the threads that the other users leave (I12).
/// Takes no lock, since every request passes it; users whose IDs collide share a count.
class RequestAdmission {
 public:
  /// `own_user` runs the mount, whose own requests must not fail.
  RequestAdmission(size_t thread_count, uid_t own_user)
      : free_count_(static_cast<int>(thread_count)), own_user_(own_user) {}

  /// Returns false if the request must be refused. Either way, finish_request must follow.
  bool start_request(const fuse_in_header& header) {
    constexpr int kMaxUsedPerFreeThread = 3;
    // These release something, have no reply, or carry bytes and have a limit of their own.
    static constexpr auto kExemptOpcodes = std::to_array<uint32_t>(
        {FUSE_FORGET, FUSE_BATCH_FORGET, FUSE_INTERRUPT, FUSE_FLUSH, FUSE_RELEASE, FUSE_RELEASEDIR,
         FUSE_SETLK, FUSE_SETLKW, FUSE_WRITE, FUSE_FSYNC, FUSE_DESTROY});
    return ++get_user_count(header) <= kMaxUsedPerFreeThread * --free_count_ ||
           header.uid == own_user_ || std::ranges::count(kExemptOpcodes, header.opcode) > 0;
  }

  void finish_request(const fuse_in_header& header) {
    --get_user_count(header);
    ++free_count_;
  }

 private:
  std::atomic<int>& get_user_count(const fuse_in_header& header) {
    return user_counts_[header.uid % user_counts_.size()];
  }

  std::atomic<int> free_count_;
  const uid_t own_user_;
  std::array<std::atomic<int>, 4093> user_counts_{};
};

}  // namespace exnode::mount
