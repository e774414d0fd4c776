#include "workload/job_operations.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <thread>

#include "common/buffer.h"

namespace exnode::workload {
namespace {

constexpr size_t kHotFileLimit = 256;
constexpr size_t kCreatedFileSize = 16384;

struct alignas(kBlockSize) Block : std::array<char, kBlockSize> {};

std::string generate_created_contents(uint64_t index, size_t size) {
  std::string contents(size, 0);
  FileModel{.seed = index << 32}.generate_bytes(0, 0, contents);
  return contents;
}

std::string get_created_name(uint64_t index, size_t size, size_t root_count) {
  return fmt::format("new{}/{}{}", index % root_count, size == kCreatedFileSize ? 'f' : 'c', index);
}

Status write_new_file(const std::vector<std::filesystem::path>& roots, uint64_t index,
                      size_t size) {
  const auto path = roots[index % roots.size()] / get_created_name(index, size, roots.size());
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0640);
  if (descriptor < 0) return make_system_error("create", path.native());
  Status status = write_at(descriptor, generate_created_contents(index, size), 0);
  if (close(descriptor) != 0) return make_system_error("close", path.native());
  return status;
}

Status verify_new_files(const std::vector<std::filesystem::path>& roots, uint64_t count,
                        size_t size) {
  return run_in_parallel(count, [&](size_t index) -> Status {
    const auto path = roots.back() / get_created_name(index, size, roots.size());
    if (TRY(read_file(path)) == generate_created_contents(index, size)) return {};
    return make_error(ErrorCode::kCorrupt, "{} has wrong bytes", path.native());
  });
}

Status check_call(int result, std::string_view operation, const FileModel& file) {
  if (result < 0) return make_system_error(operation, file.relative_path.native());
  return {};
}

}  // namespace

JobOperations::Operation JobOperations::find_operation(std::string_view name) {
  if (name == "read") return &JobOperations::read_block;
  if (name == "scan") return &JobOperations::scan_range;
  if (name == "checkpoint") return &JobOperations::write_checkpoint;
  if (name == "rewrite") return &JobOperations::rewrite_block;
  if (name == "append") return &JobOperations::append_block;
  if (name == "create") return &JobOperations::create_file;
  if (name == "stat") return &JobOperations::stat_file;
  if (name == "chmod") return &JobOperations::change_mode;
  if (name == "rename") return &JobOperations::rename_file;
  if (name == "list") return &JobOperations::list_directory;
  return nullptr;
}

JobOperations::JobOperations(DataSet& data_set, std::vector<std::filesystem::path> roots)
    : files_(data_set.get_files()), roots_(std::move(roots)) {}

Status JobOperations::open_files() {
  std::vector<FileModel*> candidates;
  for (FileModel& file : files_) {
    if (file.initial_size >= kBlockSize) candidates.push_back(&file);
  }
  std::vector<FileModel*> by_size = candidates;
  std::ranges::stable_sort(by_size, std::greater(), &FileModel::initial_size);
  // Ranks alternate between the largest files and arbitrary ones.
  for (size_t rank = 0; rank < std::min(kHotFileLimit, 2 * candidates.size()); ++rank) {
    FileModel* model = (rank % 2 == 0 ? by_size : candidates)[rank / 2];
    if (model->block_states) continue;
    model->block_states =
        std::make_unique<FileModel::BlockState[]>(model->initial_size / kBlockSize);
    HotFile& file = hot_files_.emplace_back(model);
    for (const auto& root : roots_) {
      const auto path = root / model->relative_path;
      file.handles.push_back(TRY(open_file(path, O_RDWR | O_DIRECT)));
      file.append_handles.push_back(TRY(open_file(path, O_WRONLY | O_APPEND)));
    }
    const double previous_weight = cumulative_weights_.empty() ? 0 : cumulative_weights_.back();
    cumulative_weights_.push_back(previous_weight + 1.0 / hot_files_.size());
  }
  for (size_t index = 0; index < roots_.size(); ++index) {
    std::filesystem::create_directory(roots_[0] / fmt::format("new{}", index));
  }
  return {};
}

JobOperations::HotFile& JobOperations::select_hot_file(Random& random) {
  const double weight = std::uniform_real_distribution(0.0, cumulative_weights_.back())(random);
  return hot_files_[std::ranges::lower_bound(cumulative_weights_, weight) -
                    cumulative_weights_.begin()];
}

const std::filesystem::path& JobOperations::select_root(Random& random) const {
  return roots_[random() % roots_.size()];
}

FileModel& JobOperations::select_file(Random& random, size_t parity) {
  const size_t even_index = random() % files_.size() / 2 * 2;
  // With an even number of directories, the index's own parity would select half of them.
  const size_t offset = (parity + std::popcount(even_index)) % 2;
  return files_[std::min(files_.size() - 1, even_index + offset)];
}

Status JobOperations::read_block(Random& random) {
  Block block{};
  return read_blocks(select_hot_file(random), block, random);
}

Status JobOperations::scan_range(Random& random) {
  const HotFile* file = &select_hot_file(random);
  while (file->model->initial_size < kStreamSize) file = &select_hot_file(random);
  thread_local const Buffer buffer = Buffer::allocate(kStreamSize);
  return read_blocks(*file, buffer.get_span(), random);
}

Status JobOperations::read_blocks(const HotFile& file, std::span<char> output, Random& random) {
  const FileModel& model = *file.model;
  const size_t block_count = output.size() / kBlockSize;
  const uint64_t first_block = random() % (model.initial_size / kBlockSize - block_count + 1);
  const std::span states(&model.block_states[first_block], block_count);
  const std::vector<uint32_t> earlier_states(states.begin(), states.end());
  TRY(read_at(file.handles[random() % roots_.size()].get(), output, first_block * kBlockSize));
  for (size_t index = 0; index < block_count; ++index) {
    const uint64_t offset = (first_block + index) * kBlockSize;
    const uint32_t oldest_version = earlier_states[index] / 2;
    const uint32_t newest_version = (states[index] + 1) / 2;
    bool is_correct = false;
    for (uint32_t version = oldest_version; version <= newest_version && !is_correct; ++version) {
      Block expected;
      model.generate_bytes(offset, version, expected);
      is_correct = std::memcmp(expected.data(), &output[index * kBlockSize], kBlockSize) == 0;
    }
    if (is_correct) continue;
    return make_error(ErrorCode::kCorrupt,
                      "{}: wrong bytes at offset={}, expected version {} to {}",
                      model.relative_path.native(), offset, oldest_version, newest_version);
  }
  return {};
}

Status JobOperations::rewrite_block(Random& random) {
  while (true) {
    const HotFile& file = select_hot_file(random);
    FileModel& model = *file.model;
    const uint64_t block_index = random() % (model.initial_size / kBlockSize);
    const uint32_t state = model.block_states[block_index].fetch_or(1);
    if (state % 2 == 1) continue;  // Another rewrite of this block is in flight.
    model.is_modified = true;
    Block block;
    model.generate_bytes(block_index * kBlockSize, state / 2 + 1, block);
    const int handle = file.handles[random() % roots_.size()].get();
    const absl::Cleanup finish = [&] { ++model.block_states[block_index]; };
    TRY(write_at(handle, {block.data(), block.size()}, block_index * kBlockSize));
    return check_call(fsync(handle), "sync", model);
  }
}

Status JobOperations::append_block(Random& random) {
  const HotFile* file = &select_hot_file(random);
  for (; file->model->is_appending.exchange(true); file = &select_hot_file(random)) {
    std::this_thread::sleep_for(std::chrono::microseconds(20));
  }
  FileModel& model = *file->model;
  const absl::Cleanup finish = [&] { model.is_appending = false; };
  model.is_modified = true;
  Block block;
  model.generate_bytes(model.size, 0, block);
  const int handle = file->append_handles[random() % roots_.size()].get();
  TRY(check_call(write(handle, block.data(), kBlockSize) == kBlockSize ? 0 : -1, "append to",
                 model));
  TRY(check_call(fsync(handle), "sync", model));
  model.size += kBlockSize;
  return {};
}

Status JobOperations::create_file(Random& /*random*/) {
  return write_new_file(roots_, created_count_++, kCreatedFileSize);
}

Status JobOperations::write_checkpoint(Random& /*random*/) {
  return write_new_file(roots_, checkpoint_count_++, kStreamSize);
}

Status JobOperations::verify_created_files() {
  TRY(verify_new_files(roots_, created_count_, kCreatedFileSize));
  return verify_new_files(roots_, checkpoint_count_, kStreamSize);
}

Status JobOperations::stat_file(Random& random) {
  const FileModel& model = select_file(random, 0);
  const uint64_t minimum_size = model.size;
  struct stat status{};
  TRY(check_call(stat((select_root(random) / model.relative_path).c_str(), &status), "stat",
                 model));
  if (status.st_ino == model.initial_status.st_ino &&
      std::cmp_greater_equal(status.st_size, minimum_size)) {
    return {};
  }
  return make_error(ErrorCode::kCorrupt, "{}: inode={} size={}, expected inode={} size>={}",
                    model.relative_path.native(), status.st_ino, status.st_size,
                    model.initial_status.st_ino, minimum_size);
}

Status JobOperations::change_mode(Random& random) {
  const FileModel& model = select_file(random, 0);
  const auto path = select_root(random) / model.relative_path;
  return check_call(chmod(path.c_str(), model.initial_status.st_mode & ALLPERMS), "chmod", model);
}

Status JobOperations::rename_file(Random& random) {
  FileModel* model = &select_file(random, 1);
  while (model->is_renaming.exchange(true)) model = &select_file(random, 1);
  const absl::Cleanup finish = [&] { model->is_renaming = false; };
  const std::string path = select_root(random) / model->relative_path;
  TRY(check_call(rename(path.c_str(), (path + ".moved").c_str()), "rename", *model));
  return check_call(rename((path + ".moved").c_str(), path.c_str()), "rename back", *model);
}

Status JobOperations::list_directory(Random& random) {
  const FileModel& model = select_file(random, 0);
  const auto path = select_root(random) / model.relative_path;
  bool is_found = false;
  for (const auto& entry : std::filesystem::directory_iterator(path.parent_path())) {
    struct stat status{};
    if (lstat(entry.path().c_str(), &status) != 0 && errno != ENOENT) {
      return make_system_error("stat", entry.path().native());
    }
    is_found |= entry.path() == path && status.st_ino == model.initial_status.st_ino;
  }
  if (is_found) return {};
  return make_error(ErrorCode::kCorrupt, "the listing lacks {}", path.native());
}

}  // namespace exnode::workload
