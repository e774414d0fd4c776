#include "client/data/segment_reader.h"

#include "client/data/fragment_read.h"

namespace exnode::client {
namespace {

constexpr uint64_t kMaxRequestLength = 4 * kMiB;

/// Returns the nonempty ranges of the data fragments that hold the logical bytes [begin, end).
std::vector<FragmentRange> get_fragment_ranges(const SegmentGeometry& geometry, uint64_t begin,
                                               uint64_t end) {
  std::vector<FragmentRange> ranges;
  for (uint32_t index = 0; index < geometry.data_count; ++index) {
    const FragmentRange range{index, geometry.get_fragment_length(index, begin),
                              geometry.get_fragment_length(index, end)};
    if (range.begin < range.end) ranges.push_back(range);
  }
  return ranges;
}

}  // namespace

/// A logical range that takes at most one request to each fragment.
struct SegmentRead::Part {
  SegmentGeometry geometry;
  uint64_t begin;
  uint64_t end;
  FragmentRead read;

  /// Interleaves the cells of `buffers`, which hold this part's fragment ranges.
  void add_logical_bytes(const BufferList& buffers, BufferList& output) const {
    if (buffers.size() == 1) {
      output.push_back(buffers.front());
      return;
    }
    const std::vector<FragmentRange> ranges = get_fragment_ranges(geometry, begin, end);
    for (uint64_t position = begin; position < end;) {
      const uint64_t cell = position / geometry.cell_size;
      const uint64_t cell_end = std::min(end, (cell + 1) * geometry.cell_size);
      const auto range =
          std::ranges::find(ranges, cell % geometry.data_count, &FragmentRange::index);
      const uint64_t offset = geometry.get_fragment_length(range->index, position) - range->begin;
      output.push_back(buffers[range - ranges.begin()].get_slice(offset, cell_end - position));
      position = cell_end;
    }
  }
};

bool is_stale_layout(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kConflict ||
         error.code == ErrorCode::kCapabilityExpired || error.code == ErrorCode::kPermissionDenied;
}

SegmentRead::SegmentRead(DepotPool& depots, std::shared_ptr<const pb::Segment> segment,
                         uint64_t offset, uint64_t length, pb::Priority priority,
                         Transfer transfer) {
  const SegmentGeometry geometry = get_geometry(*segment);
  CHECK(static_cast<uint32_t>(segment->fragments_size()) == geometry.get_fragment_count());
  CHECK(offset <= segment->length() && length <= segment->length() - offset);
  const uint64_t alignment = geometry.is_mirror() ? 1 : geometry.get_stripe_size();
  const uint64_t part_length =
      std::max<uint64_t>(1, kMaxRequestLength * geometry.data_count / alignment) * alignment;
  for (uint64_t begin = offset; begin < offset + length;) {
    const uint64_t end = std::min(offset + length, begin - begin % alignment + part_length);
    parts_.push_back({geometry, begin, end,
                      FragmentRead(depots, segment, get_fragment_ranges(geometry, begin, end),
                                   priority, transfer)});
    begin = end;
  }
}

SegmentRead::SegmentRead(SegmentRead&&) noexcept = default;
SegmentRead& SegmentRead::operator=(SegmentRead&&) noexcept = default;
SegmentRead::~SegmentRead() = default;

Result<BufferList> SegmentRead::wait_for_bytes(const TransferOptions& options) {
  BufferList bytes;
  for (Part& part : parts_) part.add_logical_bytes(TRY(part.read.wait_for_buffers(options)), bytes);
  return bytes;
}

Result<BufferList> read_segment(DepotPool& depots, std::shared_ptr<const pb::Segment> segment,
                                uint64_t offset, uint64_t length, const TransferOptions& options) {
  return SegmentRead(depots, std::move(segment), offset, length, options.priority)
      .wait_for_bytes(options);
}

}  // namespace exnode::client
