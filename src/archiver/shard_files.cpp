#include "archiver/shard_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <set>

#include "common/buffer.h"
#include "common/crc32c.h"
#include "common/file.h"
#include "common/random.h"

namespace exnode::archiver {
namespace {

constexpr size_t kChunkSize = kMiB;

/// Reads up to `size_limit` bytes of `path`, and describes those.
Result<pb::ArchiveFile> read_chunks(const std::filesystem::path& path, uint64_t size_limit,
                                    absl::FunctionRef<Status(std::string_view)> consume) {
  const FileDescriptor descriptor = TRY(open_file(path, O_RDONLY));
  posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
  pb::ArchiveFile file;
  file.set_name(path.filename());
  std::string chunk(std::min(kChunkSize, size_limit), '\0');
  while (file.size() < size_limit) {
    const std::span output(chunk.data(), std::min(chunk.size(), size_limit - file.size()));
    const std::string_view bytes(chunk.data(), TRY(read_at(descriptor.get(), output, file.size())));
    if (bytes.empty()) break;
    TRY(consume(bytes));
    file.set_size(file.size() + bytes.size());
    file.set_crc32c(compute_crc32c(bytes, file.crc32c()));
  }
  return file;
}

Status sync_file(const FileDescriptor& descriptor, const std::filesystem::path& path) {
  if (fdatasync(descriptor.get()) != 0) return make_system_error("sync", path.native());
  return {};
}

}  // namespace

Status read_archive_file(const std::filesystem::path& directory, const pb::ArchiveFile& file,
                         absl::FunctionRef<Status(std::string_view)> consume) {
  const std::filesystem::path path = directory / file.name();
  const pb::ArchiveFile stored = TRY(read_chunks(path, file.size(), consume));
  if (stored.size() == file.size() && stored.crc32c() == file.crc32c()) return {};
  return make_error(ErrorCode::kCorrupt,
                    "{} is corrupt: it has {} bytes with checksum {:08x}, expected {} with {:08x}",
                    path.native(), stored.size(), stored.crc32c(), file.size(), file.crc32c());
}

Status copy_archive_file(const std::filesystem::path& directory, const pb::ArchiveFile& file,
                         const std::filesystem::path& output_directory) {
  const std::filesystem::path path = output_directory / file.name();
  const FileDescriptor output = TRY(open_file(path, O_WRONLY | O_CREAT | O_EXCL));
  uint64_t offset = 0;
  TRY(read_archive_file(directory, file, [&](std::string_view bytes) {
    return write_at(output.get(), bytes, std::exchange(offset, offset + bytes.size()));
  }));
  return sync_file(output, path);
}

Result<pb::ArchiveFile> describe_file(const std::filesystem::path& path) {
  return read_chunks(path, UINT64_MAX, [](std::string_view) { return Status(); });
}

Status append_to_archive_file(const std::filesystem::path& directory, pb::ArchiveFile& file,
                              std::string_view bytes) {
  TRY(exnode::create_directories(directory));
  const std::filesystem::path path = directory / file.name();
  const FileDescriptor descriptor = TRY(open_file(path, O_WRONLY | O_CREAT));
  if (const off_t size = lseek(descriptor.get(), 0, SEEK_END); std::cmp_less(size, file.size())) {
    return make_error(ErrorCode::kCorrupt, "{} is corrupt: it has {} bytes, expected {}",
                      path.native(), size, file.size());
  }
  TRY(write_at(descriptor.get(), bytes, file.size()));
  TRY(sync_file(descriptor, path));
  if (file.size() == 0) TRY(sync_directory(directory));
  file.set_size(file.size() + bytes.size());
  file.set_crc32c(compute_crc32c(bytes, file.crc32c()));
  return {};
}

std::string generate_file_name(std::string_view extension) {
  return fmt::format("{:016x}.{}", generate_random_id(), extension);
}

Status verify_shard_files(const std::filesystem::path& directory, const pb::ArchivedShard& shard,
                          const std::stop_token& stop_token) {
  const auto check_stop = [&](std::string_view) { return check_not_stopped(stop_token); };
  for (const pb::ArchiveFile& file : shard.checkpoint_files())
    TRY(read_archive_file(directory / shard.checkpoint_name(), file, check_stop));
  for (const pb::ArchiveFile& file : shard.change_files())
    TRY(read_archive_file(directory, file, check_stop));
  return {};
}

Status remove_unreferenced_files(const std::filesystem::path& directory,
                                 std::initializer_list<const pb::ArchivedShard*> versions) {
  std::set<std::string> names;
  for (const pb::ArchivedShard* version : versions) {
    names.insert(version->checkpoint_name());
    for (const pb::ArchiveFile& file : version->change_files()) names.insert(file.name());
  }
  for (const std::filesystem::path& path : TRY(list_directory(directory))) {
    if (!names.contains(path.filename())) TRY(remove_tree(path));
  }
  return {};
}

uint64_t sum_file_sizes(const google::protobuf::RepeatedPtrField<pb::ArchiveFile>& files) {
  uint64_t byte_count = 0;
  for (const pb::ArchiveFile& file : files) byte_count += file.size();
  return byte_count;
}

Result<std::vector<std::filesystem::path>> list_directory(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (!error || error == std::errc::no_such_file_or_directory) return paths;
  return make_error(ErrorCode::kIo, "cannot list {}: {}", directory.native(), error.message());
}

Status remove_tree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (!error) return {};
  return make_error(ErrorCode::kIo, "cannot remove {}: {}", path.native(), error.message());
}

Status rename_path(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (::rename(source.c_str(), target.c_str()) != 0)
    return make_system_error("rename", source.native());
  return sync_directory(target.parent_path());
}

}  // namespace exnode::archiver
