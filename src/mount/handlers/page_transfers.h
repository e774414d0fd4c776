// The steps by which requests keep the kernel's pages equal to a file's bytes.
#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// See PageCache::start_fill.
[[nodiscard]] PageCache::Hold start_fill(MountState& mount, InodeId inode, client::FileRange range);
/// Returns the reply to a READ that fills the pages of `range`.
Result<BufferList> read_pages(Request& request, const OpenFile& file, client::FileRange range,
                              client::ReadOptions options);
/// Must precede the reply to a direct READ whose bytes end at `end_offset`. They can be from a
/// change whose revocation has yet to reach the kernel's pages and size.
Status show_read_bytes(Request& request, InodeId inode, uint64_t end_offset);
/// Writes the stores in the pages `bytes` of a shared mapping. A failure becomes a lost write, and
/// no error reply: the kernel would report that only to the next close or read of any process.
Status write_pages(Request& request, const OpenFile& file, uint64_t offset, std::string_view bytes);

/// Calls `write`, which changes bytes within `range`, and drops their pages. The range of an
/// append ends at INT64_MAX.
Status change_bytes(MountState& mount, InodeId inode, client::FileHandle& contents,
                    client::FileRange range, absl::FunctionRef<Status()> write);
/// Must precede the reply that opens an O_RDWR handle; see PageCache::try_finish_copy.
void wait_for_finished_copies(MountState& mount, InodeId inode);
/// Follows a save, whose appends may have landed beyond the kernel's size.
void update_kernel_size(Request& request, InodeId inode);

/// For the request that precedes each resize. A loop of resizes would otherwise keep the kernel
/// from ever accepting a smaller size.
void prepare_resize(Request& request, InodeId inode);
/// Takes the result of a resize, and returns it once the other mounts see the change.
Result<pb::Inode> finish_resize(Request& request, InodeId inode, Result<pb::Inode> record);
/// Must precede the reply to a truncation with the result `record`, and returns the record for that
/// reply. Waits for the truncations that other mounts have announced, and delays their later ones
/// until the call has returned.
pb::Inode start_truncation_return(Request& request, pb::Inode record);

/// Saves the other files that the process of `holder` has open, to which its stores may refer.
/// SQLite locks its mapped index, and not the database or its log. No signal ends this wait.
void save_related_files(MountState& mount, const CallerInspector& holder, InodeId inode);
/// Makes the kernel write the dirty pages of `inode` back, which it does not for a lock request.
Status prepare_unlock(Request& request, InodeId inode);

}  // namespace exnode::mount
