#pragma once

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "client/fsck/namespace_check.h"
#include "meta/mutation.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/module.h"
#include "meta/namespace/transactions.h"
#include "meta/trash/module.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/namespace_internal.h"
#include "support/test_shards.h"

namespace exnode::meta {

/// Returns 0 on success, the errno of a kPosix error, or the negated code of any other.
template <typename Reply>
int get_outcome(const Result<Reply>& result) {
  if (result) return 0;
  const Error& error = result.error();
  return error.code == ErrorCode::kPosix ? error.posix_errno : -static_cast<int>(error.code);
}
inline constexpr int kBusyOutcome = -static_cast<int>(ErrorCode::kBusy);
inline constexpr int kAbandonedOutcome = -static_cast<int>(ErrorCode::kOutdatedPermissions);

inline pb::CreateRequest make_create_request(InodeId directory, const std::string& name,
                                             uint32_t mode, ShardId target_shard = 0) {
  pb::CreateRequest request;
  request.set_directory(directory);
  request.set_name(name);
  request.set_mode(mode);
  request.set_target_shard(target_shard);
  return request;
}

inline pb::LinkRequest make_link_request(InodeId directory, const std::string& name,
                                         InodeId inode) {
  pb::LinkRequest request;
  request.set_directory(directory);
  request.set_name(name);
  request.set_inode(inode);
  return request;
}

inline pb::RemoveRequest make_remove_request(InodeId directory, const std::string& name,
                                             bool is_directory) {
  pb::RemoveRequest request;
  request.set_directory(directory);
  request.set_name(name);
  request.set_is_directory(is_directory);
  return request;
}

inline pb::RenameRequest make_rename_request(InodeId source_directory,
                                             const std::string& source_name,
                                             InodeId target_directory,
                                             const std::string& target_name, uint32_t flags = 0) {
  pb::RenameRequest request;
  request.set_source_directory(source_directory);
  request.set_source_name(source_name);
  request.set_target_directory(target_directory);
  request.set_target_name(target_name);
  request.set_flags(flags);
  return request;
}

/// The blocking calls of a MetaClient, served by TestShards.
class TestMetaClient : public client::MetaClient {
 public:
  explicit TestMetaClient(TestShards& shards) : shards_(shards) {}

  Result<std::string> call_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                               const client::CallOptions&) override {
    if (before_call) before_call();
    // pb::Empty keeps every field of another message as an unknown field.
    const op::Operation<pb::Empty, pb::Empty> untyped{operation};
    return TRY(shards_.call(untyped, shard, parse_record<pb::Empty>(body))).SerializeAsString();
  }
  void call_raw_async(const op::Descriptor& operation, ShardId shard, std::string body,
                      const client::CallOptions& options, RawCallback callback) override {
    callback(call_raw(operation, shard, std::move(body), options));
  }
  std::shared_ptr<const ClusterView> get_cluster() const override {
    return {std::shared_ptr<void>(), &shards_.get_cluster()};
  }
  Result<std::shared_ptr<const ClusterView>> refresh_cluster(Duration) override {
    return get_cluster();
  }
  Result<SessionId> get_session(ShardId shard, const client::CallOptions&) override {
    return shards_.open_session(shard);
  }
  Duration get_remaining(const client::Lease&) const override { return {}; }
  void set_lease_listener(client::LeaseListener*) override {}
  void set_signal_handler(std::function<void(ShardId, op::Signal)>) override {}

  std::function<void()> before_call;

 private:
  TestShards& shards_;
};

/// Shards with the namespace module, and one mount session on each.
class TestNamespace {
 public:
  static constexpr ShardId kShardCount = 5;

  TestNamespace() : TestNamespace(nullptr) {}
  /// `register_modules` adds the modules under test, if they are not the namespace's.
  explicit TestNamespace(void (*register_modules)(Registry&))
      : registry_(make_registry(register_modules)) {
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      sessions.push_back(shards.open_session(shard));
    }
  }

  /// Calls the shard of `inode`.
  template <typename Request, typename Reply>
  Result<Reply> call(const op::Operation<Request, Reply>& operation, InodeId inode,
                     const Request& request) {
    return shards.call(operation, get_shard(inode), request, get_caller(inode));
  }
  Caller get_caller(InodeId inode) const { return {.session = sessions[get_shard(inode)]}; }

  Result<pb::Inode> create(const pb::CreateRequest& request) {
    return TRY(call(op::kCreate, request.directory(), request)).inode();
  }
  InodeId create_file(InodeId directory, const std::string& name) {
    return create(make_create_request(directory, name, S_IFREG | 0644)).value().id();
  }
  InodeId create_directory(InodeId directory, const std::string& name, ShardId shard) {
    return create(make_create_request(directory, name, S_IFDIR | 0755, shard)).value().id();
  }
  int link(InodeId directory, const std::string& name, InodeId inode) {
    return get_outcome(call(op::kLink, directory, make_link_request(directory, name, inode)));
  }
  int remove(InodeId directory, const std::string& name, bool is_directory = false) {
    return get_outcome(
        call(op::kRemove, directory, make_remove_request(directory, name, is_directory)));
  }
  int rename(InodeId source_directory, const std::string& source_name, InodeId target_directory,
             const std::string& target_name, uint32_t flags = 0) {
    return get_outcome(call(
        op::kRename, source_directory,
        make_rename_request(source_directory, source_name, target_directory, target_name, flags)));
  }

  /// Runs a query on the current state, without running any queued task.
  template <typename Request, typename Reply>
  Result<Reply> query(const op::Operation<Request, Reply>& operation, InodeId inode,
                      const Request& request) const {
    QueryContext context{shards.get_store(get_shard(inode)), shards.get_cluster(),
                         get_shard(inode)};
    const auto& handler = registry_.handlers.at(operation.id);
    return parse_record<Reply>(TRY(handler.query(context, request.SerializeAsString())));
  }
  /// Returns 0 if the name does not exist.
  Result<InodeId> look_up(InodeId directory, const std::string& name) const {
    pb::LookupRequest request;
    request.set_directory(directory);
    request.set_name(name);
    return TRY(query(op::kLookup, directory, request)).entry().inode();
  }
  Result<pb::ReadDirectoryReply> read_directory(InodeId directory, uint64_t cookie = 0,
                                                uint32_t limit = 1000) const {
    pb::ReadDirectoryRequest request;
    request.set_directory(directory);
    request.set_cookie(cookie);
    request.set_limit(limit);
    return query(op::kReadDirectory, directory, request);
  }
  bool has_inode(InodeId id) const {
    return find_inode(shards.get_store(get_shard(id)), id).has_value();
  }
  pb::Inode get_inode(InodeId id) const {
    return load_inode(shards.get_store(get_shard(id)), id).value();
  }
  void edit_inode(InodeId id, const std::function<void(pb::Inode&)>& edit) {
    shards.run_command(get_shard(id), [&](CommandContext& context) {
      pb::Inode inode = load_inode(context.store, id).value();
      edit(inode);
      store_inode(context, inode);
    });
  }

  bool has_pending_transactions() const {
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      if (!list_transactions(shards.get_store(shard)).empty()) return true;
    }
    return false;
  }
  std::vector<std::string> find_errors() { return client::check_namespace(client).value().errors; }

  std::vector<InodeId> deleted_inodes;
  std::vector<std::pair<InodeId, InodeId>> added_entries;

 private:
  Registry make_registry(void (*register_modules)(Registry&)) {
    Registry registry;
    register_namespace(registry);
    register_trash(registry);
    subscribe_to_mutation<InodeDeleted>(registry.hooks,
                                        [this](CommandContext&, const InodeDeleted& deleted) {
                                          deleted_inodes.push_back(deleted.inode.id());
                                        });
    subscribe_to_mutation<EntryAdded>(registry.hooks,
                                      [this](CommandContext&, const EntryAdded& entry) {
                                        added_entries.emplace_back(entry.directory, entry.child);
                                      });
    if (register_modules != nullptr) register_modules(registry);
    return registry;
  }

  Registry registry_;

 public:
  TestShards shards{registry_, make_test_map(kShardCount)};
  TestMetaClient client{shards};
  std::vector<SessionId> sessions;
};

class NamespaceFixture : public testing::Test, public TestNamespace {};

}  // namespace exnode::meta
