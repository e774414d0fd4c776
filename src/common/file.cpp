#include "common/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>

namespace exnode {

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) return make_system_error("open", path.native());
  return FileDescriptor(descriptor);
}

Status write_at(int descriptor, std::string_view bytes, uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t count = pwrite(descriptor, bytes.data(), bytes.size(), offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return make_system_error("write", "to a file");
    bytes.remove_prefix(count);
    offset += count;
  }
  return {};
}

Result<size_t> read_at(int descriptor, std::span<char> output, uint64_t offset) {
  size_t total = 0;
  while (total < output.size()) {
    const ssize_t count =
        pread(descriptor, output.data() + total, output.size() - total, offset + total);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return make_system_error("read", "from a file");
    if (count == 0) break;
    total += count;
  }
  return total;
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const FileDescriptor file = TRY(open_file(path, O_RDONLY));
  std::string contents;
  std::array<char, 16384> block;
  while (true) {
    const ssize_t count = read(file.get(), block.data(), block.size());
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return make_system_error("read", path.native());
    if (count == 0) return contents;
    contents.append(block.data(), count);
  }
}

Status replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  const std::string temporary_path = path.native() + ".tmp";
  const auto directory = std::filesystem::absolute(path).parent_path();
  const FileDescriptor file =
      TRY(open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, mode));
  // Root replaces a daemon's key, for example, which the daemon must still be able to read.
  if (struct stat status{};
      geteuid() == 0 && (stat(directory.c_str(), &status) != 0 ||
                         fchown(file.get(), status.st_uid, status.st_gid) != 0)) {
    return make_system_error("set the owner of", temporary_path);
  }
  TRY(write_at(file.get(), contents, 0));
  if (fsync(file.get()) != 0) return make_system_error("sync", temporary_path);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("replace", path.native());
  }
  return sync_directory(directory);
}

Status sync_directory(const std::filesystem::path& path) {
  const FileDescriptor directory = TRY(open_file(path, O_RDONLY | O_DIRECTORY));
  if (fsync(directory.get()) != 0) return make_system_error("sync", path.native());
  return {};
}

Status create_directories(const std::filesystem::path& path) {
  if (access(path.c_str(), F_OK) == 0) return {};
  const auto parent = std::filesystem::absolute(path).parent_path();
  TRY(exnode::create_directories(parent));
  if (mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) {
    return make_system_error("create directory", path.native());
  }
  return sync_directory(parent);
}

}  // namespace exnode
