#include "meta/snapshots/module.h"

#include "meta/layout/file_operations.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/module.h"
#include "meta/snapshots/file_versions.h"
#include "meta/snapshots/snapshot_catalog.h"
#include "meta/snapshots/snapshot_coordinator.h"
#include "meta/snapshots/snapshot_pause.h"
#include "meta/snapshots/snapshot_sweep.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/snapshots.h"
#include "protocol/snapshot_queries.h"

namespace exnode::meta {
namespace {

/// A migration must not copy every record, so a snapshot shows a later policy.
void preserve_inode(CommandContext& context, const InodeStored& stored) {
  if (stored.change != InodeChange::kCreation && stored.change != InodeChange::kPlacement)
    preserve_record(context.store, make_key(NamespaceTable::kInodes, stored.inode.id()));
}

Result<pb::ShardSnapshots> get_shard_snapshots(QueryContext& context,
                                               const pb::Empty& /*request*/) {
  return load_shard_snapshots(context.store);
}

Result<std::string> get_snapshot_layout(const QueryContext& context, const SnapshotReader& snapshot,
                                        const std::string& body) {
  pb::GetLayoutRequest request;
  if (!request.ParseFromString(body))
    return make_error(ErrorCode::kInvalidArgument, "cannot parse a {}", request.GetTypeName());
  const pb::Inode inode = TRY(load_inode(snapshot, request.inode()));
  if (inode.link_count() == 0) return make_posix_error(ESTALE);  // Nothing preserves its bytes.
  if (!context.caller.can_access(inode.uid()))
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: the file is another user's");
  const auto scan_file = [&](absl::FunctionRef<bool(const Extent&)> visitor) {
    scan_snapshot_extents(context.store, snapshot, inode.id(), request.offset(), inode.size(),
                          visitor);
  };
  return build_layout(context, request, inode, scan_file).SerializeAsString();
}

Result<pb::SnapshotQueryReply> query_snapshot(QueryContext& context,
                                              const pb::SnapshotQuery& query) {
  static const Registry namespace_registry = [] {
    Registry registry;
    register_namespace(registry);
    return registry;
  }();
  if (!op::is_snapshot_query(query.operation())) {
    return make_error(ErrorCode::kInvalidArgument, "operation {} cannot run on a snapshot",
                      query.operation());
  }
  const SnapshotReader snapshot = TRY(SnapshotReader::open(context.store, query.snapshot()));
  pb::SnapshotQueryReply reply;
  if (query.operation() == op::kGetLayout.id) {
    reply.set_body(TRY(get_snapshot_layout(context, snapshot, query.body())));
    return reply;
  }
  if (!context.caller.is_administrator())
    return make_error(ErrorCode::kPermissionDenied, "only root may query a snapshot's namespace");
  // A snapshot never changes, so the leases that the handler offers are dropped with this context.
  QueryContext snapshot_context{snapshot, context.cluster, context.shard, context.time_ns,
                                context.caller};
  reply.set_body(
      TRY(namespace_registry.handlers.at(query.operation()).query(snapshot_context, query.body())));
  return reply;
}

}  // namespace

void register_snapshots(Registry& registry) {
  subscribe_to_mutation<InodeStored>(registry.hooks, preserve_inode);
  subscribe_to_mutation<RangeReplaced>(registry.hooks, preserve_replaced_range);
  registry.add_query(op::kGetShardSnapshots, get_shard_snapshots);
  registry.add_long_query(op::kQuerySnapshot, query_snapshot);
  register_snapshot_pause(registry);
  register_snapshot_sweep(registry);
  register_snapshot_catalog(registry);
  registry.add_service<SnapshotCoordinator, SnapshotCatalogChanged>();
  registry.add_leader_call(op::kCreateSnapshot, &SnapshotCoordinator::create_snapshot);
}

}  // namespace exnode::meta
