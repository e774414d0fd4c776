#pragma once

#include "meta/context.h"
#include "meta/namespace/file_summaries.h"
#include "meta/namespace/policy_pages.h"

namespace exnode::meta {

/// Changes the policies of many inodes within one command, fastest in inode order. From format
/// version 4 on, it writes policy pages in place of the files' records.
class BulkPolicyEditor {
 public:
  /// `summaries` is a serialized pb::FileSummaries, or empty.
  BulkPolicyEditor(CommandContext& context, std::string_view summaries)
      : context_(context), pages_(context.store), summaries_(summaries) {}

  /// Sees the changes that are not flushed yet. For a regular file, it returns only the summary,
  /// whether that is from the store or from the command, so all replicas see the same fields.
  std::optional<pb::Inode> find_inode(InodeId id);
  /// As store_inode_policy, for a result of find_inode whose policy epoch has advanced.
  void store_policy(const pb::Inode& inode);
  /// Likewise for any other change of the policy fields.
  void store_record(const pb::Inode& inode);
  void flush() { pages_.flush(); }

 private:
  CommandContext& context_;
  PolicyPageEditor pages_;
  FileSummaryReader summaries_;
};

}  // namespace exnode::meta
