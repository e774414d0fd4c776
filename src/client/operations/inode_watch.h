#pragma once

#include "client/operations/namespace.h"
#include "proto/inode_watch.pb.h"

namespace exnode::op {

/// Offers a lease on make_watch_key of the request.
inline constexpr Operation<pb::InodeWatch, pb::Empty> kWatchInodes{
    {123, "watch_inodes", Kind::kQuery, kMount}};

}  // namespace exnode::op
