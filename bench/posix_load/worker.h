#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace posix_load {

struct Options {
  std::string operation;
  std::string directory;
  size_t thread_count = 1;
  size_t file_count = 0;
  size_t count = 10'000;
  double seconds = 600;
  size_t block_count = 1;
  uint64_t seed = 1;
  bool is_shared = false;
};

/// One thread's operations. Each takes its sequence number, and exits the process on an error or a
/// wrong byte. Contents depend only on the seed, the file and the offset.
class Worker {
 public:
  Worker(const Options& options, size_t index);

  // On the thread's stream file, which stays open. Random orders visit each position once.
  void write_sequentially(size_t sequence);
  void write_randomly(size_t sequence);
  void append_and_sync(size_t sequence);
  void read_sequentially(size_t sequence);
  void read_randomly(size_t sequence);
  /// Syncs the stream file if it was written, and closes it.
  void finish_stream();

  // On the small file that `sequence` names.
  void create_empty_file(size_t sequence);
  void write_file(size_t sequence);
  void write_and_sync_file(size_t sequence);
  void read_file(size_t sequence);
  void stat_file(size_t sequence);
  void chmod_file(size_t sequence);
  void rename_file(size_t sequence);
  void unlink_renamed_file(size_t sequence);

 private:
  std::string get_path(size_t sequence) const { return prefix_ + std::to_string(sequence); }
  size_t get_random_position(size_t sequence) const;
  int open_stream(int flags);
  int create_file(size_t sequence);
  /// Makes `expected_` the contents at `position`, counted in transfers.
  void stamp_blocks(uint64_t file, size_t position);
  void write_blocks(int descriptor, uint64_t file, size_t position);
  void check_blocks(int descriptor, uint64_t file, size_t position);

  const Options& options_;
  const size_t index_;
  const size_t stream_index_;
  const std::string prefix_;
  int stream_ = -1;
  bool is_stream_written_ = false;
  std::vector<uint64_t> expected_;
  std::vector<uint64_t> actual_;
};

using Operation = void (Worker::*)(size_t sequence);
const std::map<std::string, Operation>& get_operations();

}  // namespace posix_load
