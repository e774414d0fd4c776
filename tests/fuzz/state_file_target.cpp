#include <algorithm>
#include <cstring>
#include <fstream>

#include "common/crc32c.h"
#include "depot/position_file.h"
#include "depot/writer_positions.h"
#include "exnode/lineage_position.h"
#include "fuzz/targets.h"
#include "meta/server/map_file.h"
#include "support/temporary_directory.h"

namespace exnode::fuzz {
namespace {

using Path = std::filesystem::path;

constexpr ShardId kShardCount = 3;
constexpr size_t kPositionRecordSize = 64;

pb::LineagePosition draw_position(Input& input) {
  pb::LineagePosition position;
  MessageGenerator(input).fill_message(position);
  return position;
}

/// Damages the only file of `directory`. If `is_forged`, restores the checksum that ends its first
/// line, so that the body is parsed. Returns the new contents.
std::string corrupt_file(Input& input, const Path& directory, bool is_forged) {
  const Path path = std::filesystem::directory_iterator(directory)->path();
  std::string bytes = read_file(path).value();
  for (uint64_t count = input.draw_number(3); count > 0; --count) input.corrupt_bytes(bytes);
  const size_t line_size = bytes.find('\n');
  if (is_forged && line_size != std::string::npos && line_size >= 8) {
    const uint32_t checksum = compute_crc32c(bytes.substr(line_size + 1));
    bytes.replace(line_size - 8, 8, fmt::format("{:08x}", checksum));
  }
  CHECK(replace_file(path, bytes));
  return bytes;
}

/// Damage can yield a valid checksum: that of four 0xff bytes and any zeros is 0xffffffff.
bool has_checksum_collision(std::string_view record, std::string_view original_contents) {
  if (record.size() < kPositionRecordSize || original_contents.contains(record)) return false;
  const uint32_t checksum = compute_crc32c(record.substr(8));
  return std::memcmp(&record[4], &checksum, sizeof checksum) == 0;
}

void check_shard_positions(Input& input, const Path& directory) {
  std::vector<std::string> written{pb::LineagePosition().SerializeAsString()};
  auto file = depot::PositionFile::open(directory).value();
  for (uint64_t count = 1 + input.draw_number(4); count > 0; --count) {
    const pb::LineagePosition position = draw_position(input);
    CHECK(file.write_position(input.draw_number(kShardCount), position));
    written.push_back(position.SerializeAsString());
  }
  const std::string original_contents = read_file(directory / "shard_positions").value();
  const std::string contents = corrupt_file(input, directory, false);
  for (size_t offset = 0; offset < contents.size(); offset += kPositionRecordSize) {
    if (has_checksum_collision(contents.substr(offset, kPositionRecordSize), original_contents))
      return;
  }
  file = depot::PositionFile::open(directory).value();
  for (ShardId shard = 0; shard < kShardCount; ++shard) {
    CHECK(std::ranges::count(written, file.get_position(shard).SerializeAsString()) > 0);
    const pb::LineagePosition position = draw_position(input);
    CHECK(file.write_position(shard, position));
    CHECK(depot::PositionFile::open(directory).value().get_position(shard).SerializeAsString() ==
          position.SerializeAsString());
  }
}

/// No marker, whatever its name, may take a stored position back.
void check_position_markers(Input& input, const Path& directory) {
  pb::LineagePosition position = draw_position(input);
  CHECK(depot::PositionFile::open(directory).value().write_position(1, position));
  for (uint64_t count = input.draw_number(4); count > 0; --count) {
    std::string name = "shard_positions";
    for (int index = 0; index < 5; ++index) name += fmt::format(".{}", input.draw_edge_number());
    if (input.draw_number(2) == 1) input.corrupt_bytes(name);
    std::erase_if(name, [](char character) { return character == '/' || character == '\0'; });
    std::ofstream(directory / name, std::ios::app).flush();
  }
  const pb::LineagePosition loaded = depot::PositionFile::open(directory).value().get_position(1);
  advance_position(position, loaded);
  CHECK(position.SerializeAsString() == loaded.SerializeAsString());
}

std::string serialize_positions(const depot::WriterPositions& positions) {
  std::string text;
  for (ShardId shard = 0; shard < kShardCount; ++shard) {
    for (const pb::LineagePosition& position : positions.list_positions(shard)) {
      text += fmt::format("{} {}\n", shard, position.SerializeAsString());
    }
  }
  return text;
}

void check_writer_positions(Input& input, const Path& directory) {
  depot::WriterPositions written;
  for (uint64_t count = 1 + input.draw_number(80); count > 0; --count) {
    const ShardId shard = input.draw_number(kShardCount);
    written.add_position(shard, draw_position(input));
  }
  CHECK(written.save_file(directory));
  const bool is_forged = input.draw_number(2) == 1;
  corrupt_file(input, directory, is_forged);
  depot::WriterPositions loaded;
  CHECK(loaded.load_file(directory));
  const std::string text = serialize_positions(loaded);
  CHECK(is_forged || text.empty() || text == serialize_positions(written));
}

void check_map_file(Input& input, const Path& directory) {
  pb::ClusterMap map;
  map.set_cluster_id(input.draw_edge_number());
  map.set_format_version(input.draw_number(4));
  map.add_depots()->set_name("depot");
  map.add_shards()->add_nodes(1);
  CHECK(meta::save_map_file(directory / meta::kMapFileName, 1, map));
  const bool is_forged = input.draw_number(2) == 1;
  corrupt_file(input, directory, is_forged);
  const auto loaded = meta::load_map_file(directory / meta::kMapFileName, 1);
  CHECK(!loaded || is_forged ||
        loaded->value_or(pb::ClusterMap()).SerializeAsString() == map.SerializeAsString());
}

}  // namespace

/// Damages a depot's position files or a metadata node's map file.
void fuzz_state_files(Input& input) {
  constexpr std::array kChecks{check_shard_positions, check_position_markers,
                               check_writer_positions, check_map_file};
  const TemporaryDirectory directory("/dev/shm");
  input.draw_element(kChecks)(input, directory.get_path());
}

}  // namespace exnode::fuzz
