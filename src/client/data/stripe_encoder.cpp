#include "client/data/stripe_encoder.h"

#include <algorithm>
#include <array>

namespace exnode::client {
namespace {

/// Below this size, copying a buffer costs less than coding and sending it separately.
constexpr size_t kMinUncopiedSize = 16 * kKiB;
/// This much of every cell is checksummed and coded at a time, so it stays in the L2 cache.
constexpr size_t kMaxRunSize = 32 * kKiB;

BufferList merge_small_buffers(const BufferList& buffers) {
  BufferList result;
  for (auto begin = buffers.begin(); begin != buffers.end();) {
    const auto is_large = [](const Buffer& buffer) { return buffer.size() >= kMinUncopiedSize; };
    const auto end = is_large(*begin) ? begin + 1 : std::find_if(begin, buffers.end(), is_large);
    result.push_back(join_buffers({begin, end}));
    begin = end;
  }
  return result;
}

/// Reads a cell in contiguous runs.
class CellCursor {
 public:
  explicit CellCursor(const BufferList& buffers) : next_(buffers.begin()), end_(buffers.end()) {}

  /// Returns the contiguous bytes at the cursor; empty at the cell's end.
  std::span<char> get_run() {
    if (run_.empty() && next_ != end_) run_ = (next_++)->get_span();
    return run_;
  }
  void advance(size_t size) { run_ = run_.subspan(size); }

 private:
  BufferList::const_iterator next_;
  BufferList::const_iterator end_;
  std::span<char> run_;
};

}  // namespace

StripeEncoder::StripeEncoder(SegmentGeometry geometry)
    : geometry_(geometry), checksummers_(geometry.is_mirror() ? 1 : geometry.get_fragment_count()) {
  if (!geometry.is_mirror()) {
    coder_ = ErasureCoder::create_encoder(geometry.data_count, geometry.parity_count);
  }
}

std::vector<FragmentAppend> StripeEncoder::encode_pending(uint64_t length) {
  std::vector<FragmentAppend> appends(checksummers_.size());
  for (size_t index = 0; index < appends.size(); ++index) {
    appends[index].offset = checksummers_[index].get_length();
  }
  if (geometry_.is_mirror()) {
    appends[0].payload = merge_small_buffers(pending_.take_bytes(length));
    for (const Buffer& buffer : appends[0].payload) checksummers_[0].add_bytes(buffer.get_view());
  } else {
    const uint64_t stripe_size = geometry_.get_stripe_size();
    CHECK(length == 0 || encoded_length_ % stripe_size == 0);
    for (uint64_t offset = 0; offset < length; offset += stripe_size) {
      encode_stripe(std::min(stripe_size, length - offset), appends);
    }
  }
  for (size_t index = 0; index < appends.size(); ++index) {
    appends[index].checksums = checksummers_[index].take_block_checksums();
  }
  encoded_length_ += length;
  appends.resize(geometry_.get_fragment_count(), FragmentAppend(appends[0]));
  return appends;
}

void StripeEncoder::encode_stripe(uint64_t length, std::vector<FragmentAppend>& appends) {
  std::vector<BufferList> cells(appends.size());
  for (uint32_t index = 0; index < cells.size(); ++index) {
    const uint64_t cell_length = geometry_.get_fragment_length(index, length);
    cells[index] = index < geometry_.data_count
                       ? merge_small_buffers(pending_.take_bytes(cell_length))
                       : BufferList{Buffer::allocate(cell_length)};
    std::ranges::copy(cells[index], std::back_inserter(appends[index].payload));
  }
  code_cells(cells);
}

void StripeEncoder::code_cells(const std::vector<BufferList>& cells) {
  static std::array<char, kMaxRunSize> zeros{};  // Follow the end of a short cell.
  std::vector<CellCursor> cursors(cells.begin(), cells.end());
  std::vector<char*> pointers(cells.size());
  while (!cursors.front().get_run().empty()) {  // No cell is longer than the first.
    size_t size = kMaxRunSize;
    for (size_t index = 0; index < cells.size(); ++index) {
      const std::span<char> run = cursors[index].get_run();
      pointers[index] = run.empty() ? zeros.data() : run.data();
      if (!run.empty()) size = std::min(size, run.size());
    }
    const auto checksum_runs = [&](size_t begin, size_t end) {
      for (size_t index = begin; index < end; ++index) {
        if (pointers[index] == zeros.data()) continue;
        checksummers_[index].add_bytes({pointers[index], size});
        cursors[index].advance(size);
      }
    };
    checksum_runs(0, geometry_.data_count);  // First, because it prefetches.
    coder_->compute_targets(std::span(pointers).first(geometry_.data_count),
                            std::span(pointers).subspan(geometry_.data_count), size);
    checksum_runs(geometry_.data_count, cells.size());
  }
}

pb::SegmentProgress StripeEncoder::get_progress(uint64_t segment_id) const {
  pb::SegmentProgress progress;
  progress.set_segment(segment_id);
  progress.set_length(encoded_length_);
  for (uint32_t index = 0; index < geometry_.get_fragment_count(); ++index) {
    progress.add_checksums(checksummers_[index % checksummers_.size()].get_fragment_checksum());
  }
  return progress;
}

}  // namespace exnode::client
