#include "depot/position_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "common/crc32c.h"

namespace exnode::depot {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr const char* kFileName = "shard_positions";

template <typename Value>
std::string_view get_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace

uint32_t PositionFile::Record::compute_checksum() const {
  static_assert(sizeof(Record) == 64);
  return compute_crc32c(get_bytes(*this).substr(offsetof(Record, generation)));
}

Result<PositionFile> PositionFile::open(const std::filesystem::path& data_directory) {
  PositionFile file;
  file.path_ = data_directory / kFileName;
  Result<std::string> stored = read_file(file.path_);
  if (!stored && stored.error().code == ErrorCode::kNotFound) return file;
  const std::string contents = TRY(std::move(stored));
  file.records_.resize(contents.size() / sizeof(Record));
  for (ShardId shard = 0; shard < file.records_.size(); ++shard) {
    Record record;
    contents.copy(reinterpret_cast<char*>(&record), sizeof record, shard * sizeof record);
    if (record.version == kFormatVersion && record.checksum == record.compute_checksum()) {
      file.records_[shard] = record;
    } else if (record != Record()) {
      spdlog::error("ignoring the corrupt record of shard {} in {}", shard, file.path_.native());
    }
  }
  return file;
}

pb::LineagePosition PositionFile::get_position(ShardId shard) const {
  const Record record = shard < records_.size() ? records_[shard] : Record();
  pb::LineagePosition position;
  position.set_generation(record.generation);
  position.set_epoch_first_id(record.epoch_first_id);
  position.set_epoch_nonce(record.epoch_nonce);
  position.set_index(record.index);
  return position;
}

Status PositionFile::write_position(ShardId shard, const pb::LineagePosition& position) {
  Record record{.version = kFormatVersion,
                .generation = position.generation(),
                .epoch_first_id = position.epoch_first_id(),
                .epoch_nonce = position.epoch_nonce(),
                .index = position.index()};
  record.checksum = record.compute_checksum();
  if (shard >= records_.size()) records_.resize(shard + 1);
  if (record == records_[shard]) return {};
  if (descriptor_.get() < 0) {
    FileDescriptor descriptor = TRY(open_file(path_, O_WRONLY | O_CREAT));
    TRY(sync_directory(path_.parent_path()));
    descriptor_ = std::move(descriptor);
  }
  TRY(write_at(descriptor_.get(), get_bytes(record), shard * sizeof record));
  records_[shard] = record;
  has_unsynced_writes_ = true;
  return {};
}

Status PositionFile::sync() {
  if (!std::exchange(has_unsynced_writes_, false) || fdatasync(descriptor_.get()) == 0) return {};
  return make_system_error("sync", path_.native());
}

}  // namespace exnode::depot
