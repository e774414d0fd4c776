#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "common/ids.h"
#include "proto/file_summaries.pb.h"

// A summary is a regular file's record with only the fields that a change of policy reads: its ID,
// type, owners, size, mapped bytes and policy fields. The leader reads the files of a bulk change
// off the apply thread, and sends their summaries with the command (journal/file-summaries.md).
namespace exnode::meta {

pb::Inode summarize_file(const pb::Inode& file);

/// Copies the fields that a change of policy writes.
void copy_summary_policy(const pb::Inode& summary, pb::Inode& file);

class FileSummaryWriter {
 public:
  /// The added records must reflect the log entry `read_index`, and may reflect later ones.
  explicit FileSummaryWriter(uint64_t read_index) { summaries_.set_read_index(read_index); }

  /// Ignores an inode that is not a regular file.
  void add_file(const pb::Inode& file);
  std::string serialize_summaries() const { return summaries_.SerializeAsString(); }

 private:
  pb::FileSummaries summaries_;
  InodeId last_inode_ = 0;
  absl::flat_hash_map<std::string, uint32_t> shared_field_indexes_;  ///< By serialized fields.
};

class FileSummaryReader {
 public:
  /// Malformed `bytes` count as no summaries.
  explicit FileSummaryReader(std::string_view bytes);

  uint64_t get_read_index() const { return summaries_.read_index(); }
  /// Returns the next summary and advances, if it is that of `inode`.
  std::optional<pb::Inode> take_summary(InodeId inode);

 private:
  pb::FileSummaries summaries_;
  InodeId last_inode_ = 0;
  int position_ = 0;
};

}  // namespace exnode::meta
