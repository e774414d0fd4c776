#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/file.h"
#include "exnode/cluster_view.h"
#include "proto/layout.pb.h"
#include "proto/metadata_health.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::pb {
class ControlRequest;
}

namespace exnode::mount {

/// Reaches the cluster through a mount, with no credentials, as the user that the kernel reports.
/// Blocking; not thread-safe.
class ControlClient {
 public:
  static constexpr Duration kDefaultTimeout = 60s;

  /// Connects to the mount that holds `path`. Fails with kNotFound if it is not an exnode
  /// mount.
  static Result<ControlClient> connect(const std::filesystem::path& path = ".");
  /// Makes every later connect() first call `observer` with its path.
  static void set_connect_observer(std::function<void(const std::filesystem::path&)> observer);

  /// Returns the first exnode mount point on the way to `path`. Needs no shard.
  static Result<std::filesystem::path> find_first_mount_point(const std::filesystem::path& path);
  /// Returns the mount point above the canonical `path`, which need not exist, if it is exnode's.
  static Result<std::filesystem::path> find_enclosing_mount_point(
      const std::filesystem::path& path);
  /// Returns the state of the shards, as the mount that holds `path` sees it. Needs no shard, and
  /// takes at most about 2.5 s.
  static Result<pb::MetadataHealth> probe_metadata(const std::filesystem::path& path);

  /// Calls an operation of kUserOperations in user_operations.h.
  template <typename Request, typename Reply>
  Result<Reply> call(const op::Operation<Request, Reply>& operation, ShardId shard,
                     const Request& request, Duration timeout = kDefaultTimeout) {
    return parse_reply<Reply>(call_raw(operation, shard, request.SerializeAsString(), timeout));
  }
  Result<std::string> call_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                               Duration timeout);
  /// As call(), for each of `shards` concurrently. The replies are in the order of `shards`.
  template <typename Request, typename Reply>
  std::vector<Result<Reply>> call_shards(const op::Operation<Request, Reply>& operation,
                                         const std::vector<ShardId>& shards, const Request& request,
                                         Duration timeout) {
    std::vector<Result<Reply>> replies(shards.size());
    run_concurrently(shards.size(), [&](ControlClient& client, size_t index) {
      replies[index] = client.call(operation, shards[index], request, timeout);
    });
    return replies;
  }

  /// Sends a request that the mount runs itself; see proto/control.proto for its `Reply`.
  template <typename Reply>
  Result<Reply> send(const pb::ControlRequest& request) {
    return parse_reply<Reply>(send_request(request));
  }

  /// Returns the current cluster map, or the mount's cached one while shard 0 is unavailable.
  Result<std::shared_ptr<const ClusterView>> fetch_cluster();
  /// Fails with kPermissionDenied unless the caller is root.
  Result<pb::FsckReport> run_fsck();

  /// Returns the inode that `path` names, following symbolic links. Fails with kNotFound if
  /// it is not on this mount.
  Result<InodeId> resolve_inode(const std::filesystem::path& path) const;
  /// As resolve_inode, but fails if `path` is on a read-only mount.
  Result<InodeId> resolve_writable_inode(const std::filesystem::path& path) const;
  const std::filesystem::path& get_mount_point() const { return mount_point_; }

 private:
  ControlClient(FileDescriptor directory, std::filesystem::path mount_point, dev_t device)
      : directory_(std::move(directory)), mount_point_(std::move(mount_point)), device_(device) {}

  template <typename Reply>
  static Result<Reply> parse_reply(Result<std::string> body) {
    if (!body) return std::unexpected(std::move(body.error()));
    Reply reply;
    if (reply.ParseFromString(*body)) return reply;
    return make_error(ErrorCode::kCorrupt, "cannot parse a {}", reply.GetTypeName());
  }

  /// Runs `task` for each index below `count`, on threads that each have a client of their own.
  void run_concurrently(size_t count, const std::function<void(ControlClient&, size_t)>& task);
  Result<std::string> send_request(const pb::ControlRequest& request);

  FileDescriptor directory_;
  std::filesystem::path mount_point_;
  dev_t device_;
};

}  // namespace exnode::mount
