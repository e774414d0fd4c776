#pragma once

#include <functional>
#include <optional>
#include <span>
#include <stop_token>

#include "client/file/file_io.h"
#include "client/meta/command_runner.h"
#include "client/namespace/directory_placement.h"
#include "client/namespace/metadata_cache.h"
#include "client/namespace/pending_entries.h"

namespace exnode::client {

/// As on Linux file systems, whose clock ticks every 1 to 10 ms.
inline constexpr Duration kChangeTimeGranularity = 10ms;

/// Returns whether `change` would only advance the ctime of `record`, by less than its granularity.
bool is_redundant(const pb::SetAttributesRequest& change, const pb::Inode& record, int64_t now_ns);
bool is_redundant(const pb::SetXattrRequest& change, const pb::Inode& record, int64_t now_ns);

/// Checks the caller's permission for a command, and stores in it the preconditions of that check.
/// Runs again whenever a shard finds that they no longer hold. An empty one permits everything.
template <typename Request>
using Authorizer = std::function<Status(Request&)>;

/// Completes a command before each attempt; see CommandSteps::read_dependencies. May be empty.
template <typename Request>
using DependencyReader = std::function<Status(Request&, const pb::ObservedState&)>;

/// Namespace operations through a coherent cache. Its owner must pass every revoked key to
/// `get_cache().erase`. Thread-safe and blocking. A deleted inode gives ESTALE.
class NamespaceClient final : public InodeSource {
 public:
  static constexpr size_t kMaxNameLength = 255;
  /// A grant fails when a change races with its call.
  static constexpr int kMaxLeaseAttempts = 3;

  explicit NamespaceClient(MetaClient& meta);

  Result<pb::Inode> get_inode(InodeId inode, std::stop_token stop_token) override;
  void update_inode(const pb::Inode& inode, const LeaseReceipt& receipt) override;
  void update_changed_inode(const pb::Inode& inode, const LeaseReceipt& receipt) override;
  /// Bypasses the cache, whose policy fields are only hints.
  Result<pb::Inode> fetch_inode(InodeId inode, std::stop_token stop_token);
  /// Fetches `inodes` into the cache with leases, even if they are contended. They must be on one
  /// shard. `done` runs on an I/O thread with the records.
  void lease_inodes(std::span<const InodeId> inodes, Duration timeout, std::stop_token stop_token,
                    std::move_only_function<void(const Result<pb::GetInodesReply>&)> done);
  /// Returns whether the shard will revoke the record of `inode` from this client if it changes
  /// within `duration`. A further request would then not make the lease valid any sooner.
  bool has_grant(InodeId inode, Duration duration);
  /// Like get_inode, but obtains a lease even if `inode` is contended.
  Result<pb::Inode> lease_inode(InodeId inode, std::stop_token stop_token);

  /// Returns nullopt if the name does not exist.
  Result<std::optional<pb::Inode>> look_up(const LeaseKey& entry, std::stop_token stop_token);
  /// Asks the shard which inode `entry` names, or 0. Takes no lease, and so does not wait for the
  /// entry's revocations. `done` runs on an I/O thread.
  void fetch_entry(const LeaseKey& entry,
                   std::move_only_function<void(const Result<InodeId>&)> done);
  /// With `include_records`, also caches the entries and their inodes, on whichever shard.
  Result<pb::ReadDirectoryReply> read_directory(const pb::ReadDirectoryRequest& request,
                                                std::stop_token stop_token);
  Result<MetadataCache::Xattrs> get_xattrs(InodeId inode, std::stop_token stop_token);

  /// Chooses `request.target_shard`.
  Result<pb::Inode> create(pb::CreateRequest request, const std::stop_token& stop_token,
                           const Authorizer<pb::CreateRequest>& authorizer = {});
  Result<pb::Inode> link(pb::LinkRequest request, const std::stop_token& stop_token,
                         const Authorizer<pb::LinkRequest>& authorizer = {});
  Result<pb::MutationReply> remove(pb::RemoveRequest request, const std::stop_token& stop_token,
                                   const Authorizer<pb::RemoveRequest>& authorizer = {},
                                   const DependencyReader<pb::RemoveRequest>& reader = {});
  Result<pb::MutationReply> rename(pb::RenameRequest request, const std::stop_token& stop_token,
                                   const Authorizer<pb::RenameRequest>& authorizer = {},
                                   const DependencyReader<pb::RenameRequest>& reader = {});
  Result<pb::Inode> set_attributes(pb::SetAttributesRequest request,
                                   const std::stop_token& stop_token,
                                   const Authorizer<pb::SetAttributesRequest>& authorizer = {});
  Status set_xattr(pb::SetXattrRequest request, const std::stop_token& stop_token,
                   const Authorizer<pb::SetXattrRequest>& authorizer = {});
  Status update_access_times(const pb::UpdateAccessTimesRequest& request,
                             std::stop_token stop_token);

  MetadataCache& get_cache() { return cache_; }

 private:
  using Receipt = std::unique_ptr<LeaseReceipt>;

  /// Runs a command and caches the records in its reply.
  template <typename Request>
  Result<pb::MutationReply> mutate(const op::Operation<Request, pb::MutationReply>& operation,
                                   InodeId subject, const Request& request, CallOptions options,
                                   Receipt& receipt);
  /// Runs a command that changes `entries`, on the shard of the first.
  template <typename Request>
  Result<pb::MutationReply> mutate_entries(
      const op::Operation<Request, pb::MutationReply>& operation,
      const std::vector<LeaseKey>& entries, Request& request, const Authorizer<Request>& authorizer,
      const std::stop_token& stop_token, Receipt& receipt,
      const DependencyReader<Request>& reader = {});
  /// Runs a command that changes `request.inode`, unless it is redundant. Returns the new record.
  template <typename Request>
  Result<pb::Inode> mutate_inode(const op::Operation<Request, pb::MutationReply>& operation,
                                 Request& request, const Authorizer<Request>& authorizer,
                                 const std::stop_token& stop_token);
  /// Adds `entry`, and the version of its file, to `scope`. Waits for no revocation of the entry.
  Status observe_entry(CommandScope& scope, const LeaseKey& entry, bool bypasses_cache,
                       const std::stop_token& stop_token);
  Result<pb::Inode> fetch_record(InodeId inode, CallOptions options);
  void fetch_remote_records(const pb::ReadDirectoryReply& page, std::stop_token stop_token);
  /// Does not wait for the replies.
  void refresh_inode_counts();
  Result<ShardId> choose_directory_shard(InodeId parent, std::stop_token stop_token);

  MetaClient& meta_;
  MetadataCache cache_;
  PendingEntries pending_entries_{meta_};
  std::shared_ptr<DirectoryPlacement> placement_;  // Shared with calls in progress.
};

}  // namespace exnode::client
