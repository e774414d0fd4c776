// A watch is one lease under which a session gets a revocation for every change to any number of
// inodes. Unlike a lease on an inode, it outlasts those revocations and permits no caching.
#pragma once

#include <optional>
#include <vector>

#include "client/meta/cache_leases.h"
#include "common/error.h"
#include "proto/inode_watch.pb.h"

namespace exnode::client {

/// A superset of a set of inodes, in bounded memory.
class InodeRanges {
 public:
  static constexpr size_t kMaxRangeCount = 2048;

  InodeRanges() = default;
  /// Covers `inodes`, and the shortest gaps between them as far as kMaxRangeCount requires.
  explicit InodeRanges(std::vector<InodeId> inodes);

  static Result<InodeRanges> decode(const pb::InodeWatch& watch);
  pb::InodeWatch encode() const;
  bool contains(InodeId inode) const;

 private:
  std::vector<InodeId> bounds_;  ///< As in pb::InodeWatch.
};

LeaseKey make_watch_key(const pb::InodeWatch& watch);
/// Returns nullopt unless `key` is from make_watch_key.
std::optional<pb::InodeWatch> parse_watch_key(const LeaseKey& key);

}  // namespace exnode::client
