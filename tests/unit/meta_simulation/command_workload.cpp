#include "unit/meta_simulation/command_workload.h"

#include <sys/stat.h>

#include "client/namespace/namespace_client.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/usage.h"
#include "protocol/operations/namespace.h"
#include "unit/meta_simulation/fiber_meta_client.h"

namespace exnode::simulation {
namespace {

using client::LeaseKey;

constexpr int kFiberCount = 2;
constexpr uint64_t kDeathPercent = 6;
/// This user creates files only in the root, since a quota is exact only on one shard.
constexpr uint32_t kLimitedUser = 7;
constexpr int kInodeQuota = 1;

/// Shows commands to the oracle, kills the mount behind some of them, and injects CommandBug.
class CheckedMetaClient final : public FiberMetaClient {
 public:
  CheckedMetaClient(Environment& environment, CommandWorkload& workload, Process& process,
                    client::MetaClient& meta)
      : FiberMetaClient(environment.world, process, meta),
        environment_(environment),
        workload_(workload) {}

  void call_raw_async(const op::Descriptor& operation, ShardId shard, std::string body,
                      const client::CallOptions& options, RawCallback callback) override {
    if (operation.id == op::kDeclareIntent.id) {
      auto request = meta::parse_record<pb::DeclareIntentRequest>(body);
      inject_intent_bug(*request.mutable_entries());
      body = request.SerializeAsString();
    }
    if (operation.kind != op::Kind::kCommand) {
      return FiberMetaClient::call_raw_async(operation, shard, std::move(body), options,
                                             std::move(callback));
    }
    Oracle& oracle = environment_.oracle;
    const Tag tag = oracle.issue_tag();
    workload_.record_command(tag, process_);
    auto record_reply = [&oracle, &process = process_, tag,
                         callback = std::move(callback)](Result<std::string> reply) mutable {
      if (!process.is_alive) return;
      oracle.record_reply(tag, reply);
      if (!reply) count_refusal(oracle, reply.error());
      callback(std::move(reply));
    };
    client::CallOptions own_options = options;
    inject_intent_bug(*own_options.intent_claim.mutable_keys());
    if (!own_options.intent_claim.keys().empty()) oracle.count_event("claimed intents");
    const bool dies = !environment_.is_settling && world_.draw_percent(kDeathPercent);
    int& straggler_percent = world_.get_simulator().conditions.straggler_percent;
    const int usual_percent = straggler_percent;
    if (dies && world_.draw_percent(70)) straggler_percent = 100;
    FiberMetaClient::call_raw_async(operation, shard, add_tag(std::move(body), tag), own_options,
                                    std::move(record_reply));
    straggler_percent = usual_percent;
    if (dies) workload_.crash_host(process_.host, world_.draw_duration(500ms));
  }

 private:
  static void count_refusal(Oracle& oracle, const Error& error) {
    if (error.code == ErrorCode::kOutdatedPermissions) oracle.count_event("outdated permissions");
    if (error.code == ErrorCode::kOutdatedState) oracle.count_event("outdated states");
    if (error.code == ErrorCode::kExpiredIntent) oracle.count_event("expired intents");
    if (error.posix_errno == EDQUOT) oracle.count_event("quota refusals");
  }

  void inject_intent_bug(google::protobuf::RepeatedPtrField<pb::LeaseKey>& keys) const {
    const auto is_omitted = [&](const pb::LeaseKey& key) {
      return workload_.bug ==
             (key.name().empty() ? CommandBug::kNoRecordIntents : CommandBug::kNoEntryIntents);
    };
    keys.erase(std::remove_if(keys.begin(), keys.end(), is_omitted), keys.end());
  }

  Environment& environment_;
  CommandWorkload& workload_;
};

class CommandMount final : public ModelClient, client::LeaseListener {
 public:
  CommandMount(Environment& environment, CommandWorkload& workload, NodeId host)
      : ModelClient(environment, host, rpc::Role::kMount),
        workload_(workload),
        checked_meta_(environment, workload, process_, *meta_) {
    meta_->set_abandonment_token(shutdown_.get_token());
    meta_->set_lease_listener(this);
    release_unlinked_inodes();
    for (int index = 0; index < kFiberCount; ++index) {
      Fiber& fiber = fibers_.emplace_back([this] { run_operations(); });
      run_after(0s, [&fiber] { fiber.resume(); });
    }
  }

  ~CommandMount() override {
    meta_->set_lease_listener(nullptr);
    for (Fiber& fiber : fibers_) {
      if (!fiber.is_finished()) fiber.resume();
    }
  }

  bool is_idle() const override { return std::ranges::all_of(fibers_, &Fiber::is_finished); }

 private:
  void revoke(std::vector<LeaseKey> keys, std::function<void(size_t)> done) override {
    forget(keys);
    for (size_t index = 0; index < keys.size(); ++index) {
      const LeaseKey& key = keys[index];
      if (key.name.empty() && (key.inode == kRootInode || is_open(key.inode))) {
        // As a mount does for an open file or directory.
        names_.lease_inodes({&key.inode, 1}, client::kCacheLeaseDuration, {},
                            [done, index](const auto&) { done(index); });
      } else {
        done(index);
      }
    }
  }
  bool is_open(InodeId inode) const { return std::ranges::count(open_files_, inode) > 0; }
  void forget(const std::vector<LeaseKey>& keys) override {
    for (const LeaseKey& key : keys) names_.get_cache().erase(key);
  }
  void revoke_shard(ShardId /*shard*/, std::function<void()> done) override { done(); }

  void run_operations() {
    Fiber& fiber = Fiber::get_current();
    while (process_.is_alive && !environment_.is_settling) {
      // One fiber only reads, so that reads continue while commands wait for a dead mount's leases.
      const Status status = &fiber == &fibers_.front() ? run_read() : run_change();
      if (!status) {
        oracle_.expect(!is_outdated_command(status.error()), "retry: a caller received: {}",
                       status.error());
      }
      if (!process_.is_alive) return;
      run_after(world_.draw_duration(60ms), [&fiber] { fiber.resume(); });
      fiber.suspend();
    }
  }

  /// Returns 0 for an absent name.
  Result<InodeId> look_up(const LeaseKey& entry) {
    const auto finish_read = workload_.start_read({entry.inode, entry.name});
    const auto record = TRY(names_.look_up(entry, {}));
    finish_read(record ? record->id() : 0);
    if (record && S_ISREG(record->mode()))
      open_files_[world_.draw_number(open_files_.size())] = record->id();
    return record ? record->id() : 0;
  }

  /// Returns the root or its subdirectory "d", which is never removed.
  Result<InodeId> draw_directory() {
    if (world_.draw_percent(50)) return kRootInode;
    const InodeId directory = TRY(look_up({kRootInode, "d"}));
    return directory != 0 ? directory : TRY(create_inode({kRootInode, "d"}, S_IFDIR, 0));
  }

  Result<LeaseKey> draw_entry() {
    const InodeId directory = TRY(draw_directory());
    return LeaseKey{directory, std::string(1, "abc"[world_.draw_number(3)])};
  }

  InodeId draw_open_file() { return open_files_[world_.draw_number(open_files_.size())]; }

  Status run_read() {
    if (const InodeId file = draw_open_file(); file != 0 && world_.draw_percent(40)) {
      const auto finish_read = workload_.start_read({file, ""});
      finish_read(hash_leased_attributes(TRY(names_.get_inode(file, {}))));
      return {};
    }
    TRY(look_up(TRY(draw_entry())));
    return {};
  }

  Status run_change() {
    const LeaseKey entry = TRY(draw_entry());
    const uint64_t choice = world_.draw_number(100);
    if (choice < 20) return remove_entry(entry, false);
    if (choice < 32) return remove_entry(entry, true);
    if (choice < 47) return rename_entry(entry);
    if (choice < 55) return link_file(entry);
    if (choice < 65) return change_mode(entry.inode, world_.draw_percent(70) ? 0777 : 0755);
    if (choice < 70) return change_mode(draw_open_file(), world_.draw_number(0777));
    if (choice < 80) return create_limited_file({kRootInode, entry.name});
    TRY(create_inode(entry, choice < 88 ? S_IFDIR : S_IFREG, 0));
    return {};
  }

  /// Requires that all users may write to `directory`.
  template <typename Request>
  client::Authorizer<Request> make_authorizer(InodeId directory) {
    return [this, directory](Request& request) -> Status {
      if (request.has_preconditions()) names_.get_cache().erase({directory});
      if ((TRY(names_.get_inode(directory, {})).mode() & S_IWOTH) == 0)
        return make_posix_error(EACCES);
      request.clear_preconditions();
      if (workload_.bug == CommandBug::kNoPreconditions) return {};
      pb::InodePrecondition& precondition = *request.mutable_preconditions()->add_inodes();
      precondition.set_inode(directory);
      precondition.set_mode_mask(S_IWOTH);
      precondition.set_mode(S_IWOTH);
      return {};
    };
  }

  Result<InodeId> create_inode(const LeaseKey& entry, uint32_t type, uint32_t user) {
    pb::CreateRequest request;
    request.set_directory(entry.inode);
    request.set_name(entry.name);
    request.set_mode(type | 0777);
    request.set_uid(user);
    return TRY(names_.create(request, {})).id();
  }

  Status create_limited_file(const LeaseKey& entry) {
    const meta::Reader& store = oracle_.get_store(kRootShard);
    if (meta::check_shard_limit(meta::load_usage(store, kLimitedUser), kDefaultPolicy, 0,
                                kInodeQuota + 1)) {
      pb::Quota quota;
      quota.set_subject(make_user_subject(kLimitedUser));
      quota.mutable_limits()->set_inodes(kInodeQuota);
      TRY(checked_meta_.call(op::kSetQuota, kRootShard, quota, {.user = 0}));
      return {};
    }
    TRY(create_inode(entry, S_IFREG, kLimitedUser));
    const auto file_count = std::ranges::count_if(oracle_.files, [&](InodeId file) {
      return get_shard(file) == kRootShard && meta::find_inode(store, file)->uid() == kLimitedUser;
    });
    oracle_.expect(file_count <= kInodeQuota, "quota: user {} has {} files", kLimitedUser,
                   file_count);
    return {};
  }

  Status remove_entry(const LeaseKey& entry, bool is_directory) {
    pb::RemoveRequest request;
    request.set_directory(entry.inode);
    request.set_name(entry.name);
    request.set_is_directory(is_directory);
    const auto reply =
        TRY(names_.remove(request, {}, make_authorizer<pb::RemoveRequest>(entry.inode)));
    // The reply of a transaction has a later record than the one that it has checked.
    if (!reply.other_shards().empty()) return {};
    for (const pb::Inode& record : reply.changed_inodes()) {
      oracle_.expect(record.id() != entry.inode || (record.mode() & S_IWOTH) != 0,
                     "permission: '{}' was removed from a directory with mode {:o}", entry.name,
                     record.mode());
    }
    return {};
  }

  Status rename_entry(const LeaseKey& source) {
    const LeaseKey target = TRY(draw_entry());
    pb::RenameRequest request;
    request.set_source_directory(source.inode);
    request.set_source_name(source.name);
    request.set_target_directory(target.inode);
    request.set_target_name(target.name);
    TRY(names_.rename(request, {}, make_authorizer<pb::RenameRequest>(target.inode)));
    return {};
  }

  Status link_file(const LeaseKey& entry) {
    pb::LinkRequest request;
    request.set_directory(entry.inode);
    request.set_name(entry.name);
    request.set_inode(draw_open_file());
    if (request.inode() != 0) TRY(names_.link(request, {}));
    return {};
  }

  Status change_mode(InodeId inode, uint32_t mode) {
    pb::SetAttributesRequest request;
    request.set_inode(inode);
    request.set_mode(mode);
    if (inode != 0) TRY(names_.set_attributes(request, {}));
    return {};
  }

  CommandWorkload& workload_;
  CheckedMetaClient checked_meta_;
  client::NamespaceClient names_{checked_meta_};
  std::stop_source shutdown_;
  std::array<InodeId, 3> open_files_{};
  std::deque<Fiber> fibers_;
};

}  // namespace

std::unique_ptr<ModelClient> CommandWorkload::start_mount(NodeId host) {
  auto mount = std::make_unique<CommandMount>(environment_, *this, host);
  mounts_.push_back(&environment_.world.get_process(host));
  return mount;
}

std::function<void(uint64_t)> CommandWorkload::start_read(const CacheKey& key) {
  Oracle& oracle = environment_.oracle;
  std::vector<const Process*> dead_mounts = mounts_;
  std::erase_if(dead_mounts, [](const Process* mount) { return mount->is_alive; });
  return [=, this, &oracle, min_version = oracle.get_acknowledged_version(key)](uint64_t value) {
    const size_t version = oracle.check_read(key, value, min_version);
    for (const Process* mount : dead_mounts) {
      size_t& oldest_version = read_versions_.try_emplace({mount, key}, version).first->second;
      oldest_version = std::min(oldest_version, version);
    }
  };
}

void CommandWorkload::check_late_commands() {
  Oracle& oracle = environment_.oracle;
  for (const auto& [tag, sender] : senders_) {
    for (const auto& [key, version] : oracle.get_created_versions(tag)) {
      const auto read = read_versions_.find({sender, key});
      if (read == read_versions_.end()) continue;
      oracle.count_event("reads after a dead mount's change");
      oracle.expect(read->second >= version,
                    "late command: tag {} changed the {} ({:x}, '{}') after a read that followed "
                    "its mount's death",
                    tag, key.second.empty() ? "record" : "entry", key.first, key.second);
    }
  }
}

}  // namespace exnode::simulation
