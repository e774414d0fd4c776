#include <gtest/gtest.h>

#include <random>

#include "client/file/write_back.h"
#include "exnode/pending_space.h"

namespace exnode::client {
namespace {

/// Runs a sequential writer's WriteBack under a random schedule, until uploads or commits are
/// refused.
class SequentialWriterModel {
 public:
  explicit SequentialWriterModel(uint32_t seed) : random_(seed) {
    record_.set_id(kInode);
    record_.set_policy(1);
    state_.offer_record(record_);
    // An overwriter of a sparse file alternates between holes and extents.
    if (is_append_ || !draw_one_in(2)) return;
    for (uint64_t offset = 0; offset < kFileSize; offset += 40)
      std::fill_n(contents_.begin() + offset, 10 + random_() % 30, kOldByte);
  }

  /// Returns the committed contents, in which kNewByte marks the writer's bytes.
  std::string run_writer() {
    while (can_write() || state_.has_dirty_bytes() || !uploads_.empty()) {
      now_ += 100ms;
      if (can_write()) add_write();
      if (draw_one_in(3)) state_.close_batch();
      if (auto task = state_.start_upload(now_)) uploads_.push_back(*task);
      if (!uploads_.empty() && draw_one_in(3)) finish_upload();
      if (!commit_) commit_ = state_.start_commit();
      if (commit_ && draw_one_in(6)) finish_commit();
    }
    EXPECT_EQ(state_.get_charged_bytes(), 0);
    EXPECT_EQ(std::ranges::count(contents_, kNewByte) + lost_bytes_, written_bytes_);
    return contents_;
  }

  bool has_lost_bytes() const { return lost_bytes_ > 0; }

  static constexpr char kHole = '.', kOldByte = 'o', kNewByte = 'N';

 private:
  static constexpr InodeId kInode = 7;
  static constexpr uint64_t kFileSize = 400;

  bool draw_one_in(uint32_t outcome_count) { return random_() % outcome_count == 0; }
  bool can_write() const { return written_bytes_ < kFileSize && !has_lost_bytes(); }

  void add_write() {
    // Each byte holds its offset, so that finish_upload can locate an append.
    std::string bytes(std::min<uint64_t>(1 + random_() % 8, kFileSize - written_bytes_), 0);
    const auto offset = is_append_ ? std::nullopt : std::optional(written_bytes_);
    for (char& byte : bytes) byte = static_cast<char>(written_bytes_++);
    state_.add_write(offset, bytes, {}, {now_});
  }

  void record_losses(const WriteBack::Effects& effects) {
    for (const LostWrite& loss : effects.losses) lost_bytes_ += loss.byte_count;
  }

  void finish_upload() {
    std::swap(uploads_[random_() % uploads_.size()], uploads_.back());
    const WriteBack::UploadTask task = uploads_.back();
    uploads_.pop_back();
    state_.finish_sending(task);
    if (task.is_over_quota) {
      std::vector<FileRange> ranges;
      for (uint64_t offset = 0; offset < kFileSize; ++offset) {
        if (contents_[offset] != kHole) ranges.push_back({offset, offset + 1});
      }
      return record_losses(state_.drop_hole_writes(task, ranges));
    }
    Result<Upload> upload = Upload(1);
    UploadPart& part = upload->front();
    part.length = task.bytes->get_byte_count();
    part.segment_offset = static_cast<uint8_t>(*task.bytes->get_pieces().begin()->second.data());
    if (part.segment_offset % 64 == failing_offset_) upload = make_error(ErrorCode::kIo, "timeout");
    if (draw_one_in(100)) upload = make_pending_space_error("the tier is full");
    record_losses(state_.finish_upload(task, std::move(upload), now_));
  }

  Result<pb::CommitWriteReply> apply_commit(const pb::CommitWriteRequest& request) {
    if (draw_one_in(40)) return make_error(ErrorCode::kTimeout, "timeout");
    if (draw_one_in(10)) return make_error(ErrorCode::kReservationClosed, "closed");
    if (draw_one_in(10)) return make_error(ErrorCode::kPolicyChanged, "changed");
    std::string contents = contents_;
    const uint64_t base_offset = is_append_ ? contents.find(kHole) : 0;
    for (const pb::Extent& extent : request.extents())
      std::fill_n(contents.begin() + base_offset + extent.offset(), extent.length(), kNewByte);
    if (std::ranges::count(contents, kHole) < std::ranges::count(contents_, kHole) &&
        draw_one_in(8))
      return make_posix_error(EDQUOT);
    if (is_append_) {
      EXPECT_EQ(request.extents(0).segment_offset(), base_offset % 256);
    }
    contents_ = contents;
    return pb::CommitWriteReply();
  }

  void finish_commit() {
    record_losses(state_.finish_commit(apply_commit(commit_->request)));
    commit_.reset();
  }

  std::mt19937 random_;
  const bool is_append_ = draw_one_in(3);
  const uint64_t failing_offset_ = random_() % 64;
  TimePoint now_{1h};
  WriteBack::Environment environment_{
      UploadTimeouts(1s), [] { return std::make_shared<ClusterView>(pb::ClusterMap()); }};
  WriteBack state_{kInode, environment_};
  pb::Inode record_;
  std::string contents_ = std::string(kFileSize, kHole);
  std::vector<WriteBack::UploadTask> uploads_;
  std::optional<WriteBack::CommitTask> commit_;
  uint64_t written_bytes_ = 0;
  uint64_t lost_bytes_ = 0;
};

TEST(WritePrefixTest, SavedWritesOfASequentialWriterAreAPrefix) {
  constexpr char kNewByte = SequentialWriterModel::kNewByte;
  int lossy_run_count = 0;
  for (uint32_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SequentialWriterModel model(seed);
    const std::string contents = model.run_writer();
    EXPECT_EQ(contents.find(kNewByte, contents.find_first_not_of(kNewByte)), std::string::npos)
        << contents;
    lossy_run_count += model.has_lost_bytes() ? 1 : 0;
  }
  EXPECT_GT(lossy_run_count, 500);
}

}  // namespace
}  // namespace exnode::client
