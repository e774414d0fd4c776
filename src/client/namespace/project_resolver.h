#pragma once

#include "client/meta/meta_client.h"

namespace exnode::client {

/// For a rename or link that has failed with EXDEV. While a tree joins or leaves a project, two of
/// its inodes can differ only because the scan has not reached one. Assigns both ahead of the scan,
/// if they are in that tree, and returns whether they now have the same project.
Result<bool> resolve_common_project(MetaClient& meta, InodeId first_inode, InodeId second_inode,
                                    const std::stop_token& stop_token);

}  // namespace exnode::client
