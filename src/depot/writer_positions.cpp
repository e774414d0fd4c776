#include "depot/writer_positions.h"

#include <spdlog/spdlog.h>

#include "common/crc32c.h"
#include "common/file.h"
#include "protocol/meta_protocol.h"

namespace exnode::depot {
namespace {

constexpr const char* kFileName = "writer_positions";
constexpr const char* kSlotFileName = "writer_position_slots";
/// The slots of this many shards share a block, and are allocated together.
constexpr ShardId kSlotsPerBlock = 64;
/// Of one shard. More accumulate only while the depot cannot renew or the shard is rolled back.
constexpr size_t kMaxEpochCount = 64;

std::string make_header(std::string_view body) {
  return fmt::format("exnode-writer-positions 1 {:08x}\n", compute_crc32c(body));
}

}  // namespace

void WriterPositions::add_position(ShardId shard, const pb::LineagePosition& position) {
  const std::lock_guard lock(mutex_);
  auto& epochs = shards_[shard];
  pb::LineagePosition& stored =
      epochs.try_emplace(make_epoch_key(position), position).first->second;
  stored.set_index(std::max(stored.index(), position.index()));
  if (epochs.size() > kMaxEpochCount) epochs.erase(epochs.begin());
}

std::vector<pb::LineagePosition> WriterPositions::list_positions(ShardId shard) const {
  std::vector<pb::LineagePosition> positions;
  const std::lock_guard lock(mutex_);
  if (const auto epochs = shards_.find(shard); epochs != shards_.end()) {
    for (const auto& [key, position] : epochs->second) positions.push_back(position);
  }
  return positions;
}

void WriterPositions::remove_position(ShardId shard, const pb::LineagePosition& confirmed) {
  const std::lock_guard lock(mutex_);
  auto& epochs = shards_[shard];
  const auto stored = epochs.find(make_epoch_key(confirmed));
  if (stored != epochs.end() && stored->second.index() <= confirmed.index()) epochs.erase(stored);
}

Status WriterPositions::load_file(const std::filesystem::path& data_directory) {
  slots_ = TRY(PositionFile::open(data_directory, kSlotFileName));
  for (ShardId shard = 0; shard < slots_.get_record_count(); ++shard) {
    if (const auto position = slots_.get_position(shard); position.index() != 0)
      add_position(shard, position);
  }
  const std::filesystem::path path = data_directory / kFileName;
  Result<std::string> result = read_file(path);
  if (!result && result.error().code == ErrorCode::kNotFound) return {};
  const std::string contents = TRY(std::move(result));
  const std::string body = contents.substr(contents.find('\n') + 1);
  pb::WriterPositionList list;
  if (!contents.starts_with(make_header(body)) || !list.ParseFromString(body)) {
    spdlog::error("ignoring the corrupt file {}", path.native());
    return {};
  }
  for (const auto& entry : list.entries()) add_position(entry.shard(), entry.position());
  return {};
}

Status WriterPositions::save_file(const std::filesystem::path& data_directory) const {
  pb::WriterPositionList list;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [shard, epochs] : shards_) {
      for (const auto& [key, position] : epochs) {
        auto& entry = *list.add_entries();
        entry.set_shard(shard);
        *entry.mutable_position() = position;
      }
    }
  }
  // The confirmed positions of an earlier file remain true statements about what the depot has
  // seen.
  if (list.entries().empty()) return {};
  const std::string body = list.SerializeAsString();
  return replace_file(data_directory / kFileName, make_header(body) + body);
}

void WriterPositions::reserve_slot(ShardId shard) {
  if (shard >= meta_protocol::kMaxShardCount) return;
  const std::lock_guard lock(slot_mutex_);
  std::ignore =
      slots_.reserve_record(shard | (kSlotsPerBlock - 1));  // The next append tries again.
}

Status WriterPositions::store_in_slot(ShardId shard, const pb::LineagePosition& position) {
  const std::lock_guard lock(slot_mutex_);
  if (shard >= slots_.get_record_count())
    return make_error(ErrorCode::kNoSpace, "the disk has no space for a position of shard {}",
                      shard);
  const pb::LineagePosition stored = slots_.get_position(shard);
  if (make_epoch_key(stored) == make_epoch_key(position))
    return slots_.store_position(shard, stored.index() > position.index() ? stored : position);
  if (stored.index() != 0 &&
      std::ranges::count(list_positions(shard), make_epoch_key(stored), make_epoch_key) != 0) {
    return make_error(ErrorCode::kNoSpace,
                      "the disk is full, and shard {} has not confirmed the stored position",
                      shard);
  }
  return slots_.store_position(shard, position);
}

}  // namespace exnode::depot
