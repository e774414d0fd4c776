#pragma once

#include "client/meta/meta_client.h"
#include "proto/data_changes.pb.h"

namespace exnode::client {

/// As op::kListDataChanges, but from op::kChangePageFormatVersion on, it lists as many changes as
/// the shard still has, in bounded requests.
Result<pb::ListDataChangesReply> list_all_data_changes(MetaClient& meta,
                                                       const pb::ListDataChangesRequest& query,
                                                       const CallOptions& options);

}  // namespace exnode::client
