#pragma once

#include <fuse_lowlevel.h>

#include <future>
#include <stop_token>

#include "client/namespace/access_times.h"
#include "client/namespace/lock_client.h"
#include "client/namespace/open_inodes.h"
#include "client/namespace/trash_periods.h"
#include "client/snapshot/snapshot_views.h"
#include "common/task_pool.h"
#include "mount/cache/cache_invalidator.h"
#include "mount/cache/directory_moves.h"
#include "mount/cache/directory_pages.h"
#include "mount/cache/inode_count_cache.h"
#include "mount/cache/mapped_write_filter.h"
#include "mount/cache/recent_lookups.h"
#include "mount/cache/removed_inodes.h"
#include "mount/cache/truncation_filter.h"
#include "mount/fuse/kernel_features.h"
#include "mount/fuse/superblock_pin.h"
#include "mount/handlers/append_buffer.h"
#include "mount/handlers/deferred_write_limit.h"
#include "mount/handlers/removal_tracker.h"
#include "mount/handles.h"
#include "mount/permissions/former_modes.h"
#include "rpc/credentials.h"

namespace exnode::mount {

/// The components that request handlers use, in dependency order.
struct MountState {
  MountState(const MountConfig& config, rpc::Runtime& runtime, const rpc::Credentials& credentials,
             client::MetaClient& meta, fuse_session* session);

  const MountConfig& config;
  rpc::Runtime& runtime;
  const rpc::Credentials& credentials;
  client::MetaClient& meta;
  /// Cancels the requests in progress when the mount stops.
  std::stop_source shutdown;
  std::promise<KernelFeatures> kernel_features;  ///< Set by the INIT request.
  std::atomic<dev_t> device = 0;                 ///< The `st_dev` of its files, once it is mounted.
  /// Otherwise syncfs returns without a request, so each write is saved before it returns.
  bool receives_syncfs = false;
  bool is_snapshot = false;
  DeferredWriteLimit deferred_writes{
      config.dirty_limit_bytes};  ///< Outlives the tasks of `timers`.
  rpc::Runtime timers{1, "timers"};
  client::NamespaceClient names;
  client::TrashPeriods trash_periods{meta, names};
  RemovalTracker removals;
  std::unique_ptr<client::FileIo> file_io;
  client::SnapshotViews snapshot_views{meta, config, runtime, credentials};
  client::OpenInodes open_inodes;
  client::AccessTimes access_times;
  client::LockClient locks;
  MappedWriteFilter mapped_writes;
  RemovedInodes removed_inodes;
  FormerModes former_modes;
  RecentLookups recent_lookups;
  InodeCountCache inode_count;
  TruncationFilter truncations;
  KernelTimeouts timeouts;
  DirectoryNodes directory_nodes;
  PageCache pages;
  KernelInodes kernel_inodes;
  SelfClient self_client;
  InodeSynchronizer synchronizer;
  DirectoryMoves directory_moves;
  PendingGrants pending_grants;
  LateReplies late_replies;
  CacheInvalidator invalidator;
  /// For the AbortWatchdog.
  SharedInodeList watched_files;
  DirectoryPages directory_pages;
  SuperblockPin superblock_pin;
  HandleTable handles;
  AppendBuffer append_buffer{*this, config.dirty_limit_bytes};
  /// Runs the requests that serve_deferrable repeats. It has more threads than can be waiting.
  TaskPool deferred_requests{client::kMaxWriteWaiterCount + 64, "deferred"};
  /// Lets the periodic check of the open files lower the sizes that the AbortWatchdog has raised.
  rpc::Timer hidden_size_timer;
};

}  // namespace exnode::mount
