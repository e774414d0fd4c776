#pragma once

#include <random>
#include <string>
#include <vector>

#include "common/file.h"
#include "workload/data_set.h"

namespace exnode::workload {

/// The system calls of researchers' jobs, with every answer checked. Files are chosen by a Zipf
/// distribution, and mounts uniformly. Thread-safe.
class JobOperations {
 public:
  using Random = std::mt19937_64;
  using Operation = Status (JobOperations::*)(Random&);

  static constexpr size_t kStreamSize = size_t{8} << 20;

  /// Returns the operation of a class such as "read", or null.
  static Operation find_operation(std::string_view name);

  /// `roots` is the data set's directory through each mount.
  JobOperations(DataSet& data_set, std::vector<std::filesystem::path> roots);

  /// Opens the handles that all later data operations use.
  Status open_files();
  /// Returns whether the class needs, but the data set lacks, a file of the size that it reads.
  bool lacks_files_for(std::string_view name) const {
    if (name == "scan")
      return hot_files_.empty() || hot_files_[0].model->initial_size < kStreamSize;
    return hot_files_.empty() && (name == "read" || name == "rewrite" || name == "append");
  }
  /// Checks the files that the "create" and "checkpoint" classes wrote.
  Status verify_created_files();

 private:
  struct HotFile {
    FileModel* model = nullptr;
    std::vector<FileDescriptor> handles;  ///< One for each mount.
    std::vector<FileDescriptor> append_handles;
  };

  /// Reads one block past the page cache. It must be no older than the last acknowledged rewrite.
  Status read_block(Random& random);
  Status scan_range(Random& random);        ///< Reads kStreamSize bytes likewise.
  Status write_checkpoint(Random& random);  ///< Creates a file of kStreamSize bytes.
  Status rewrite_block(Random& random);     ///< With fsync.
  Status append_block(Random& random);      ///< With fsync.
  Status create_file(Random& random);       ///< 16 KiB, written and closed.
  Status stat_file(Random& random);
  Status change_mode(Random& random);
  Status rename_file(Random& random);     ///< To a temporary name and back.
  Status list_directory(Random& random);  ///< As `ls -l` of up to 1,000 files.

  Status read_blocks(const HotFile& file, std::span<char> output, Random& random);
  HotFile& select_hot_file(Random& random);
  const std::filesystem::path& select_root(Random& random) const;
  /// Selects any file of the data set from one of two disjoint halves.
  FileModel& select_file(Random& random, size_t parity);

  std::deque<FileModel>& files_;
  std::vector<std::filesystem::path> roots_;
  std::vector<HotFile> hot_files_;
  std::vector<double> cumulative_weights_;
  std::atomic<uint64_t> created_count_ = 0;
  std::atomic<uint64_t> checkpoint_count_ = 0;
};

}  // namespace exnode::workload
