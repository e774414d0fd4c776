#pragma once

#include <sys/stat.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>

#include "common/error.h"

namespace exnode::workload {

inline constexpr size_t kBlockSize = 4096;

/// Calls `function` with each index below `count` on several threads, until one call fails.
Status run_in_parallel(size_t count, const std::function<Status(size_t)>& function);

/// The expected state of one file. Its bytes are a pseudorandom function of the seed, the offset
/// and the version of the block, so no copy is kept.
struct FileModel {
  /// Twice the number of acknowledged rewrites, plus 1 while one is in flight.
  using BlockState = std::atomic<uint32_t>;

  std::filesystem::path relative_path;
  uint64_t seed = 0;
  uint64_t initial_size = 0;
  struct stat initial_status{};
  std::atomic<uint64_t> size = 0;  ///< With acknowledged appends.
  std::atomic<bool> is_appending = false;
  std::atomic<bool> is_renaming = false;
  std::atomic<bool> is_modified = false;
  /// One for each whole block of the initial size; null unless jobs use the file.
  std::unique_ptr<BlockState[]> block_states;

  /// Fills `output` with the bytes at `offset` in version `version` of their blocks.
  void generate_bytes(uint64_t offset, uint32_t version, std::span<char> output) const;
};

struct DataSetOptions {
  uint64_t seed = 0;
  uint32_t file_count = 0;
  uint64_t total_bytes = 0;
  /// Log-normal sizes, scaled to total_bytes: most files are small, and a few hold most bytes.
  bool is_heavy_tailed = false;
  /// If not 0, replaces both: log-normal sizes up to this, whose median is a sixteenth of it.
  uint64_t max_file_bytes = 0;
  /// If not 0, the files are divided among this many random trees, `tree0` and so on, whose
  /// directories have log-normal sizes. Otherwise each directory has 1,000 files.
  uint32_t tree_count = 0;
  /// Writes those files in a random order, instead of one tree after another.
  bool is_interleaved = false;
  /// The fraction of the files that are then truncated and written again.
  double overwritten_fraction = 0;
};

/// Files of fresh incompressible data.
class DataSet {
 public:
  explicit DataSet(const DataSetOptions& options);

  /// Writes and closes every file. `roots` is one directory as seen through each writing mount.
  Status write_files(std::span<const std::filesystem::path> roots);
  /// Saves what write_files has observed. A later process with the same options may call
  /// load_statuses instead of write_files, if no job has modified a file.
  Status save_statuses(const std::filesystem::path& path) const;
  Status load_statuses(const std::filesystem::path& path);
  /// Checks every byte, and each file's inode number, mode, owner, size and, unless a job modified
  /// it, mtime. Returns the number of bytes read.
  Result<uint64_t> verify_files(const std::filesystem::path& root);

  std::deque<FileModel>& get_files() { return files_; }

 private:
  double overwritten_fraction_;
  std::deque<FileModel> files_;
};

}  // namespace exnode::workload
