#pragma once

#include <atomic>

#include "client/file/upload_timeouts.h"
#include "client/meta/meta_client.h"

namespace exnode::client {

/// While uploads find the cache tier full, asks the shards whether cached copies take some of it.
/// The shards then drop those, and the uploads must wait for that space.
class CopySpaceProbe {
 public:
  /// To be called periodically, by one thread at a time. Does not block.
  void update_timeouts(MetaClient& meta, UploadTimeouts& timeouts);

 private:
  struct Replies {
    std::atomic<uint32_t> pending_count = 0;
    std::atomic<bool> has_copies = false;
  };

  const std::shared_ptr<Replies> replies_ = std::make_shared<Replies>();
  TimePoint next_probe_time_;
};

}  // namespace exnode::client
