#include <sys/stat.h>

#include <cstdio>
#include <numeric>

#include "exnode/extent_map.h"
#include "exnode/inode_flags.h"
#include "exnode/rules.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/trash_table.h"
#include "meta/snapshots/snapshot_catalog.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/rules.h"
#include "protocol/operations/snapshots.h"
#include "protocol/operations/trash.h"
#include "protocol/operations/work.h"
#include "unit/meta_simulation/model_write_back.h"

namespace exnode::simulation {
namespace {

constexpr int kMaxConcurrentOperations = 4;
constexpr uint64_t kMaxFileOffset = 100;

/// Issues random operations on a few names, so that they collide, and caches what it reads.
class ModelMount final : public ModelWriteBack {
 public:
  ModelMount(Environment& environment, NodeId host)
      : ModelWriteBack(environment, host), cache_(world_, oracle_, *meta_) {
    environment.caches[host] = &cache_;
    release_unlinked_inodes();
    schedule_operation();
    if (world_.draw_percent(30)) schedule_open_file_operation();
  }

  bool is_idle() const override {
    return ModelWriteBack::is_idle() && operation_count_ == 0 && job_count_ == 0;
  }

 private:
  using Receipt = std::unique_ptr<client::LeaseReceipt>;

  void schedule_operation() {
    run_after(world_.draw_duration(world_.draw_percent(30) ? 2ms : 120ms), [this] {
      cache_.check_values();
      if (environment_.is_settling) return;
      schedule_operation();
      if (operation_count_ >= kMaxConcurrentOperations || oracle_.directories.empty()) return;
      ++operation_count_;
      const uint64_t choice = world_.draw_number(100);
      if (choice < 15) return look_up_entry();
      if (choice < 25) return read_inode();
      if (choice < 60 || oracle_.files.empty()) return change_namespace();
      change_file(draw_element(oracle_.files));
    });
  }

  /// Alternates buffered writes with policy changes, on the oldest file.
  void schedule_open_file_operation() {
    run_after(world_.draw_duration(150ms), [this] {
      if (environment_.is_settling) return;
      schedule_open_file_operation();
      if (oracle_.files.empty()) return;
      const InodeId inode = oracle_.files.front();
      if (open_file_record_.id() != inode || world_.draw_percent(20)) {
        open_file_record_ = get_current_inode(inode);
      }
      if (world_.draw_percent(60)) return buffer_writes(open_file_record_);
      if (operation_count_ >= 2 * kMaxConcurrentOperations) return;
      ++operation_count_;
      change_policy(inode);
    });
  }

  void finish_operation() { --operation_count_; }

  /// Prefers the first elements.
  InodeId draw_element(const std::vector<InodeId>& inodes) {
    return inodes[world_.draw_number(1 + world_.draw_number(inodes.size()))];
  }
  InodeId draw_inode() {
    const bool is_file = !oracle_.files.empty() && world_.draw_percent(80);
    return draw_element(is_file ? oracle_.files : oracle_.directories);
  }
  CacheKey draw_entry() {
    const InodeId directory = draw_element(oracle_.directories);
    return {directory, std::string(1, static_cast<char>('a' + world_.draw_number(4)))};
  }
  pb::Inode get_current_inode(InodeId id) const {
    return meta::find_inode(oracle_.get_store(get_shard(id)), id).value_or(pb::Inode());
  }

  /// `get_value` maps the reply to the value of `key`.
  template <typename Request, typename Reply, typename GetValue>
  void read_key(const op::Operation<Request, Reply>& operation, const Request& request,
                const CacheKey& key, GetValue get_value) {
    const auto receipt = std::make_shared<Receipt>();
    auto callback = [=, this, min_version = oracle_.get_acknowledged_version(key)](auto reply) {
      finish_operation();
      if (!reply) return;
      cache_.insert_value(key, oracle_.check_read(key, get_value(*reply), min_version), **receipt);
      cache_.check_values();
    };
    call_shard(
        operation, get_shard(key.first), request, callback,
        {.timeout = 10s, .receipt = receipt.get(), .requires_leases = world_.draw_percent(30)});
  }

  void look_up_entry() {
    const CacheKey key = draw_entry();
    pb::LookupRequest request;
    request.set_directory(key.first);
    request.set_name(key.second);
    read_key(op::kLookup, request, key, [](const auto& reply) { return reply.entry().inode(); });
  }

  void read_inode() {
    pb::GetInodesRequest request;
    request.add_inodes(draw_inode());
    read_key(op::kGetInodes, request, {request.inodes(0), ""}, [](const auto& reply) {
      return reply.inodes().empty() ? 0 : hash_leased_attributes(reply.inodes(0));
    });
  }

  /// Caches the inode in the reply, if any, and then runs `callback`, or ends the operation.
  template <typename Request, typename Reply>
  void send_command(const op::Operation<Request, Reply>& operation, InodeId target,
                    const Request& request,
                    std::type_identity_t<std::function<void(const Result<Reply>&)>> callback = {},
                    bool may_time_out = true) {
    const Tag tag = oracle_.issue_tag();
    const auto receipt = std::make_shared<Receipt>();
    client::CallOptions options{.receipt = receipt.get()};
    if (may_time_out) options.timeout = world_.draw_percent(10) ? world_.draw_duration(1s) : 60s;
    if ((operation.callers & op::kMount) == 0) options.user = 0;
    auto handle_reply = [=, this, &process = process_](const Result<std::string>& body) {
      if (!process.is_alive) return;
      oracle_.record_reply(tag, body);
      const auto reply = meta::parse_record<Reply>(body.value_or(""));
      if constexpr (requires { reply.has_inode(); }) {
        if (reply.has_inode()) cache_inode(reply.inode(), **receipt);
      }
      for (const auto& [host, cache] : environment_.caches) {
        if (world_.get_process(host).is_alive) cache->check_values();
      }
      if (!callback) return finish_operation();
      callback(body ? Result<Reply>(reply) : std::unexpected(body.error()));
    };
    meta_->call_raw_async(operation, get_shard(target), add_tag(request.SerializeAsString(), tag),
                          options, handle_reply);
  }

  void send_commit(const pb::CommitWriteRequest& request, CommitCallback callback) override {
    send_command(op::kCommitWrite, request.inode(), request, std::move(callback),
                 /*may_time_out=*/false);
  }

  void cache_inode(const pb::Inode& inode, const client::LeaseReceipt& receipt) {
    const CacheKey key{inode.id(), ""};
    cache_.insert_value(key, oracle_.check_read(key, hash_leased_attributes(inode), 0), receipt);
  }

  void change_snapshots() {
    const auto catalog = meta::load_snapshot_catalog(oracle_.get_store(kRootShard));
    if (world_.draw_number(4) + 1 < static_cast<uint64_t>(catalog.snapshots_size())) {
      const auto index = static_cast<int>(world_.draw_number(catalog.snapshots_size()));
      return call_shard(op::kDeleteSnapshot, kRootShard, catalog.snapshots(index),
                        [this](const auto&) { finish_operation(); }, {.timeout = 10s, .user = 0});
    }
    pb::SnapshotInfo request;
    request.set_nonce(world_.draw_number(UINT64_MAX));
    request.set_name(std::to_string(request.nonce()));
    call_shard(op::kCreateSnapshot, kRootShard, request,
               [this](const auto&) { finish_operation(); }, {.timeout = 10s, .user = 0});
  }

  void change_namespace() {
    if (environment_.uses_snapshots && world_.draw_percent(15)) return change_snapshots();
    if (environment_.uses_trash && world_.draw_percent(30)) return change_trash();
    if (environment_.uses_trash && !oracle_.files.empty() && world_.draw_percent(5))
      return change_flags();
    const uint64_t choice = world_.draw_number(100);
    const CacheKey entry = draw_entry();
    if (choice < 40) return create_inode(entry, choice < 16 ? S_IFDIR : S_IFREG);
    if (choice < 70) return rename_entry(entry);
    if (choice < 82) return remove_entry(entry);
    if (choice < 90) return link_file(entry);
    pb::SetAttributesRequest request;
    request.set_inode(draw_inode());
    request.set_mode(world_.draw_number(01000));
    send_command(op::kSetAttributes, request.inode(), request);
  }

  void create_inode(const CacheKey& entry, uint32_t type) {
    pb::CreateRequest request;
    request.set_directory(entry.first);
    request.set_name(entry.second);
    request.set_mode(type | 0755);
    if (type == S_IFDIR) request.set_target_shard(world_.draw_number(oracle_.get_shard_count()));
    send_command(op::kCreate, entry.first, request);
  }

  void rename_entry(const CacheKey& source) {
    const CacheKey target = draw_entry();
    pb::RenameRequest request;
    request.set_source_directory(source.first);
    request.set_source_name(source.second);
    request.set_target_directory(target.first);
    request.set_target_name(target.second);
    request.set_flags(std::array{0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE}[world_.draw_number(4)]);
    set_trash_period(request);
    send_command(op::kRename, source.first, request);
  }

  void remove_entry(const CacheKey& entry) {
    pb::RemoveRequest request;
    request.set_directory(entry.first);
    request.set_name(entry.second);
    request.set_is_directory(world_.draw_percent(50));
    set_trash_period(request);
    send_command(op::kRemove, entry.first, request);
  }

  template <typename Request>
  void set_trash_period(Request& request) {
    // Without options, as from a mount of release 1fbb2f0, the shard looks up the period.
    if (environment_.uses_trash && world_.draw_percent(90))
      request.mutable_trash()->set_period_ms(world_.draw_percent(20) ? 0
                                                                     : world_.draw_number(2000));
  }

  void change_flags() {
    pb::SetAttributesRequest request;
    request.set_inode(draw_element(oracle_.files));
    request.set_flags(std::array{0U, 0U, kImmutableFlag, kAppendOnlyFlag}[world_.draw_number(4)]);
    send_command(op::kSetAttributes, request.inode(), request);
  }

  /// Removes an existing name, or restores or purges an entry of the trash.
  void change_trash() {
    std::vector<pb::TrashEntry> entries;
    meta::scan_trash_entries(oracle_.get_store(world_.draw_number(oracle_.get_shard_count())),
                             std::nullopt, {}, [&](const pb::TrashEntry& entry) {
                               entries.push_back(entry);
                               return true;
                             });
    if (entries.empty() || world_.draw_percent(30)) {
      const pb::Inode inode = get_current_inode(draw_inode());
      return remove_entry({inode.link_directory(), inode.link_name()});
    }
    const pb::TrashEntry& entry = entries[world_.draw_number(entries.size())];
    if (world_.draw_percent(15)) {
      pb::PurgeTrashRequest request;
      *request.add_keys() = entry.key();
      return send_command(op::kPurgeTrash, entry.inode(), request);
    }
    const CacheKey target =
        world_.draw_percent(50) ? draw_entry() : CacheKey{entry.directory(), entry.name()};
    pb::LinkRequest request;
    request.set_directory(target.first);
    request.set_name(target.second);
    request.set_inode(entry.inode());
    *request.mutable_trash()->mutable_restored_entry() = entry.key();
    send_command(op::kLink, target.first, request);
  }

  void link_file(const CacheKey& entry) {
    pb::LinkRequest request;
    request.set_directory(entry.first);
    request.set_name(entry.second);
    request.set_inode(draw_inode());
    send_command(op::kLink, entry.first, request);
  }

  void change_file(InodeId inode) {
    const uint64_t choice = world_.draw_number(100);
    if (choice < 72) return start_write(inode);
    if (choice < 76) return start_job(draw_element(oracle_.directories), false);
    if (choice < 84) {
      pb::ResizeRequest request;
      request.set_inode(inode);
      request.set_offset(world_.draw_number(kMaxFileOffset));
      return send_command(op::kResize, inode, request);
    }
    set_policy(inode);
  }

  PolicyId draw_policy() { return 1 + world_.draw_number(kPolicyCount); }

  void change_policy(InodeId inode) {
    const uint64_t choice = world_.draw_number(100);
    if (choice < 40) return start_job(inode, /*should_cancel=*/choice < 12);
    if (choice < 52) return move_into_job_tree(inode);
    if (choice < 75) return set_policy(inode);
    if (choice < 85) return set_rules();
    pb::UnsetPolicyRequest request;
    request.add_inodes(inode);
    send_command(op::kUnsetPolicy, inode, request);
  }

  void move_into_job_tree(InodeId inode) {
    const pb::Inode record = get_current_inode(inode);
    const CacheKey target = draw_entry();
    start_job(target.first, /*should_cancel=*/false);
    pb::RenameRequest request;
    request.set_source_directory(record.link_directory());
    request.set_source_name(record.link_name());
    request.set_target_directory(target.first);
    request.set_target_name(target.second);
    ++operation_count_;
    run_after(world_.draw_duration(30ms),
              [this, request] { send_command(op::kRename, request.source_directory(), request); });
  }

  /// The command behind both `policy set` and the policy attribute.
  void set_policy(InodeId inode) {
    pb::SetPolicyRequest request;
    request.set_inode(inode);
    request.set_policy(draw_policy());
    send_command(op::kSetPolicy, inode, request);
  }

  void set_rules() {
    pb::RulesDocument request;
    pb::RuleSet& rules = *request.mutable_rule_set();
    rules.set_scan_interval_ns(kMinScanInterval.count());
    rules.set_scan_rate(kMaxScanRate);
    rules.add_rules()->set_policy(draw_policy());
    send_command(op::kSetRules, kRootInode, request);
  }

  void start_write(InodeId inode) {
    pb::ReserveRequest request;
    request.set_policy(get_current_inode(inode).policy());
    request.set_is_staged(world_.draw_percent(50));
    request.set_count(1);
    reserve_segment(get_shard(inode), request, [this, inode](auto segment) {
      segment ? write_range(inode, *segment) : finish_operation();
    });
  }

  /// Sometimes continues with another file of the shard in the same segment.
  void write_range(InodeId inode, const pb::Segment& segment) {
    const auto finish = [this, id = segment.id()] {
      finish_reservation(id);
      finish_operation();
    };
    Bytes bytes(1 + world_.draw_number(60));
    std::iota(bytes.begin(), bytes.end(), environment_.next_byte_value);
    environment_.next_byte_value += bytes.size();
    const auto progress = append_bytes(segment, bytes);
    if (!progress) return finish();
    pb::CommitWriteRequest request;
    request.set_inode(inode);
    request.set_is_append(world_.draw_percent(30));
    *request.add_progress() = *progress;
    *request.add_extents() =
        to_proto({request.is_append() ? 0 : world_.draw_number(kMaxFileOffset), bytes.size(),
                  segment.id(), progress->length() - bytes.size()});
    const auto continue_writing = [=, this](const Result<pb::CommitWriteReply>& reply) {
      if (!reply || segment.data_count() > 1 || world_.draw_percent(50)) return finish();
      const InodeId next = draw_inode();
      write_range(get_shard(next) == get_shard(inode) ? next : inode, segment);
    };
    delay_commit(segment.id(),
                 [=, this] { send_command(op::kCommitWrite, inode, request, continue_writing); });
  }

  void start_job(InodeId root, bool should_cancel) {
    pb::StartJobRequest request;
    request.add_roots(root);
    request.set_policy(draw_policy());
    request.set_is_recursive(true);
    const auto callback = [this, should_cancel](const Result<pb::Job>& job) {
      if (job && should_cancel) {
        run_after(world_.draw_duration(200ms), [this, id = job->id()] { cancel_job(id); });
      } else {
        finish_operation();
      }
      if (job) wait_for_job(job->id());
    };
    send_command(op::kStartJob, kRootInode, request, callback);
  }

  void cancel_job(uint64_t id) {
    pb::UpdateJobRequest request;
    request.set_job(id);
    request.set_state(pb::Job::STATE_CANCELLED);
    send_command(op::kUpdateJob, kRootInode, request);
  }

  void wait_for_job(uint64_t id) {
    pb::GetJobRequest request;
    request.set_job(id);
    request.set_wait_ms(1000);
    ++job_count_;
    const auto callback = [this, id](const Result<pb::Job>& job) {
      --job_count_;
      if (!job || job->state() == pb::Job::STATE_RUNNING) wait_for_job(id);
    };
    call_shard(op::kGetJob, kRootShard, request, callback, {.user = 0});
  }

  /// Holds no file open.
  ModelCache cache_;
  pb::Inode open_file_record_;  ///< As in a cache, it may be stale.
  int operation_count_ = 0;
  int job_count_ = 0;
};

}  // namespace

std::unique_ptr<ModelClient> start_model_mount(Environment& environment, NodeId host) {
  return std::make_unique<ModelMount>(environment, host);
}

}  // namespace exnode::simulation
