// The one check of who may call what. Each operation declares its callers in its descriptor.
#pragma once

#include <optional>

#include "proto/meta.pb.h"
#include "protocol/operations/operation.h"
#include "rpc/credentials.h"

namespace exnode::client {

/// Fails with kPermissionDenied unless `peer` may call `operation`, for `user` if that is set.
/// Ownership (op::kOwner) depends on the shard's state, so meta::Registry checks that.
Status check_access(const op::Descriptor& operation, const rpc::Identity& peer,
                    std::optional<uint32_t> user, const pb::UserRights& rights);

}  // namespace exnode::client
