#pragma once

#include <list>
#include <mutex>

#include "client/file/file_table.h"
#include "client/namespace/namespace_client.h"
#include "client/snapshot/snapshot_meta_client.h"

namespace exnode::client {

/// The clients of the snapshots that a mount of the live file system has read last. Thread-safe.
class SnapshotViews {
 public:
  class View {
   public:
    View(const SnapshotViews& owner, uint64_t id);

    /// Starts its threads and connections at the first call.
    FileIo& get_file_io();

    const uint64_t snapshot;
    const std::unique_ptr<MetaClient> meta;
    NamespaceClient names{*meta};

   private:
    const SnapshotViews& owner_;
    std::once_flag file_io_flag_;
    std::unique_ptr<FileIo> file_io_;
  };

  /// All arguments must outlive this object, which must outlive its views.
  SnapshotViews(MetaClient& live, MountConfig config, rpc::Runtime& runtime,
                const rpc::Credentials& credentials);

  std::shared_ptr<View> get_view(uint64_t snapshot);

 private:
  MetaClient& live_;
  MountConfig config_;
  rpc::Runtime& runtime_;
  const rpc::Credentials& credentials_;
  std::mutex mutex_;
  std::list<std::shared_ptr<View>> views_;  ///< The most recently used first.
};

}  // namespace exnode::client
