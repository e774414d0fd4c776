#pragma once

#include "client/namespace/namespace_client.h"
#include "mount/cache/kernel_inodes.h"
#include "mount/cache/mapped_write_filter.h"
#include "mount/cache/page_cache.h"
#include "mount/cache/self_client.h"

namespace exnode::mount {

/// Brings the kernel's pages and attributes of an inode up to date. Mappings, asynchronous reads,
/// copy_file_range, SEEK_END and ownership checks use them without asking the mount, or regardless
/// of its answer. Thread-safe. Blocks; see PageCache for where it must not run.
class InodeSynchronizer {
 public:
  InodeSynchronizer(client::NamespaceClient& names, client::FileIo& file_io, PageCache& pages,
                    MappedWriteFilter& mapped_writes, KernelInodes& kernel_inodes,
                    SelfClient& self_client)
      : names_(names),
        file_io_(file_io),
        pages_(pages),
        mapped_writes_(mapped_writes),
        kernel_inodes_(kernel_inodes),
        self_client_(self_client) {}

  KernelInodes& get_kernel_inodes() { return kernel_inodes_; }

  /// Returns whether synchronize_inode would have nothing to do. Does not block.
  bool is_synchronized(const pb::Inode& record);
  /// Drops outdated pages, then updates the attributes: the size only if the file is open.
  /// In this order, the padding of the old last page never becomes readable. Returns false if the
  /// kernel kept an old size.
  bool synchronize_inode(const pb::Inode& record, const std::stop_token& stop_token);
  /// Repeats synchronize_inode until a revocation may complete.
  void confirm_inode(const pb::Inode& record, const std::stop_token& stop_token);
  /// Drops the pages that are older than `record`, which is from FileIo::overlay_attributes.
  void validate_pages(const pb::Inode& record, const std::stop_token& stop_token);
  /// Drops outdated pages and raises the kernel's size of an open file, if that may be below the
  /// size of `record`, which is from FileIo::overlay_attributes. For a file with pages, this must
  /// precede each reply with that size, which would otherwise zero the rest of the last page at any
  /// later time.
  void extend_size(const pb::Inode& record, const std::stop_token& stop_token);
  /// For a file without a lease, whose end another mount can move. Raises the kernel's size so far
  /// that every read sends a request, until the next synchronization. Skips a file with a writable
  /// handle, as the kernel takes the offset of an append from that size.
  void hide_size(InodeId inode);
  bool is_size_hidden(InodeId inode);
  /// Must precede the reply to the GETATTR of a SEEK_END. Gives the kernel the size of `record`,
  /// and keeps hide_size from replacing that before the caller has read it.
  Status prepare_seek(const pb::Inode& record, const std::stop_token& stop_token,
                      bool waits_for_forced_reply);
  /// Must precede an extension to `size`, which would expose the stores past the end of the file.
  void drop_padding(InodeId inode, uint64_t size);
  /// Returns the newest record of the open file `inode` that this mount has seen, with its own
  /// writes.
  pb::Inode get_known_record(InodeId inode);
  /// Updates the attributes, with the size. Returns false if the kernel ignored the update.
  bool synchronize_attributes(const pb::Inode& saved_record, const std::stop_token& stop_token,
                              bool waits_for_forced_reply = true);
  /// See KernelInodes. If the lock is not free within `timeout`, continues in the background and
  /// returns true.
  bool expire_recent_sizes(InodeId inode, Duration timeout);
  /// Must precede a reply to stat. While this mount resizes the regular file `inode`, the kernel
  /// ignores replies and may report its own size instead, so this waits until that size is valid.
  Status wait_for_valid_size(InodeId inode, const std::stop_token& stop_token);
  /// Must precede the reply to a READ of pages that has found the end of the file at `end_offset`.
  /// Lowers a larger size in the kernel, which would otherwise pad the file with zeros. Returns
  /// false unless a walk confirms that within `timeout`, and nullopt if the file has grown.
  /// `attempt` counts the calls for that READ.
  std::optional<bool> lower_size(InodeId inode, uint64_t end_offset,
                                 const std::stop_token& stop_token, Duration timeout, int attempt);
  /// Spares stat that wait during a long copy to `inode`, until KernelInodes::finish_copy.
  void start_copy(InodeId inode, const std::stop_token& stop_token);

  /// Ends the kernel's attribute timeout and drops its ACLs. Does not block. Returns false for an
  /// unknown inode.
  bool invalidate_attributes(InodeId inode);
  /// Returns the extended attributes for a reply with an ACL, which the kernel keeps with no
  /// timeout.
  Result<client::MetadataCache::Xattrs> get_acl_xattrs(InodeId inode,
                                                       const std::stop_token& stop_token);
  /// Returns whether the kernel holds no ACL that is older than `record`, which is the condition
  /// for a timeout. Drops such ACLs if that is safe. Does not block.
  bool validate_acls(const pb::Inode& record);
  /// Drops the kernel's ACLs once it holds the mode and owner of `record`. Returns false for an
  /// open file that has yet to get them from its periodic check.
  bool drop_acls(const pb::Inode& record, const std::stop_token& stop_token);

  /// Walks the present path of `directory`, which moves its dentry there. Returns whether it did.
  bool walk_to_directory(InodeId directory, const std::stop_token& stop_token);
  /// Returns the inode of the kernel's dentry for `entry`, or 0 if that is absent or outdated. A
  /// request must hold the directory's lock, so that this walk cannot create another dentry.
  InodeId find_locked_entry(const client::LeaseKey& entry, const std::stop_token& stop_token);

 private:
  /// Uses at most one thread for each file.
  void schedule_expiry(InodeId inode, uint64_t change_count);
  pb::Inode overlay_record(pb::Inode record);
  KernelAttributes get_attributes(pb::Inode record);
  bool has_current_attributes(const pb::Inode& record);
  Result<SelfClient::Path> find_directory_path(InodeId directory,
                                               const std::stop_token& stop_token);

  client::NamespaceClient& names_;
  client::FileIo& file_io_;
  PageCache& pages_;
  MappedWriteFilter& mapped_writes_;
  KernelInodes& kernel_inodes_;
  SelfClient& self_client_;
  std::mutex mutex_;
  absl::flat_hash_map<InodeId, uint64_t> scheduled_expiries_;  ///< The last `change_count` of each.
};

}  // namespace exnode::mount
