#include <fmt/ranges.h>

#include <cstring>
#include <fstream>

#include "common/config.h"
#include "common/crc32c.h"
#include "depot/disk_store.h"
#include "fuzz/targets.h"
#include "proto/exnode.pb.h"
#include "raft/log/shared_log.h"
#include "rpc/frame.h"
#include "support/memory_log_device.h"
#include "support/temporary_directory.h"

namespace exnode::fuzz {
namespace {

/// Returns the frames of `stream`, and last any error, as it arrives `chunk_size` bytes at a time.
std::vector<std::string> decode_frames(std::string_view stream, size_t chunk_size) {
  rpc::FrameDecoder decoder;
  std::vector<std::string> frames;
  for (size_t offset = 0; offset < stream.size(); offset += chunk_size) {
    for (std::string_view chunk = stream.substr(offset, chunk_size); !chunk.empty();) {
      const auto frame = decoder.decode(chunk);
      if (!frame) return frames.push_back(frame.error().message), frames;
      if (!*frame) continue;
      CHECK((*frame)->message.size() == (*frame)->header.message_size);
      frames.push_back(fmt::format("{} {} {}", (*frame)->header.call_id, (*frame)->message,
                                   (*frame)->payload.get_view()));
    }
  }
  return frames;
}

void write_file(const std::filesystem::path& path, std::string_view bytes) {
  std::ofstream(path, std::ios::binary) << bytes;
}

/// Changes a field of the first record and restores the batch's checksum, so that it is parsed.
void forge_first_batch(Input& input, std::string& journal) {
  std::array<uint32_t, 2> header{};  // The checksum and the size.
  if (journal.size() < depot::kBlockSize) return;
  const uint64_t field = input.draw_edge_number();
  std::memcpy(&journal[16 + 8 * input.draw_number(4)], &field, sizeof field);
  std::memcpy(header.data(), journal.data(), sizeof header);
  header[0] = compute_crc32c(std::string_view(journal).substr(4, header[1] - 4));
  std::memcpy(journal.data(), header.data(), sizeof header);
}

using Allocations = std::map<AllocationId, std::string>;

Allocations fill_depot(Input& input, depot::DiskStore& store) {
  Allocations allocations;
  for (uint64_t step = 1 + input.draw_number(6); step > 0; --step) {
    const AllocationId id = 1 + input.draw_number(3);
    std::string& contents = allocations[id];
    std::string bytes(1 + input.draw_number(9000), '\0');
    std::ranges::generate(bytes, std::minstd_rand(step));
    const std::string_view tail = std::string_view(contents).substr(contents.size() / 4096 * 4096);
    const depot::AllocationEnd end{contents.size(), compute_crc32c(tail)};
    CHECK(store.append(id, contents.size(), Buffer::copy_from(bytes),
                       depot::compute_block_checksums(end, bytes), depot::CacheMode::kBuffered));
    contents += bytes;
    pb::LineagePosition writer_position;
    MessageGenerator(input).fill_message(writer_position);
    store.sync(id, [](const Status& status) { CHECK(status); }, writer_position);
    store.flush();
    if (input.draw_number(4) == 0) CHECK(store.checkpoint_all());
  }
  return allocations;
}

std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file()) paths.push_back(entry);
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace

void fuzz_rpc_frames(Input& input) {
  std::string stream;
  for (uint64_t count = input.draw_number(4); count > 0; --count) {
    pb::Error message;
    message.set_message(std::string(input.draw_bytes(20)));
    const rpc::FrameHeader header{.type = static_cast<rpc::FrameType>(1 + input.draw_number(5)),
                                  .call_id = count};
    const Buffer payload = Buffer::copy_from(input.draw_bytes(20));
    stream += rpc::encode_frame(header, message, {payload})->prefix;
    stream += payload.get_view();
  }
  for (uint64_t count = input.draw_number(3); count > 0; --count) input.corrupt_bytes(stream);
  stream += input.draw_bytes(200);
  CHECK(decode_frames(stream, 1 + input.draw_number(40)) == decode_frames(stream, SIZE_MAX));
}

/// Writes arbitrary batches with valid checksums, damages the files, and recovers them.
void fuzz_raft_log(Input& input) {
  constexpr size_t kFileSize = 3 * raft::SharedLog::kBlockSize;
  raft::MemoryLogDevice device;
  raft::SharedLog writer(device, kFileSize, 1);
  MessageGenerator generator(input);
  generator.learn_message(raft::make_bootstrap_batch(1, {}, {{0, {1, 2, 3}}}));
  std::vector<raft::LogPosition> positions;
  for (uint64_t count = 1 + input.draw_number(8); positions.size() < count;) {
    pb::RaftLogBatch batch;
    generator.fill_message(batch);
    batch.clear_addresses();  // Protobuf refuses to parse a string that is not UTF-8.
    batch.set_sync_count(positions.size() + 1);
    positions.push_back(writer.append_batch(batch).value());
  }
  const uint64_t corruption_count = input.draw_number(3);
  for (uint64_t index = 0; index < corruption_count; ++index) {
    input.corrupt_bytes(device.files.at(input.draw_element(positions).file));
  }
  raft::SharedLog reader(device, kFileSize, 2);
  const auto stored = reader.recover();
  if (!stored) return;
  CHECK(stored->sync_count == positions.size() || corruption_count > 0);
  for (uint64_t index = 0; index < stored->sync_count; ++index) {
    CHECK(reader.load_batch(positions.at(index)).value()->sync_count() == index + 1);
  }
}

/// Damages the journal, index or allocation files. A read must return the written bytes or fail.
void fuzz_depot_files(Input& input) {
  const TemporaryDirectory directory("/dev/shm");
  const Allocations allocations =
      fill_depot(input, *depot::DiskStore::open(directory.get_path(), {}).value());
  const bool is_forged = input.draw_number(4) == 3;
  const auto paths = list_files(directory.get_path());
  for (uint64_t count = 1 + input.draw_number(3); count > 0; --count) {
    const std::filesystem::path& path = input.draw_element(paths);
    std::string bytes = read_file(path).value().substr(0, 64 * kKiB);  // The rest is zeros.
    input.corrupt_bytes(bytes);
    if (is_forged && path.stem() == "journal") forge_first_batch(input, bytes);
    write_file(path, bytes);
  }
  const auto store = depot::DiskStore::open(directory.get_path(), {});
  if (!store) return;
  for (const auto& [id, contents] : allocations) {
    const uint64_t length = 1 + input.draw_number(contents.size());
    const auto range = (*store)->read(id, 0, length);
    CHECK(!range || is_forged || range->bytes.get_view().starts_with(contents.substr(0, length)));
  }
}

void fuzz_configuration(Input& input) {
  static const TemporaryDirectory directory("/dev/shm");
  constexpr std::array kKeys{"node_id",       "cache_size",  "capacity",       "bandwidth_limit",
                             "added_latency", "dirty_limit", "listen_address", "write_timeout",
                             "worker_count",  "log_file",    "allow_suid",     "[table]\nkey"};
  constexpr std::array kUnits{"",   "B", "KiB", "TB",    "PiB",  "MB/s",
                              "ms", "s", "h",   "e300s", ".5GiB"};
  std::string text = "name = 'a'\ncredentials_dir = '.'\nmeta_addresses = ['a:1']\n";
  for (uint64_t count = input.draw_number(4); count > 0; --count) {
    const char* key = input.draw_element(kKeys);
    const auto number = static_cast<int64_t>(input.draw_edge_number());
    const std::array values{fmt::format("{}", number),
                            fmt::format("'{}{}'", number, input.draw_element(kUnits)),
                            std::string(input.draw_bytes(40))};
    text += fmt::format("{} = {}\n", key, input.draw_element(values));
  }
  if (input.draw_number(4) == 3) input.corrupt_bytes(text);
  const auto path = directory.get_path() / "config.toml";
  write_file(path, text);
  const auto check_result = [](const auto& config) {
    CHECK(config || !config.error().message.empty());
  };
  check_result(load_meta_config(path));
  check_result(load_depot_config(path));
  check_result(load_migrator_config(path));
  check_result(load_mount_config(path));
}

}  // namespace exnode::fuzz
