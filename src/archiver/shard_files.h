#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <stop_token>

#include "common/error.h"
#include "proto/backup.pb.h"

// The checksummed files of one shard in an archive. `directory` is the one that holds the file or
// the shard. A function with a `stop_token` fails with kCancelled once a stop is requested.
namespace exnode::archiver {

/// Passes the bytes of `file` to `consume` in order, and then fails with kCorrupt if they differ
/// from those that were stored. It reads the disk, not the page cache.
Status read_archive_file(const std::filesystem::path& directory, const pb::ArchiveFile& file,
                         absl::FunctionRef<Status(std::string_view)> consume);

/// Durably copies `file` into `output_directory`, and verifies it.
Status copy_archive_file(const std::filesystem::path& directory, const pb::ArchiveFile& file,
                         const std::filesystem::path& output_directory);

/// Returns the name, size and checksum of a new file.
Result<pb::ArchiveFile> describe_file(const std::filesystem::path& path);

/// Durably appends `bytes`. After a failure `file` is unchanged and the call may be repeated,
/// unless it is kCorrupt: then the stored file is shorter than `file`.
Status append_to_archive_file(const std::filesystem::path& directory, pb::ArchiveFile& file,
                              std::string_view bytes);

/// Returns a name with `extension` that no file of an archive has had.
std::string generate_file_name(std::string_view extension);

Status verify_shard_files(const std::filesystem::path& directory, const pb::ArchivedShard& shard,
                          const std::stop_token& stop_token = {});

/// Deletes each entry of `directory` that none of `versions` names.
Status remove_unreferenced_files(const std::filesystem::path& directory,
                                 std::initializer_list<const pb::ArchivedShard*> versions);

uint64_t sum_file_sizes(const google::protobuf::RepeatedPtrField<pb::ArchiveFile>& files);

inline uint64_t get_archived_size(const pb::ArchivedShard& shard) {
  return sum_file_sizes(shard.checkpoint_files()) + sum_file_sizes(shard.change_files());
}

/// Returns the paths in `directory`, which are none if it does not exist.
Result<std::vector<std::filesystem::path>> list_directory(const std::filesystem::path& directory);
Status remove_tree(const std::filesystem::path& path);
/// Durable.
Status rename_path(const std::filesystem::path& source, const std::filesystem::path& target);

inline Status check_not_stopped(const std::stop_token& stop_token) {
  if (!stop_token.stop_requested()) return {};
  return make_error(ErrorCode::kCancelled, "the archiver is stopping");
}

}  // namespace exnode::archiver
