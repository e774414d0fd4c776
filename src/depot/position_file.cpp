#include "depot/position_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <optional>

#include "common/crc32c.h"
#include "exnode/lineage_position.h"

namespace exnode::depot {
namespace {

constexpr uint32_t kFormatVersion = 1;

template <typename Value>
std::string_view get_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

std::optional<std::pair<ShardId, pb::LineagePosition>> parse_marker_name(
    const std::string& name, const std::string& file_name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '.');
  std::array<uint64_t, 5> numbers{};
  if (parts.size() != numbers.size() + 1 || parts[0] != file_name) return std::nullopt;
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (!absl::SimpleAtoi(parts[index + 1], &numbers[index])) return std::nullopt;
  }
  pb::LineagePosition position;
  position.set_generation(numbers[1]);
  position.set_epoch_first_id(numbers[2]);
  position.set_epoch_nonce(numbers[3]);
  position.set_index(numbers[4]);
  return std::pair(static_cast<ShardId>(numbers[0]), position);
}

}  // namespace

uint32_t PositionFile::Record::compute_checksum() const {
  static_assert(sizeof(Record) == 64);
  return compute_crc32c(get_bytes(*this).substr(offsetof(Record, generation)));
}

Result<PositionFile> PositionFile::open(const std::filesystem::path& data_directory,
                                        const char* file_name) {
  PositionFile file;
  file.path_ = data_directory / file_name;
  TRY(file.load_markers());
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
  position.set_term(record.term);
  if (const auto marker = markers_.find(shard); marker != markers_.end()) {
    advance_position(position, marker->second);
  }
  return position;
}

PositionFile::Record PositionFile::make_record(const pb::LineagePosition& position) {
  Record record{.version = kFormatVersion,
                .generation = position.generation(),
                .epoch_first_id = position.epoch_first_id(),
                .epoch_nonce = position.epoch_nonce(),
                .index = position.index(),
                .term = position.term()};
  record.checksum = record.compute_checksum();
  return record;
}

Status PositionFile::write_record(ShardId shard, const Record& record) {
  if (descriptor_.get() < 0) {
    FileDescriptor descriptor = TRY(open_file(path_, O_WRONLY | O_CREAT));
    TRY(sync_directory(path_.parent_path()));
    descriptor_ = std::move(descriptor);
  }
  TRY(write_at(descriptor_.get(), get_bytes(record), shard * sizeof record));
  if (shard >= records_.size()) records_.resize(shard + 1);
  records_[shard] = record;
  has_unsynced_writes_ = true;
  return {};
}

Status PositionFile::write_position(ShardId shard, const pb::LineagePosition& position) {
  const Record record = make_record(position);
  if (shard < records_.size() && record == records_[shard]) return {};
  return write_record(shard, record);
}

Status PositionFile::reserve_record(ShardId shard) {
  if (shard < records_.size()) return {};
  while (records_.size() <= shard) TRY(write_record(records_.size(), Record()));
  return sync();
}

Status PositionFile::store_position(ShardId shard, const pb::LineagePosition& position) {
  // Rewrites even an unchanged record, as a failed sync may have dropped the earlier write.
  TRY(write_record(shard, make_record(position)));
  return sync();
}

Status PositionFile::commit_position(ShardId shard, const pb::LineagePosition& position,
                                     const std::filesystem::path& released_file) {
  if (Status status = store_position(shard, position); !status) {
    if (status.error().code != ErrorCode::kNoSpace) return status;
    return write_marker(shard, position, released_file);
  }
  const auto marker = markers_.find(shard);
  if (marker != markers_.end() && unlink(make_marker_path(shard, marker->second).c_str()) == 0) {
    markers_.erase(marker);
  }
  return {};
}

std::filesystem::path PositionFile::make_marker_path(ShardId shard,
                                                     const pb::LineagePosition& position) const {
  return fmt::format("{}.{}.{}.{}.{}.{}", path_.native(), shard, position.generation(),
                     position.epoch_first_id(), position.epoch_nonce(), position.index());
}

Status PositionFile::write_marker(ShardId shard, const pb::LineagePosition& position,
                                  const std::filesystem::path& released_file) {
  const auto previous = markers_.find(shard);
  const auto source =
      previous == markers_.end() ? released_file : make_marker_path(shard, previous->second);
  const auto target = make_marker_path(shard, position);
  if (rename(source.c_str(), target.c_str()) != 0) {
    return make_system_error("rename", source.native());
  }
  markers_[shard] = position;
  TRY(sync_directory(path_.parent_path()));
  if (truncate(target.c_str(), 0) != 0) return make_system_error("truncate", target.native());
  return {};
}

Status PositionFile::load_markers() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_.parent_path(), error), end;
       !error && entry != end; entry.increment(error)) {
    const auto marker = parse_marker_name(entry->path().filename(), path_.filename());
    if (!marker) continue;
    advance_position(markers_.insert(*marker).first->second, marker->second);
    // A crash may have preceded the truncation. The position is valid even if this one fails.
    std::ignore = truncate(entry->path().c_str(), 0);
  }
  if (!error) return {};
  return make_error(ErrorCode::kIo, "cannot list {}: {}", path_.parent_path().native(),
                    error.message());
}

Status PositionFile::sync() {
  if (!std::exchange(has_unsynced_writes_, false) || fdatasync(descriptor_.get()) == 0) return {};
  return make_system_error("sync", path_.native());
}

}  // namespace exnode::depot
