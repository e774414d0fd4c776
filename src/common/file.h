#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "common/error.h"

namespace exnode {

/// Owns a file descriptor.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }

 private:
  int descriptor_;
};

/// Opens `path` with `flags` and O_CLOEXEC.
Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode = 0600);

/// Writes all of `bytes`, continuing after short writes.
Status write_at(int descriptor, std::string_view bytes, uint64_t offset);

/// Fills `output`; returns a smaller count only at the end of the file.
Result<size_t> read_at(int descriptor, std::span<char> output, uint64_t offset);

Result<std::string> read_file(const std::filesystem::path& path);

/// Replaces `path` atomically and durably.
Status replace_file(const std::filesystem::path& path, std::string_view contents,
                    mode_t mode = 0600);

Status sync_directory(const std::filesystem::path& path);

/// Creates `path` and its missing ancestors durably.
Status create_directories(const std::filesystem::path& path);

}  // namespace exnode
