#include "depot/index_log.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "common/crc32c.h"

namespace exnode::depot {
namespace {

constexpr size_t kMinCompactionCount = 4096;
constexpr size_t kReservedSize = 256 * kKiB;

uint32_t compute_record_checksum(const IndexRecord& record) {
  return compute_crc32c(
      {reinterpret_cast<const char*>(&record), offsetof(IndexRecord, record_checksum)});
}

std::string_view encode_records(std::span<IndexRecord> records) {
  for (IndexRecord& record : records) record.record_checksum = compute_record_checksum(record);
  return {reinterpret_cast<const char*>(records.data()), records.size_bytes()};
}

/// Allocates blocks past the end, so that the checkpoint at start-up succeeds on a full disk and
/// the depot can then free space. Fails harmlessly while the disk is full.
void reserve_space(const FileDescriptor& file, size_t record_count) {
  std::ignore =
      fallocate(file.get(), FALLOC_FL_KEEP_SIZE, record_count * sizeof(IndexRecord), kReservedSize);
}

}  // namespace

void IndexRecord::merge(const IndexRecord& other) {
  is_damaged |= other.is_damaged;
  if (other.length <= length) return;
  length = other.length;
  is_bound = other.is_bound;
  tail_checksum = other.tail_checksum;
}

Result<std::vector<IndexRecord>> IndexLog::load() {
  const FileDescriptor file = TRY(open_file(path_, O_RDWR | O_CREAT));
  // A killed process may have left records that are visible but not yet durable.
  if (fdatasync(file.get()) != 0) return make_system_error("sync", path_.native());
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (size < 0) return make_system_error("seek in", path_.native());
  record_count_ = size / sizeof(IndexRecord);
  reserve_space(file, record_count_);
  std::vector<IndexRecord> records(record_count_);
  TRY(read_at(file.get(),
              {reinterpret_cast<char*>(records.data()), records.size() * sizeof(IndexRecord)}, 0));
  const size_t invalid_count = std::erase_if(records, [](const IndexRecord& record) {
    return record.record_checksum != compute_record_checksum(record);
  });
  if (invalid_count > 0) {
    spdlog::warn("ignored {} torn or corrupt records of {}", invalid_count, path_.native());
  }
  std::ranges::sort(records, {}, &IndexRecord::id);
  size_t unique_count = 0;
  for (const IndexRecord& record : records) {
    if (unique_count > 0 && records[unique_count - 1].id == record.id) {
      records[unique_count - 1].merge(record);
    } else {
      records[unique_count++] = record;
    }
  }
  records.resize(unique_count);
  return records;
}

Status IndexLog::append(std::span<IndexRecord> records) {
  if (records.empty()) return {};
  const FileDescriptor file = TRY(open_file(path_, O_WRONLY | O_DSYNC));
  TRY(write_at(file.get(), encode_records(records), record_count_ * sizeof(IndexRecord)));
  record_count_ += records.size();
  reserve_space(file, record_count_);
  return {};
}

Status IndexLog::compact(size_t live_count, const std::function<bool(AllocationId)>& is_live) {
  if (record_count_ < 2 * live_count + kMinCompactionCount) return {};
  std::vector<IndexRecord> records = TRY(load());
  std::erase_if(records, [&](const IndexRecord& record) { return !is_live(record.id); });
  TRY(replace_file(path_, encode_records(records)));
  record_count_ = records.size();
  reserve_space(TRY(open_file(path_, O_WRONLY)), record_count_);
  return {};
}

}  // namespace exnode::depot
