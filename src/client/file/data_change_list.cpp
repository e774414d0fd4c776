#include "client/file/data_change_list.h"

#include "protocol/operations/data_change_pages.h"
#include "protocol/operations/data_changes.h"

namespace exnode::client {

Result<pb::ListDataChangesReply> list_all_data_changes(MetaClient& meta,
                                                       const pb::ListDataChangesRequest& query,
                                                       const CallOptions& options) {
  const ShardId shard = get_shard(query.inode());
  if (meta.get_cluster()->get_map().format_version() < op::kChangePageFormatVersion)
    return meta.call(op::kListDataChanges, shard, query, options);
  pb::ListDataChangePageRequest request;
  *request.mutable_query() = query;
  pb::ListDataChangesReply reply;
  op::ByteRangeUnion ranges;
  op::ByteRangeUnion exact_ranges;
  for (;;) {
    const auto page = TRY(meta.call(op::kListDataChangePage, shard, request, options));
    const pb::ListDataChangesReply& changes = page.changes();
    // No page has the changes that follow the first request.
    if (!request.has_start()) reply.set_data_version(changes.data_version());
    reply.set_is_complete(changes.is_complete());
    for (const auto& range : changes.ranges()) ranges.add_range(range.begin(), range.end());
    for (const auto& range : changes.exact_ranges())
      exact_ranges.add_range(range.begin(), range.end());
    if (!page.has_next()) break;
    *request.mutable_start() = page.next();
  }
  if (reply.is_complete()) ranges.append_ranges(*reply.mutable_ranges());
  exact_ranges.append_ranges(*reply.mutable_exact_ranges());
  return reply;
}

}  // namespace exnode::client
