#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "common/error.h"

namespace exnode::raft {

/// The numbered files of a node's log. read_file() may run concurrently with the other methods.
class LogDevice {
 public:
  virtual ~LogDevice() = default;

  /// Returns the numbers in ascending order.
  virtual std::vector<uint64_t> list_files() const = 0;
  virtual Result<uint64_t> get_file_size(uint64_t file) const = 0;
  /// Fills `output`; returns a smaller count only at the end of the file.
  virtual Result<size_t> read_file(uint64_t file, uint64_t offset,
                                   std::span<char> output) const = 0;
  /// Durably adds a file, which may hold the bytes of a released one.
  virtual Status add_file(uint64_t file) = 0;
  /// Returns once `bytes`, and all earlier writes to `file`, are durable.
  virtual Status write_file(uint64_t file, uint64_t offset, std::string_view bytes) = 0;
  /// Durably takes `file` off the list.
  virtual Status release_file(uint64_t file) = 0;
};

/// Keeps the files in `directory`, which it creates and locks. A file is recycled or written in
/// full (`file_bytes`) before its use, so that a sync has no file system metadata to write.
Result<std::unique_ptr<LogDevice>> open_log_directory(const std::filesystem::path& directory,
                                                      size_t file_bytes);

/// Opens `directory` for reading. The device ignores every change.
Result<std::unique_ptr<LogDevice>> inspect_log_directory(const std::filesystem::path& directory);

}  // namespace exnode::raft
