#include "archiver/shard_follower.h"

#include <spdlog/spdlog.h>

#include "archiver/shard_files.h"
#include "common/buffer.h"
#include "protocol/operations/backup.h"

namespace exnode::archiver {
namespace {

constexpr size_t kMaxBufferSize = 4 * kMiB;
/// A change file is replayed from memory.
constexpr size_t kMaxChangeFileSize = 32 * kMiB;

/// Returns whether `later` has the files of `earlier`, and possibly more changes.
bool extends_files(const pb::ArchivedShard& later, const pb::ArchivedShard& earlier) {
  return later.checkpoint_name() == earlier.checkpoint_name() &&
         (earlier.change_files().empty() ||
          (!later.change_files().empty() &&
           later.change_files(0).name() == earlier.change_files(0).name()));
}

}  // namespace

ShardFollower::ShardFollower(client::MetaClient& meta, client::CallOptions call_options,
                             pb::BackupSettings settings, std::filesystem::path directory,
                             ShardId shard, const pb::ArchivedShard* archived)
    : meta_(meta),
      call_options_(std::move(call_options)),
      settings_(std::move(settings)),
      directory_(std::move(directory)),
      shard_(shard) {
  if (archived == nullptr) return;
  committed_ = files_ = *archived;
  is_intact_ = true;
  needs_copy_ = false;
}

Status ShardFollower::catch_up() {
  if (!needs_copy_) {
    if (!is_attached_) TRY(attach_to_shard());
    const auto reply = read_changes(0);
    if (reply) return {};
    if (reply.error().code != ErrorCode::kNotFound) return std::unexpected(reply.error());
  }
  // While the shard refuses this archive, the files stay, as the shard's history may return.
  TRY(copy_records(TRY(attach_to_shard())));
  TRY(read_changes(0));
  return {};
}

Status ShardFollower::request_cut(uint64_t cut_number, int64_t restore_point_time_ns) {
  pb::CutBackupRequest request;
  request.set_archive_id(settings_.archive_id());
  request.set_cut_number(cut_number);
  if (is_intact_) {
    *request.mutable_archived_end() = committed_.end();
    request.set_restore_point_time_ns(restore_point_time_ns);
  }
  TRY(meta_.call(op::kCutBackup, shard_, request, call_options_));
  return {};
}

Status ShardFollower::read_to_cut(uint64_t cut_number) {
  const pb::ReadChangesReply reply = TRY(read_changes(cut_number));
  if (!reply.has_cut_position())
    return make_error(ErrorCode::kConflict, "the change log lacks cut {}", cut_number);
  *files_.mutable_cut_position() = reply.cut_position();
  files_.set_cut_command_index(reply.cut_command_index());
  *files_.mutable_mark_times_ns() = reply.mark_times_ns();
  outdated_cause_ = reply.outdated_cause();
  return flush_buffer(1);
}

void ShardFollower::commit_files() {
  has_garbage_ |= !extends_files(files_, committed_);
  committed_ = files_;
  is_intact_ = true;
}

void ShardFollower::install_checkpoint(const pb::ArchivedShard& source,
                                       const pb::ArchivedShard& merged) {
  if (!extends_files(files_, source)) return report_garbage();
  files_.set_checkpoint_name(merged.checkpoint_name());
  *files_.mutable_checkpoint_files() = merged.checkpoint_files();
  files_.mutable_change_files()->DeleteSubrange(0, source.change_files_size());
}

void ShardFollower::report_damage(const Error& error) {
  spdlog::error("the backup of shard {} is damaged, so it is copied again: {}", shard_, error);
  damage_count_.Increment();
  is_intact_ = false;
  needs_copy_ = true;
}

Status ShardFollower::collect_garbage() {
  if (has_garbage_) TRY(remove_unreferenced_files(directory_, {&committed_, &files_}));
  has_garbage_ = false;
  return {};
}

Result<pb::ChangeCursor> ShardFollower::attach_to_shard() {
  pb::AttachArchiverRequest request;
  *request.mutable_settings() = settings_;
  if (is_intact_) {
    *request.mutable_archived_position() = committed_.cut_position();
    request.mutable_archived_position()->set_index(committed_.cut_position().index() - 1);
    request.set_archived_command_index(committed_.cut_command_index());
  }
  auto end = meta_.call(op::kAttachArchiver, shard_, request, call_options_);
  is_attached_ = end.has_value();
  return end;
}

/// The pages are of different states, all after `start`. Each key that differs between them is
/// written again by the log, so the files are consistent at any cut after the last page.
Status ShardFollower::copy_records(const pb::ChangeCursor& start) {
  spdlog::info("copying all records of shard {}", shard_);
  needs_copy_ = has_garbage_ = true;
  buffer_.clear();
  files_.Clear();
  files_.set_shard(shard_);
  *files_.mutable_end() = start;
  client::CallOptions options = call_options_;
  options.timeout = client::kDefaultCallTimeout;  // A failure discards the pages so far.
  pb::ReadRecordsRequest request;
  do {
    TRY(flush_buffer(kMaxBufferSize));
    const pb::ReadRecordsReply page = TRY(meta_.call(op::kReadRecords, shard_, request, options));
    buffer_.append(page.changes());
    request.set_start(page.next_start());
  } while (!request.start().empty());
  needs_copy_ = false;
  return {};
}

Result<pb::ReadChangesReply> ShardFollower::read_changes(uint64_t cut_number) {
  pb::ReadChangesRequest request;
  request.set_archive_id(settings_.archive_id());
  request.set_cut_number(cut_number);
  std::string partial_record;  // The buffer must end at `files_.end()`, also after a failure.
  while (true) {
    TRY(flush_buffer(kMaxBufferSize));
    *request.mutable_start() = files_.end();
    request.set_record_offset(partial_record.size());
    pb::ReadChangesReply reply = TRY(meta_.call(op::kReadChanges, shard_, request, call_options_));
    if (reply.next_record_offset() != 0) {
      partial_record.append(reply.changes());
      continue;
    }
    // A node of an earlier release may have become the leader, and have sent the whole record.
    if (reply.is_continuation()) buffer_.append(partial_record);
    partial_record = std::string();
    buffer_.append(reply.changes());
    *files_.mutable_end() = reply.end();
    cut_number_ = reply.cut_number();
    if (!reply.has_more()) return reply;
  }
}

Status ShardFollower::flush_buffer(size_t min_size) {
  if (buffer_.size() < min_size) return {};
  auto& change_files = *files_.mutable_change_files();
  if (std::exchange(is_last_file_sealed_, false) || change_files.empty() ||
      change_files.rbegin()->size() >= kMaxChangeFileSize) {
    change_files.Add()->set_name(generate_file_name("changes"));
  }
  Status status = append_to_archive_file(directory_, *change_files.rbegin(), buffer_);
  if (status) buffer_ = std::string();
  if (!status && status.error().code == ErrorCode::kCorrupt) report_damage(status.error());
  return status;
}

}  // namespace exnode::archiver
