#pragma once

#include <vector>

#include "client/meta/held_leases.h"

namespace exnode::client {

inline constexpr size_t kMaxFollowedCount = 8;

/// The inodes of one shard that this client has recently leased one at a time, as a mount does
/// after each revocation of an open file. The leader sends their new records along with the
/// revocations, so that a change does not cause a request from every mount. Not thread-safe.
class FollowedInodes {
 public:
  /// A reply to get_inodes, and the mark of the request for which it stands.
  struct Refresh {
    pb::MetaReply reply;
    HeldLeases::RequestMark mark;
  };

  explicit FollowedInodes(const HeldLeases& leases) : leases_(leases) {}

  /// For a request of `mark` that the leader of its term has answered, which shows that it
  /// accepts the client's position.
  void follow_inode(InodeId inode, const HeldLeases::RequestMark& mark);
  void fill_heartbeat(pb::SessionHeartbeat& heartbeat, TimePoint now) const;
  /// Must directly follow HeldLeases::record_revocations. `send_time` is that of the heartbeat.
  void record_refreshes(const pb::SessionUpdate& update, TimePoint send_time);
  /// Returns the refresh of `inode` once, and only while its lease is valid.
  std::optional<Refresh> take_refresh(InodeId inode, TimePoint now);

 private:
  struct Entry {
    InodeId inode = 0;
    HeldLeases::RequestMark first_mark;  ///< Its epoch is that of all the refreshes.
    TimePoint use_time;
    std::optional<Refresh> refresh;  ///< While it is unused, the inode is not followed.
  };

  const HeldLeases& leases_;
  std::vector<Entry> entries_;
};

}  // namespace exnode::client
