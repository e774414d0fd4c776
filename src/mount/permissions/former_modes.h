#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>

#include "common/clock.h"
#include "common/ids.h"
#include "proto/namespace.pb.h"

namespace exnode::mount {

/// The kernel's permission check reads an inode's mode, and then asks for its ACL. If there is none
/// by then, the mode decides alone, although an ACL may have overridden it. This class remembers
/// the modes that the kernel has received while their inodes could have an ACL. Thread-safe.
class FormerModes {
 public:
  /// Must precede each reply with the attributes of `record`.
  void record_reply(const pb::Inode& record);
  void forget_inode(InodeId inode);

  /// Returns whether a check in progress may hold such a mode that differs from that of
  /// `record` for the group or others.
  bool has_other_mode(const pb::Inode& record);
  /// Returns whether the kernel has received any such mode of `inode`, however long ago.
  bool may_have_had_acl(InodeId inode);

 private:
  struct State {
    uint32_t last_bits = 0;    ///< Of the last reply, or 0 if no ACL can have overridden them.
    uint32_t former_bits = 0;  ///< Of the earlier replies, until `expiry_time`.
    TimePoint expiry_time;

    uint32_t get_bits() const { return last_bits | (Clock::now() < expiry_time ? former_bits : 0); }
  };
  struct alignas(64) Stripe {
    std::mutex mutex;
    absl::flat_hash_map<InodeId, State> states;
  };

  Stripe& get_stripe(InodeId inode) { return stripes_[inode % stripes_.size()]; }

  std::array<Stripe, 61> stripes_;
};

}  // namespace exnode::mount
