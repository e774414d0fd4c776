#pragma once

#include "client/data/depot_pool.h"
#include "client/data/position_sync.h"
#include "client/file/fair_share.h"
#include "client/file/file_io.h"
#include "client/file/layout_cache.h"
#include "client/file/segment_cache.h"
#include "client/file/segment_uploader.h"
#include "client/file/unreported_losses.h"
#include "client/file/write_back.h"
#include "client/file/write_back_scheduler.h"
#include "exnode/cached_copies.h"

namespace exnode::client {

/// What all files of a mount share.
struct FileContext {
  static constexpr size_t kLayoutCacheBytes = 64 * kMiB;

  FileContext(MetaClient& meta_client, InodeSource& inode_source, const MountConfig& config,
              rpc::Runtime& runtime, const rpc::Credentials& credentials)
      : meta(meta_client),
        inodes(inode_source),
        outage_timeout(config.write_timeout),
        depots(meta, runtime, credentials, config.encrypt_remote_data),
        positions(meta, depots, runtime),
        uploader(meta, depots, runtime),
        segments(config.read_cache_bytes),
        write_back{UploadTimeouts(config.write_timeout), [this] { return meta.get_cluster(); }},
        dirty_memory(config.dirty_limit_bytes),
        waiting_threads(config.write_waiter_limit) {
    scheduler.post_task({}, [] {});  // Starts a worker while the process can still start threads.
    if (config.mount_point.empty()) return;
    unreported_losses.attach_log(config.mount_point, meta.get_cluster()->get_map().cluster_id());
  }

  /// Calls an operation whose reply has an inode record, and offers that record to `inodes`.
  template <typename Request, typename Reply>
  Result<Reply> call_shard(const op::Operation<Request, Reply>& operation, const Request& request,
                           SessionId session, const std::stop_token& stop_token) {
    std::unique_ptr<LeaseReceipt> receipt;
    Result<Reply> reply =
        meta.call(operation, get_shard(request.inode()), request,
                  {.stop_token = stop_token, .required_session = session, .receipt = &receipt});
    if (reply) inodes.update_inode(reply->inode(), *receipt);
    return reply;
  }

  MetaClient& meta;
  InodeSource& inodes;
  /// How long a read or write waits for enough depots.
  const Duration outage_timeout;
  DepotPool depots;
  PositionSync positions;
  SegmentUploader uploader;
  LayoutCache layouts{kLayoutCacheBytes, [this](PolicyId policy) {
                        return !is_on_cache_tier(policy, *meta.get_cluster());
                      }};
  SegmentCache segments;
  WriteBack::Environment write_back;
  UnreportedLosses unreported_losses;
  FairShare dirty_memory;
  static_assert(MountConfig::kMaxWriteWaiterLimit == kMaxWriteWaiterCount);
  FairShare waiting_threads;
  // See FileIo::finish_write_back.
  std::atomic<bool> accepts_writes = true;
  std::atomic<bool> allows_commits = true;
  std::function<bool()> is_disconnected = [] { return false; };  ///< See create_file_io.
  WriteBackScheduler scheduler;
};

}  // namespace exnode::client
