#include "raft/log/shared_log.h"

#include <bit>
#include <cstring>
#include <optional>

#include "common/crc32c.h"

namespace exnode::raft {
namespace {

constexpr uint32_t kMagic = 0x4c525845;  // "EXRL"
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kCachedBatchCount = 4;

/// Precedes a serialized RaftLogBatch. `log_id` and `file` tell a frame from the former contents of
/// a recycled file, user data included.
struct FrameHeader {
  uint32_t magic = kMagic;
  uint32_t version = kFormatVersion;
  uint64_t log_id = 0;
  uint64_t file = 0;
  uint64_t frame_number = 0;  ///< Consecutive across files.
  uint64_t body_size = 0;
  uint32_t body_crc = 0;
  uint32_t header_crc = 0;  ///< Of the preceding fields.

  uint32_t compute_crc() const {
    return compute_crc32c({reinterpret_cast<const char*>(this), offsetof(FrameHeader, header_crc)});
  }
  size_t get_frame_size() const {
    return (sizeof(FrameHeader) + body_size + SharedLog::kBlockSize - 1) / SharedLog::kBlockSize *
           SharedLog::kBlockSize;
  }
};
static_assert(sizeof(FrameHeader) == 48 && std::endian::native == std::endian::little);

std::optional<FrameHeader> parse_header(std::string_view bytes, uint64_t file) {
  FrameHeader header;
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.magic != kMagic || header.header_crc != header.compute_crc() || header.file != file) {
    return std::nullopt;
  }
  return header;
}

bool parse_body(const FrameHeader& header, std::string_view bytes, pb::RaftLogBatch& batch) {
  const std::string_view body = bytes.substr(0, header.body_size);
  return body.size() == header.body_size && compute_crc32c(body) == header.body_crc &&
         batch.ParseFromArray(body.data(), static_cast<int>(body.size()));
}

/// Removes the frame's offset from `batch`. Returns false if the frame was meant for another
/// `offset`.
bool take_frame_offset(pb::RaftLogBatch& batch, uint64_t offset) {
  const bool is_expected = !batch.has_frame_offset() || batch.frame_offset() == offset;
  batch.clear_frame_offset();
  return is_expected;
}

std::unexpected<Error> make_corruption_error(LogPosition position) {
  return make_error(ErrorCode::kCorrupt,
                    "Raft log file {} is corrupt at offset {}; empty this node's data directory to "
                    "restore it from the other replicas",
                    position.file, position.offset);
}

}  // namespace

Result<StoredNode> SharedLog::recover() {
  LogReplayer replayer;
  const std::vector<uint64_t> files = device_.list_files();
  for (const uint64_t file : files) {
    TRY(recover_file(file, replayer));
    if (end_.file == file) continue;
    // The first frame of the newest file may be torn, unless it was all that is left of the log.
    if (file != files.back() || file != end_.file + 1) return make_corruption_error({file, 0});
    TRY(device_.release_file(file));
  }
  if (end_.file != 0) {
    first_file_ = files.front();
    // After a process crash the last frame may be in the page cache only.
    TRY(device_.write_file(end_.file, end_.offset, {}));
  }
  return replayer.finish();
}

Status SharedLog::recover_file(uint64_t file, LogReplayer& replayer) {
  std::string contents(TRY(device_.get_file_size(file)), '\0');
  contents.resize(TRY(device_.read_file(file, 0, contents)));
  pb::RaftLogBatch batch;
  uint64_t expected_offset = 0;
  for (uint64_t offset = 0; offset < contents.size();) {
    const std::string_view rest = std::string_view(contents).substr(offset);
    const std::optional<FrameHeader> header = parse_header(rest, file);
    if (!header || (end_.file != 0 && header->log_id != log_id_)) {
      offset += kBlockSize;
      continue;
    }
    if (header->version != kFormatVersion) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "Raft log file {} has format version {}; this program supports {}", file,
                        header->version, kFormatVersion);
    }
    // A frame is started only after its predecessor is durable, so a header, even of a torn frame,
    // proves that everything before it was complete.
    if (offset != expected_offset) return make_corruption_error({file, expected_offset});
    if (end_.file != 0 && header->frame_number != last_frame_number_ + 1) {
      return make_corruption_error(end_);
    }
    if (end_.file == 0 && file == 1 && header->frame_number != 1) {
      return make_corruption_error({file, offset});
    }
    if (parse_body(*header, rest.substr(sizeof(FrameHeader)), batch)) {
      if (!take_frame_offset(batch, offset)) return make_corruption_error({file, offset});
      replayer.replay_batch(batch, {file, offset});
      log_id_ = header->log_id;
      last_frame_number_ = header->frame_number;
      expected_offset += header->get_frame_size();
      end_ = {file, expected_offset};
    }
    offset += header->get_frame_size();
  }
  return {};
}

Result<LogPosition> SharedLog::append_batch(const pb::RaftLogBatch& batch) {
  if (is_file_start()) {
    TRY(device_.add_file(end_.file + 1));
    end_ = {end_.file + 1, 0};
  }
  pb::RaftLogBatch suffix;  // A parser merges concatenated messages.
  suffix.set_frame_offset(end_.offset);
  FrameHeader header{.log_id = log_id_,
                     .file = end_.file,
                     .frame_number = ++last_frame_number_,
                     .body_size = batch.ByteSizeLong() + suffix.ByteSizeLong()};
  frame_.assign(header.get_frame_size(), '\0');
  char* body = frame_.data() + sizeof header;
  suffix.SerializeWithCachedSizesToArray(
      batch.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(body)));
  header.body_crc = compute_crc32c({body, header.body_size});
  header.header_crc = header.compute_crc();
  std::memcpy(frame_.data(), &header, sizeof header);
  TRY(device_.write_file(end_.file, end_.offset, frame_));
  const LogPosition position = end_;
  end_.offset += frame_.size();
  return position;
}

Status SharedLog::release_files_before(uint64_t file) {
  for (; first_file_ < std::min(file, end_.file); ++first_file_) {
    TRY(device_.release_file(first_file_));
  }
  return {};
}

Result<std::shared_ptr<const pb::RaftLogBatch>> SharedLog::load_batch(LogPosition position) {
  const std::lock_guard lock(cache_mutex_);
  for (const auto& [cached_position, batch] : cache_) {
    if (cached_position == position) return batch;
  }
  std::string bytes(sizeof(FrameHeader), '\0');
  bytes.resize(TRY(device_.read_file(position.file, position.offset, bytes)));
  const std::optional<FrameHeader> header = parse_header(bytes, position.file);
  if (!header) return make_corruption_error(position);
  bytes.resize(header->body_size);
  bytes.resize(TRY(device_.read_file(position.file, position.offset + sizeof(FrameHeader), bytes)));
  auto batch = std::make_shared<pb::RaftLogBatch>();
  if (!parse_body(*header, bytes, *batch) || !take_frame_offset(*batch, position.offset)) {
    return make_corruption_error(position);
  }
  if (cache_.size() == kCachedBatchCount) cache_.pop_front();
  cache_.emplace_back(position, batch);
  return batch;
}

}  // namespace exnode::raft
