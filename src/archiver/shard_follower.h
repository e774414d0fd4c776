#pragma once

#include <filesystem>

#include "client/meta/meta_client.h"
#include "common/metrics.h"
#include "proto/backup.pb.h"

namespace exnode::archiver {

/// Copies one shard into its directory of the archive, and then appends the shard's change log. A
/// round calls catch_up(), request_cut() and read_to_cut() in that order, each on all shards before
/// the next. After a failure, the next round continues. Not thread-safe.
class ShardFollower {
 public:
  /// `archived` is the shard's part of the archive's restore point, or null.
  ShardFollower(client::MetaClient& meta, client::CallOptions call_options,
                pb::BackupSettings settings, std::filesystem::path directory, ShardId shard,
                const pb::ArchivedShard* archived);

  /// Reads to the end of the log, after a copy of all records if the log does not continue the
  /// files.
  Status catch_up();
  /// Also acknowledges the restore point of `restore_point_time_ns`, which must be durable.
  Status request_cut(uint64_t cut_number, int64_t restore_point_time_ns);
  /// On success, get_files() is durable and describes the shard at the cut.
  Status read_to_cut(uint64_t cut_number);
  /// Records that get_files() is now part of the durable restore point.
  void commit_files();

  /// Replaces the files of `source`, an earlier value of get_committed(), with those of `merged`.
  void install_checkpoint(const pb::ArchivedShard& source, const pb::ArchivedShard& merged);
  /// Makes later changes start a new file, so that the current ones can be merged.
  void seal_change_file() { is_last_file_sealed_ = true; }
  /// Makes the next round copy the shard again.
  void report_damage(const Error& error);
  /// Deletes the files that a commit or a new copy has replaced. No merge may be running.
  Status collect_garbage();
  void report_garbage() { has_garbage_ = true; }

  const std::filesystem::path& get_directory() const { return directory_; }
  const pb::ArchivedShard& get_files() const { return files_; }
  /// Returns the shard's part of the restore point, or null if it has none or that is damaged.
  const pb::ArchivedShard* get_committed() const { return is_intact_ ? &committed_ : nullptr; }
  /// Returns the shard's cut number at the last read.
  uint64_t get_cut_number() const { return cut_number_; }
  /// See pb::ReadChangesReply; for the last cut.
  const std::string& get_outdated_cause() const { return outdated_cause_; }

 private:
  Result<pb::ChangeCursor> attach_to_shard();
  Status copy_records(const pb::ChangeCursor& start);
  /// Returns the last reply. `cut_number` is as in pb::ReadChangesRequest.
  Result<pb::ReadChangesReply> read_changes(uint64_t cut_number);
  /// Appends `buffer_` to the files if it has at least `min_size` bytes.
  Status flush_buffer(size_t min_size);

  client::MetaClient& meta_;
  const client::CallOptions call_options_;
  const pb::BackupSettings settings_;
  const std::filesystem::path directory_;
  const ShardId shard_;
  pb::ArchivedShard committed_;
  bool is_intact_ = false;   ///< `committed_` exists, and no damage of it is known.
  pb::ArchivedShard files_;  ///< Its `end` includes `buffer_`.
  std::string buffer_;
  bool is_attached_ = false;
  bool needs_copy_ = true;
  bool is_last_file_sealed_ = false;
  bool has_garbage_ = true;
  uint64_t cut_number_ = 0;
  std::string outdated_cause_;
  prometheus::Counter& damage_count_ = get_counter(
      "exnode_archiver_damaged_shards_total", "Shards whose archived files were found damaged");
};

}  // namespace exnode::archiver
