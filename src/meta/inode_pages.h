#pragma once

#include "common/ids.h"

namespace exnode::meta {

// A page is one record for 256 inodes that were created one after another. From format version 3
// on, their IDs are 64 apart. Earlier IDs have any distance, so the pages of one block of IDs
// interleave: there is one for each remainder modulo 64.

inline constexpr uint64_t kInodesPerPage = 256;
inline constexpr uint64_t kInodeIdStride = 64;

/// Returns the lowest ID of the block of `inode`.
constexpr InodeId get_block_start(InodeId inode) {
  return inode - inode % (kInodesPerPage * kInodeIdStride);
}

/// Returns the lowest ID of the page of `inode`, which is the page's key.
constexpr InodeId get_page_start(InodeId inode) {
  return get_block_start(inode) + inode % kInodeIdStride;
}

constexpr uint64_t get_index_in_page(InodeId inode) {
  return inode / kInodeIdStride % kInodesPerPage;
}

}  // namespace exnode::meta
