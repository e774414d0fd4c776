#include "depot/journal.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "common/crc32c.h"
#include "common/random.h"

namespace exnode::depot {
namespace {

// A file grows by its own size in zeros, within these limits, so that most commits overwrite
// allocated blocks.
constexpr uint64_t kMinGrowthSize = 256 * kKiB;
constexpr uint64_t kMaxGrowthSize = kMiB;
// While checkpoints lag or fail, a file may grow to this multiple of its nominal size.
constexpr size_t kMaxOverflowFactor = 8;
constexpr size_t kMaxBatchRecordCount = 128;

/// Starts a batch. Each batch starts a block, so a torn one shares no block with an earlier one.
struct BatchHeader {
  uint32_t checksum;  ///< Covers the rest of the batch.
  uint32_t size;      ///< Includes this header; excludes the padding.
  /// Equal within one use of a file, and unpredictable, so that leftovers never pass for a batch.
  uint64_t generation;
};

struct RecordHeader {
  IndexRecord state;
  uint64_t size;  ///< Of the bytes that follow.
};

template <typename T>
T load_struct(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

/// The array is never written, so it takes no memory and no page fault allocates any.
std::string_view get_zeros(size_t size) {
  alignas(kBlockSize) static std::array<char, kMaxGrowthSize> zeros;
  return {zeros.data(), size};
}

uint32_t compute_batch_checksum(std::string_view batch) {
  return compute_crc32c(batch.substr(sizeof(BatchHeader::checksum)));
}

/// Returns the valid batch at `offset`, or an empty buffer.
Result<Buffer> read_batch(int descriptor, uint64_t offset, uint64_t file_size) {
  if (offset + kBlockSize > file_size) return Buffer();
  Buffer batch = Buffer::allocate(kBlockSize);
  TRY(read_at(descriptor, batch.get_span(), offset));
  const auto header = load_struct<BatchHeader>(batch.data());
  if (header.size <= sizeof header || header.size > file_size - offset) return Buffer();
  if (header.size > kBlockSize) {
    batch = Buffer::allocate(round_up_to_block(header.size));
    TRY(read_at(descriptor, batch.get_span(), offset));
  }
  batch = batch.get_slice(0, header.size);
  return compute_batch_checksum(batch.get_view()) == header.checksum ? batch : Buffer();
}

Result<std::vector<JournalRecord>> decode_batch(const Buffer& batch) {
  std::vector<JournalRecord> records;
  for (size_t offset = sizeof(BatchHeader); offset + sizeof(RecordHeader) <= batch.size();) {
    const auto header = load_struct<RecordHeader>(batch.data() + offset);
    if (header.size > batch.size() - offset - sizeof header || header.size > header.state.length) {
      return make_error(ErrorCode::kCorrupt,
                        "the journal record of allocation {:#x} has the invalid size {}",
                        header.state.id, header.size);
    }
    records.push_back({header.state, batch.get_slice(offset + sizeof header, header.size)});
    offset += sizeof header + header.size;
  }
  return records;
}

void add_summary(Journal::Summaries& summaries, const JournalRecord& record) {
  Journal::Summary& summary = summaries.try_emplace(record.state.id, record.state).first->second;
  summary.state.merge(record.state);
  summary.byte_count += record.bytes.size();
}

}  // namespace

std::filesystem::path Journal::get_path(size_t index) const {
  return directory_ / fmt::format("journal.{}", index);
}

Status Journal::check_paths() const {
  for (size_t index = 0; index < files_.size(); ++index) {
    const auto path = get_path(index);
    struct stat named{};
    struct stat opened{};
    if (stat(path.c_str(), &named) != 0 || fstat(files_[index].descriptor.get(), &opened) != 0) {
      return make_system_error("stat", path.native());
    }
    if (named.st_dev != opened.st_dev || named.st_ino != opened.st_ino) {
      return make_error(ErrorCode::kIo, "{} was replaced while the depot was running",
                        path.native());
    }
  }
  return {};
}

Status Journal::replay(const std::function<Status(const JournalRecord&)>& apply) {
  std::array<FileDescriptor, 2> readers;  // Buffered, for read-ahead.
  for (size_t index = 0; index < files_.size(); ++index) {
    File& file = files_[index];
    const auto path = get_path(index);
    file.descriptor = TRY(open_file(path, O_WRONLY | O_CREAT | O_DSYNC));
    // Only faster, not needed for durability: tmpfs before Linux 6.6 refuses the flag.
    fcntl(file.descriptor.get(), F_SETFL, O_DIRECT);
    readers[index] = TRY(open_file(path, O_RDONLY));
    const off_t size = lseek(readers[index].get(), 0, SEEK_END);
    if (size < 0) return make_system_error("seek in", path.native());
    file.size = round_down_to_block(size);
    const Buffer batch = TRY(read_batch(readers[index].get(), 0, file.size));
    if (!batch.empty()) file.generation = load_struct<BatchHeader>(batch.data()).generation;
  }
  active_index_ = files_[1].generation == files_[0].generation + 1 ? 1 : 0;
  for (const size_t index : {1 - active_index_, active_index_}) {
    File& file = files_[index];
    while (true) {
      const Buffer batch = TRY(read_batch(readers[index].get(), file.offset, file.size));
      if (batch.empty() || load_struct<BatchHeader>(batch.data()).generation != file.generation) {
        break;
      }
      const std::vector<JournalRecord> records = TRY(decode_batch(batch));
      for (const JournalRecord& record : records) {
        TRY(apply(record));
        add_summary(file.summaries, record);
      }
      file.offset += round_up_to_block(batch.size());
    }
    posix_fadvise(readers[index].get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  has_retired_file_ = true;
  return {};
}

void Journal::add_record(JournalRecord record, Callback callback) {
  const std::lock_guard lock(mutex_);
  queue_.push_back({std::move(record), std::move(callback)});
}

void Journal::flush() {
  std::unique_lock lock(mutex_);
  if (commit_start_time_) return;
  while (!queue_.empty()) {
    commit_start_time_ = Clock::now();
    std::vector<QueuedRecord> records = std::exchange(queue_, {});
    lock.unlock();
    for (std::span remaining(records); !remaining.empty();) {
      const auto batch = remaining.first(std::min(remaining.size(), kMaxBatchRecordCount));
      const Status status = write_batch(batch);
      for (QueuedRecord& record : batch) record.callback(status);
      remaining = remaining.subspan(batch.size());
    }
    records.clear();
    extend_active_file();
    lock.lock();
  }
  commit_start_time_.reset();
}

std::optional<TimePoint> Journal::get_commit_start_time() {
  const std::lock_guard lock(mutex_);
  return commit_start_time_;
}

Status Journal::write_batch(std::span<const QueuedRecord> records) {
  if (files_[active_index_].offset >= file_size_ && !has_retired_file_) switch_files();
  File& file = files_[active_index_];
  is_full_ = file.offset >= file_size_;
  if (file.offset >= kMaxOverflowFactor * file_size_) {
    return make_error(ErrorCode::kNoSpace, "the journal in {} is full", directory_.native());
  }
  size_t size = sizeof(BatchHeader);
  for (const auto& [record, callback] : records) size += sizeof(RecordHeader) + record.bytes.size();
  const size_t padded_size = round_up_to_block(size);
  const Buffer batch = Buffer::allocate(padded_size);
  char* output = batch.data() + sizeof(BatchHeader);
  for (const auto& [record, callback] : records) {
    const RecordHeader header{record.state, record.bytes.size()};
    std::memcpy(output, &header, sizeof header);
    output += sizeof header + record.bytes.get_view().copy(output + sizeof header, header.size);
  }
  std::memset(output, 0, batch.size() - size);
  BatchHeader header{0, static_cast<uint32_t>(size), file.generation};
  std::memcpy(batch.data(), &header, sizeof header);
  header.checksum = compute_batch_checksum({batch.data(), size});
  std::memcpy(batch.data(), &header, sizeof header);

  // After a failure the offset stays, so the next batch replaces this one.
  TRY(write_at(file.descriptor.get(), batch.get_view(), file.offset));
  file.size = std::max(file.size, file.offset + batch.size());
  file.offset += padded_size;
  for (const auto& [record, callback] : records) add_summary(file.summaries, record);
  return {};
}

/// Runs after the callbacks, so that no commit waits for its own zeros.
void Journal::extend_active_file() {
  File& file = files_[active_index_];
  if (file.size - file.offset >= kMinGrowthSize / 2) return;
  const size_t size = std::clamp<uint64_t>(file.size, kMinGrowthSize, kMaxGrowthSize);
  if (!has_spare_space_(size)) {
    if (!has_retired_file_) switch_files();
    return;
  }
  // After a failure, each batch extends the file by itself.
  if (write_at(file.descriptor.get(), get_zeros(size), file.size)) file.size += size;
}

void Journal::switch_files() {
  files_[1 - active_index_].generation = files_[active_index_].generation + 1;
  active_index_ = 1 - active_index_;
  has_retired_file_ = true;
}

Status Journal::checkpoint(const CheckpointWriter& writer) {
  if (!has_retired_file_) return {};
  File& file = files_[1 - active_index_];
  if (file.offset > 0) {
    TRY(writer(file.summaries));
    TRY(write_at(file.descriptor.get(), get_zeros(kBlockSize), 0));
  }
  file.offset = 0;
  file.summaries = {};
  is_full_ = false;
  has_retired_file_ = false;
  return {};
}

Status Journal::checkpoint_all(const CheckpointWriter& writer) {
  TRY(checkpoint(writer));
  switch_files();
  TRY(checkpoint(writer));
  files_[active_index_].generation = generate_random_id();
  return {};
}

}  // namespace exnode::depot
