#include "posix_load/worker.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <utility>

namespace posix_load {
namespace {

constexpr size_t kBlockSize = 4096;
constexpr size_t kBlockWordCount = kBlockSize / sizeof(uint64_t);
/// Prime, so that multiplication by it permutes any smaller range.
constexpr size_t kPermutationFactor = 2'654'435'761;

template <typename Value>
Value check_call(Value result, const char* call) {
  if (result >= 0) return result;
  std::perror(call);
  _exit(1);
}

uint64_t get_small_file_id(size_t thread_index, size_t sequence) {
  return (sequence + 1) << 16 | thread_index;
}

}  // namespace

const std::map<std::string, Operation>& get_operations() {
  static const std::map<std::string, Operation> operations{
      {"write", &Worker::write_sequentially},
      {"random-write", &Worker::write_randomly},
      {"append-fsync", &Worker::append_and_sync},
      {"read", &Worker::read_sequentially},
      {"random-read", &Worker::read_randomly},
      {"create", &Worker::create_empty_file},
      {"create-write", &Worker::write_file},
      {"create-write-fsync", &Worker::write_and_sync_file},
      {"open-read", &Worker::read_file},
      {"stat", &Worker::stat_file},
      {"chmod", &Worker::chmod_file},
      {"rename", &Worker::rename_file},
      {"unlink", &Worker::unlink_renamed_file}};
  return operations;
}

Worker::Worker(const Options& options, size_t index)
    : options_(options),
      index_(index),
      stream_index_(index % options.file_count),
      prefix_(fmt::format("{}/{}{}", options.directory, index, options.is_shared ? '_' : '/')),
      expected_(options.block_count * kBlockWordCount),
      actual_(expected_.size()) {
  // Every block has the same filler, so that writers and readers may differ in transfer size.
  for (auto block = expected_.begin(); block != expected_.end(); block += kBlockWordCount) {
    std::generate_n(block, kBlockWordCount, std::mt19937_64(options.seed));
  }
  if (options.operation.starts_with("create")) {
    std::filesystem::create_directories(std::filesystem::path(prefix_).parent_path());
  }
}

size_t Worker::get_random_position(size_t sequence) const {
  // Threads that share a file use disjoint ranges of it.
  return index_ / options_.file_count * options_.count +
         (sequence + 1) * kPermutationFactor % options_.count;
}

int Worker::open_stream(int flags) {
  if (stream_ >= 0) return stream_;
  is_stream_written_ = flags != O_RDONLY;
  const std::string path = fmt::format("{}/stream{}", options_.directory, stream_index_);
  return stream_ = check_call(open(path.c_str(), flags, 0644), "open");
}

void Worker::finish_stream() {
  if (is_stream_written_) check_call(fsync(stream_), "fsync");
  if (stream_ >= 0) check_call(close(stream_), "close");
}

void Worker::stamp_blocks(uint64_t file, size_t position) {
  for (size_t block = 0; block < options_.block_count; ++block) {
    expected_[block * kBlockWordCount] = file;
    expected_[block * kBlockWordCount + 1] = position * options_.block_count + block;
  }
}

void Worker::write_blocks(int descriptor, uint64_t file, size_t position) {
  stamp_blocks(file, position);
  const size_t size = options_.block_count * kBlockSize;
  const ssize_t written_size =
      pwrite(descriptor, expected_.data(), size, static_cast<off_t>(position * size));
  check_call(std::cmp_equal(written_size, size) ? 0 : -1, "write");
}

void Worker::check_blocks(int descriptor, uint64_t file, size_t position) {
  stamp_blocks(file, position);
  const size_t size = options_.block_count * kBlockSize;
  const ssize_t read_size = check_call(
      pread(descriptor, actual_.data(), size, static_cast<off_t>(position * size)), "read");
  if (std::cmp_equal(read_size, size) && actual_ == expected_) return;
  fmt::print(stderr, "wrong contents in directory={} file={:#x} offset={} read_size={}\n",
             options_.directory, file, position * size, read_size);
  _exit(1);
}

void Worker::write_sequentially(size_t sequence) {
  write_blocks(open_stream(O_WRONLY | O_CREAT), stream_index_, sequence);
}

void Worker::write_randomly(size_t sequence) {
  write_blocks(open_stream(O_WRONLY), stream_index_, get_random_position(sequence));
}

void Worker::append_and_sync(size_t sequence) {
  write_blocks(open_stream(O_WRONLY | O_CREAT | O_APPEND), stream_index_, sequence);
  check_call(fsync(stream_), "fsync");
}

void Worker::read_sequentially(size_t sequence) {
  check_blocks(open_stream(O_RDONLY), stream_index_, sequence);
}

void Worker::read_randomly(size_t sequence) {
  check_blocks(open_stream(O_RDONLY), stream_index_, get_random_position(sequence));
}

int Worker::create_file(size_t sequence) {
  return check_call(open(get_path(sequence).c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644), "open");
}

void Worker::create_empty_file(size_t sequence) {
  check_call(close(create_file(sequence)), "close");
}

void Worker::write_file(size_t sequence) {
  const int descriptor = create_file(sequence);
  write_blocks(descriptor, get_small_file_id(index_, sequence), 0);
  check_call(close(descriptor), "close");
}

void Worker::write_and_sync_file(size_t sequence) {
  const int descriptor = create_file(sequence);
  write_blocks(descriptor, get_small_file_id(index_, sequence), 0);
  check_call(fsync(descriptor), "fsync");
  check_call(close(descriptor), "close");
}

void Worker::read_file(size_t sequence) {
  const int descriptor = check_call(open(get_path(sequence).c_str(), O_RDONLY), "open");
  check_blocks(descriptor, get_small_file_id(index_, sequence), 0);
  check_call(close(descriptor), "close");
}

void Worker::stat_file(size_t sequence) {
  struct stat attributes{};
  check_call(stat(get_path(sequence).c_str(), &attributes), "stat");
}

void Worker::chmod_file(size_t sequence) {
  check_call(chmod(get_path(sequence).c_str(), 0600), "chmod");
}

void Worker::rename_file(size_t sequence) {
  const std::string path = get_path(sequence);
  check_call(rename(path.c_str(), (path + ".new").c_str()), "rename");
}

void Worker::unlink_renamed_file(size_t sequence) {
  check_call(unlink((get_path(sequence) + ".new").c_str()), "unlink");
}

}  // namespace posix_load
