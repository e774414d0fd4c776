#include "workload/data_set.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <future>
#include <numeric>
#include <random>
#include <set>

#include "common/buffer.h"
#include "common/file.h"

namespace exnode::workload {
namespace {

constexpr size_t kMinThreadCount = 32;
/// Many small files need many threads, so that their commits share log writes.
constexpr size_t kMaxThreadCount = 256;
constexpr uint32_t kFilesPerDirectory = 1000;

uint64_t mix_bits(uint64_t value) {
  const auto product = static_cast<unsigned __int128>(value) * (value ^ 0x9e3779b97f4a7c15);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

/// Calls `function` with each file and a 1 MiB buffer. Threads work in different directories.
Status process_files(std::deque<FileModel>& files, const auto& function) {
  return run_in_parallel(files.size(), [&](size_t index) -> Status {
    thread_local const Buffer buffer = Buffer::allocate(kMiB);
    const Status status = function(files[index], buffer.get_span());
    if (status) return {};
    return make_error(status.error().code, "{}: {}", files[index].relative_path.native(),
                      status.error());
  });
}

Status compare_status(const FileModel& file, const struct stat& actual) {
  const struct stat& expected = file.initial_status;
  const auto get_fields = [&](const struct stat& status, uint64_t size) {
    const timespec mtime = file.is_modified ? timespec{} : status.st_mtim;
    return fmt::format("inode={} mode={:o} owner={}:{} size={} mtime={}.{:09}", status.st_ino,
                       status.st_mode, status.st_uid, status.st_gid, size, mtime.tv_sec,
                       mtime.tv_nsec);
  };
  if (get_fields(actual, actual.st_size) == get_fields(expected, file.size)) return {};
  return make_error(ErrorCode::kCorrupt, "has {}, expected {}", get_fields(actual, actual.st_size),
                    get_fields(expected, file.size));
}

Status compare_bytes(const FileModel& file, uint64_t offset, std::span<const char> bytes) {
  std::array<char, kBlockSize> expected;
  for (size_t start = 0; start < bytes.size(); start += kBlockSize) {
    const size_t length = std::min(kBlockSize, bytes.size() - start);
    const uint64_t block_index = (offset + start) / kBlockSize;
    const bool has_state = file.block_states && block_index < file.initial_size / kBlockSize;
    const uint32_t version = has_state ? file.block_states[block_index] / 2 : 0;
    file.generate_bytes(offset + start, version, {expected.data(), length});
    if (std::memcmp(expected.data(), bytes.data() + start, length) != 0) {
      return make_error(ErrorCode::kCorrupt, "wrong bytes at offset={}, expected version={}",
                        offset + start, version);
    }
  }
  return {};
}

/// Returns the directory of each file, in the order of writing.
std::vector<std::string> generate_trees(const DataSetOptions& options, std::mt19937_64& random) {
  // The median directory has 7 files, and half of the files are in directories of over 300.
  std::lognormal_distribution<double> size_distribution(2, 2);
  std::vector<std::string> file_directories;
  for (uint64_t tree_index = 0; tree_index < options.tree_count; ++tree_index) {
    const size_t end_index = options.file_count * (tree_index + 1) / options.tree_count;
    std::vector<std::string> directories{fmt::format("tree{}", tree_index)};
    while (file_directories.size() < end_index) {
      const auto size =
          static_cast<size_t>(std::clamp(size_distribution(random), 1.0, 2.0 * kFilesPerDirectory));
      file_directories.resize(std::min(file_directories.size() + size, end_index),
                              directories.back());
      directories.push_back(
          fmt::format("{}/d{}", directories[random() % directories.size()], directories.size()));
    }
  }
  if (options.is_interleaved) std::ranges::shuffle(file_directories, random);
  return file_directories;
}

Status write_file(const std::filesystem::path& root, int flags, FileModel& file,
                  std::span<char> buffer) {
  const FileDescriptor output = TRY(open_file(root / file.relative_path, O_WRONLY | flags, 0640));
  for (uint64_t offset = 0; offset < file.size; offset += buffer.size()) {
    const auto bytes = buffer.first(std::min<uint64_t>(buffer.size(), file.size - offset));
    file.generate_bytes(offset, 0, bytes);
    TRY(write_at(output.get(), {bytes.data(), bytes.size()}, offset));
  }
  if (fsync(output.get()) != 0) return make_system_error("sync", "the file");
  if (fstat(output.get(), &file.initial_status) != 0) return make_system_error("stat", "the file");
  return {};
}

}  // namespace

Status run_in_parallel(size_t count, const std::function<Status(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  const auto run_worker = [&]() -> Status {
    for (size_t index = next_index++; index < count; index = next_index++) {
      if (Status status = function(index); !status) {
        next_index = count;
        return status;
      }
    }
    return {};
  };
  std::vector<std::future<Status>> workers(
      std::clamp(count / kFilesPerDirectory, kMinThreadCount, kMaxThreadCount));
  for (auto& worker : workers) worker = std::async(std::launch::async, run_worker);
  for (auto& worker : workers) TRY(worker.get());
  return {};
}

void FileModel::generate_bytes(uint64_t offset, uint32_t version, std::span<char> output) const {
  const uint64_t key = mix_bits(seed + version);
  for (size_t index = 0; index < output.size();) {
    const uint64_t word = mix_bits(key + (offset + index) / 8 * 0xa0761d6478bd642f);
    const size_t skipped_count = (offset + index) % 8;
    const size_t count = std::min(8 - skipped_count, output.size() - index);
    if (count == 8) {
      std::memcpy(&output[index], &word, 8);
    } else {
      std::memcpy(&output[index], reinterpret_cast<const char*>(&word) + skipped_count, count);
    }
    index += count;
  }
}

DataSet::DataSet(const DataSetOptions& options)
    : overwritten_fraction_(options.overwritten_fraction), files_(options.file_count) {
  std::mt19937_64 random(options.seed);
  std::vector<double> weights(options.file_count, 1);
  std::lognormal_distribution<double> distribution(0, 3);
  if (options.is_heavy_tailed) {
    // The cap keeps one outlier from being most of a small data set.
    for (double& weight : weights) weight = std::min(distribution(random), 30000.0);
  }
  double scale = options.total_bytes / std::reduce(weights.begin(), weights.end());
  if (options.max_file_bytes != 0) {
    std::lognormal_distribution<double> small_distribution(0, 1.5);
    for (double& weight : weights) weight = std::clamp(small_distribution(random), 0.01, 16.0);
    scale = options.max_file_bytes / 16.0;
  }
  const uint32_t directory_count = (options.file_count - 1) / kFilesPerDirectory + 1;
  const std::vector<std::string> directories = generate_trees(options, random);
  for (uint32_t index = 0; index < options.file_count; ++index) {
    FileModel& file = files_[index];
    file.relative_path = directories.empty()
                             ? fmt::format("d{}/f{}", index % directory_count, index)
                             : fmt::format("{}/f{}", directories[index], index);
    file.seed = random();
    file.size = file.initial_size = std::llround(weights[index] * scale);
  }
}

Status DataSet::write_files(std::span<const std::filesystem::path> roots) {
  std::set<std::filesystem::path> directories;
  for (const FileModel& file : files_) directories.insert(file.relative_path.parent_path());
  for (const auto& directory : directories)
    std::filesystem::create_directories(roots[0] / directory);
  const auto get_root = [&](const FileModel& file) {
    return roots[hash_value(file.relative_path.parent_path()) % roots.size()];
  };
  TRY(process_files(files_, [&](FileModel& file, std::span<char> buffer) {
    return write_file(get_root(file), O_CREAT | O_EXCL, file, buffer);
  }));
  return process_files(files_, [&](FileModel& file, std::span<char> buffer) -> Status {
    if (static_cast<double>(file.seed % 1000) >= overwritten_fraction_ * 1000) return {};
    return write_file(get_root(file), O_TRUNC, file, buffer);
  });
}

Status DataSet::save_statuses(const std::filesystem::path& path) const {
  std::string bytes;
  for (const FileModel& file : files_) {
    bytes.append(reinterpret_cast<const char*>(&file.initial_status), sizeof(struct stat));
  }
  return replace_file(path, bytes);
}

Status DataSet::load_statuses(const std::filesystem::path& path) {
  const std::string bytes = TRY(read_file(path));
  if (bytes.size() != files_.size() * sizeof(struct stat)) {
    return make_error(ErrorCode::kInvalidArgument, "{} describes {} files, expected {}",
                      path.native(), bytes.size() / sizeof(struct stat), files_.size());
  }
  for (size_t index = 0; index < files_.size(); ++index) {
    std::memcpy(&files_[index].initial_status, &bytes[index * sizeof(struct stat)],
                sizeof(struct stat));
  }
  return {};
}

Result<uint64_t> DataSet::verify_files(const std::filesystem::path& root) {
  std::atomic<uint64_t> verified_bytes = 0;
  TRY(process_files(files_, [&](FileModel& file, std::span<char> buffer) -> Status {
    // O_DIRECT, so that the page cache cannot answer for the depots.
    const FileDescriptor input = TRY(open_file(root / file.relative_path, O_RDONLY | O_DIRECT));
    struct stat status{};
    if (fstat(input.get(), &status) != 0) return make_system_error("stat", "the file");
    TRY(compare_status(file, status));
    for (uint64_t offset = 0; offset < file.size; offset += buffer.size()) {
      const size_t expected_count = std::min<uint64_t>(buffer.size(), file.size - offset);
      const size_t request_size = (expected_count + kBlockSize - 1) / kBlockSize * kBlockSize;
      const ssize_t count = pread(input.get(), buffer.data(), request_size, offset);
      if (count < 0) return make_system_error("read", fmt::format("offset={}", offset));
      if (std::cmp_not_equal(count, expected_count)) {
        return make_error(ErrorCode::kCorrupt, "read {} bytes at offset={}, expected {}", count,
                          offset, expected_count);
      }
      TRY(compare_bytes(file, offset, buffer.first(count)));
      verified_bytes += count;
    }
    return {};
  }));
  return verified_bytes.load();
}

}  // namespace exnode::workload
