#pragma once

#include "proto/inode_watch.pb.h"
#include "protocol/operations/namespace.h"

namespace exnode::op {

/// Offers a lease on make_watch_key of the request.
inline constexpr Operation<pb::InodeWatch, pb::Empty> kWatchInodes{
    {123, "watch_inodes", Kind::kQuery, kMount}};

}  // namespace exnode::op
