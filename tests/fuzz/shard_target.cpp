#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "exnode/extent_map.h"
#include "fuzz/targets.h"
#include "meta/namespace/transactions.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/work.h"
#include "support/file_system_registry.h"
#include "support/test_shards.h"

namespace exnode::fuzz {
namespace {

using meta::Registry;
using meta::TestShards;

constexpr ShardId kShardCount = 2;

/// Leaves out the operations that only metadata nodes may send, which could equally forge the log.
std::vector<const Registry::Handler*> list_client_operations() {
  std::vector<const Registry::Handler*> handlers;
  for (const auto& [id, handler] : meta::get_file_system_registry().handlers) {
    if ((handler.descriptor.callers & ~op::kMeta) != 0) handlers.push_back(&handler);
  }
  std::ranges::sort(handlers, {}, [](const auto* handler) { return handler->descriptor.id; });
  return handlers;
}

pb::ClusterMap make_small_map(uint32_t format_version) {
  pb::ClusterMap map = meta::make_test_map(kShardCount);
  map.set_format_version(format_version);
  map.mutable_depots()->DeleteSubrange(18, 16);  // The archive policy cannot be placed.
  map.set_lease_period_ms(2000);
  map.set_replica_count(1);
  map.set_target_shard_count(kShardCount);
  map.add_meta_nodes()->set_id(1);
  for (pb::ShardInfo& shard : *map.mutable_shards()) shard.add_nodes(1);
  return map;
}

/// Sends generated requests to shards that hold a few files, with all leader services running.
class ShardFuzzer {
 public:
  explicit ShardFuzzer(Input& input)
      : input_(input),
        generator_(input),
        shards_(meta::make_module_registry(),
                make_small_map(op::kFormatVersion - input.draw_number(op::kFormatVersion))) {
    shards_.call_filter = [](const op::Descriptor&, ShardId, ShardId target) {
      using enum TestShards::Delivery;
      return target < kShardCount ? kDeliver : kDropRequest;
    };
    open_sessions();
    const InodeId directory = create_inode(kRootInode, "directory", S_IFDIR);
    create_inode(directory, "directory", S_IFDIR);
    write_file(create_inode(kRootInode, "file", S_IFREG));
    write_file(create_inode(directory, "file", S_IFREG));
    renew_leases();
  }

  void send_request() {
    static const auto handlers = list_client_operations();
    const Registry::Handler& handler = *input_.draw_element(handlers);
    const ShardId shard = input_.draw_number(kShardCount);
    const std::unique_ptr<google::protobuf::Message> request(handler.request_prototype->New());
    generator_.fill_message(*request);
    std::string body = request->SerializeAsString();
    if (input_.draw_number(16) == 15) input_.corrupt_bytes(body);
    meta::Caller caller{.session = sessions_[shard], .name = "fuzzer"};
    const uint64_t choice = input_.draw_number(16);
    if (choice == 15 && handler.descriptor.kind != op::Kind::kCommand) caller.session = 0;
    if (choice >= 12 && (handler.descriptor.callers & op::kUser) != 0) {
      caller.user = input_.draw_number(2) == 0 ? 1000 : 0;
      generator_.fill_message(caller.rights);
    }
    spdlog::debug("{} on shard {}: {}", handler.descriptor.name, shard,
                  request->ShortDebugString());
    shards_.call_raw_async(handler.descriptor.id, shard, body, caller, [&](auto bytes) {
      if (!bytes) return spdlog::debug("{} fails: {}", handler.descriptor.name, bytes.error());
      const std::unique_ptr<google::protobuf::Message> reply(handler.reply_prototype->New());
      if (reply->ParseFromString(*bytes)) generator_.learn_message(*reply);
    });
    shards_.advance_time(input_.draw_number(4) == 3 ? 500ms : 0ms);
    if (input_.draw_number(32) == 31) shards_.restart_leader(shard);
    if (input_.draw_number(16) == 15) shards_.set_cluster(make_small_map(op::kFormatVersion));
  }

  /// Checks that no request has left a name locked or a shard unable to serve.
  void check_progress() {
    shards_.advance_time(1s);
    open_sessions();
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      CHECK(meta::list_pending_transactions(shards_.get_store(shard)).empty());
      CHECK(shards_.call(op::kTakeClaim, shard, {}, {.session = sessions_[shard]}));
    }
  }

 private:
  void open_sessions() {
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      sessions_[shard] = shards_.open_session(shard);
    }
  }

  template <typename Request, typename Reply>
  Reply call_shard(const op::Operation<Request, Reply>& operation, InodeId target,
                   const Request& request) {
    const ShardId shard = get_shard(target);
    Reply reply = shards_.call(operation, shard, request, {.session = sessions_[shard]}).value();
    generator_.learn_message(request);
    generator_.learn_message(reply);
    return reply;
  }

  InodeId create_inode(InodeId directory, const char* name, uint32_t type) {
    pb::CreateRequest request;
    request.set_directory(directory);
    request.set_name(name);
    request.set_mode(type | 0755);
    request.set_uid(1000);
    request.set_target_shard(get_shard(directory) ^ 1);
    return call_shard(op::kCreate, directory, request).inode().id();
  }

  /// Returns the progress of 1000 bytes in a new segment, which stays open.
  pb::SegmentProgress store_segment(InodeId inode) {
    pb::ReserveRequest request;
    request.set_policy(kDefaultPolicy);
    request.set_count(1);
    pb::SegmentProgress progress;
    progress.set_segment(call_shard(op::kReserve, inode, request).segments(0).id());
    progress.set_length(1000);
    progress.mutable_checksums()->Resize(3, 0);
    return progress;
  }

  /// Also gives the generator valid requests that it could hardly assemble.
  void write_file(InodeId inode) {
    pb::CommitWriteRequest write;
    write.set_inode(inode);
    *write.add_progress() = store_segment(inode);
    *write.add_extents() = to_proto({10, 500, write.progress(0).segment(), 0});
    call_shard(op::kCommitWrite, inode, write);

    pb::SwapRequest swap;
    *swap.add_progress() = store_segment(inode);
    swap.add_files()->set_inode(inode);
    pb::SwapRange& range = *swap.mutable_files(0)->add_ranges();
    *range.mutable_source() = write.extents(0);
    range.set_target_segment(swap.progress(0).segment());
    generator_.learn_message(swap);

    pb::RenameRequest rename;
    rename.set_source_directory(kRootInode);
    rename.set_source_name("directory");
    rename.set_target_directory(kRootInode);
    rename.set_target_name("new");
    generator_.learn_message(rename);
  }

  /// Gives the generator a valid position, near which others report a rollback.
  void renew_leases() {
    pb::RenewLeasesRequest renewal;
    renewal.set_cluster_id(1);
    renewal.set_depot(1);
    *renewal.mutable_seen_position() = call_shard(op::kRenewLeases, kRootInode, renewal).position();
    *renewal.add_writer_positions() = renewal.seen_position();
    generator_.learn_message(renewal);
  }

  Input& input_;
  MessageGenerator generator_;
  TestShards shards_;
  std::array<SessionId, kShardCount> sessions_{};
};

}  // namespace

void fuzz_shard_operations(Input& input) {
  ShardFuzzer fuzzer(input);
  while (!input.is_empty()) fuzzer.send_request();
  fuzzer.check_progress();
}

}  // namespace exnode::fuzz
