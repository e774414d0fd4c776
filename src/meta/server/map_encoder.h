#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "common/buffer.h"
#include "exnode/cluster_view.h"
#include "proto/cache_lease.pb.h"

namespace exnode::meta {

/// Answers meta_protocol::kGetMap. Every client fetches each map, so one that has a recent map gets
/// only the depots that have changed since. Thread-safe.
class MapEncoder {
 public:
  static constexpr size_t kMaxBaseCount = 16;

  struct EncodedMap {
    pb::GetMapReply reply;
    Buffer payload;
  };

  /// Encodes the newest map that any call has passed.
  EncodedMap encode_map(std::shared_ptr<const ClusterView> view, const pb::GetMapRequest& request,
                        bool includes_keys);

 private:
  struct Base {
    uint64_t depot_digest = 0;
    std::shared_ptr<const ClusterView> view;
  };

  std::mutex mutex_;
  std::deque<Base> bases_;  ///< The newest first.
  /// Of the newest map: by the digest of the base, or 0, and by `includes_keys`.
  std::map<std::pair<uint64_t, bool>, EncodedMap> encodings_;
};

}  // namespace exnode::meta
