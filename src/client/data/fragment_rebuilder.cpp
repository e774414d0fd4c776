#include "client/data/fragment_rebuilder.h"

#include <deque>

#include "client/data/fragment_read.h"
#include "client/data/segment_writer.h"

namespace exnode::client {
namespace {

struct Pipeline {
  uint64_t chunk_length;
  size_t depth;
};
constexpr Pipeline kFlashPipeline{kMiB, 3};
/// Each read costs a disk a seek, which takes as long as reading 3 MiB.
constexpr Pipeline kDiskPipeline{kMaxDepotTransferSize, 2};

/// Describes `fragment` as a segment with one copy, so that a SegmentWriter can fill it.
pb::Segment make_single_fragment_segment(const pb::Segment& segment, const pb::Fragment& fragment) {
  pb::Segment target;
  target.set_id(segment.id());
  target.set_data_count(1);
  target.set_cell_size(segment.cell_size());
  target.set_reserve_access(segment.reserve_access());
  *target.add_fragments() = fragment;
  return target;
}

}  // namespace

Status rebuild_fragment(DepotPool& depots, std::shared_ptr<const pb::Segment> segment,
                        uint32_t index, const pb::Fragment& replacement,
                        const TransferOptions& options) {
  const uint64_t length = get_fragment_length(*segment, index);
  SegmentWriter writer(depots, make_single_fragment_segment(*segment, replacement),
                       options.priority);
  std::deque<FragmentRead> reads;
  for (uint64_t offset = 0; writer.get_length() < length; reads.pop_front()) {
    // The sources are in the replacement's tier, and a depot's first reply tells whether it seeks.
    const bool is_disk = depots.get_connection(replacement.depot())->get_preferred_window() != 0;
    const auto [chunk_length, depth] = is_disk ? kDiskPipeline : kFlashPipeline;
    for (; offset < length && reads.size() < depth; offset += chunk_length) {
      const FragmentRange range{index, offset, std::min(length, offset + chunk_length)};
      reads.emplace_back(depots, segment, std::vector{range}, options.priority);
    }
    const BufferList bytes = TRY(reads.front().wait_for_buffers(options));
    TRY(writer.append(bytes, options.stop_token));
  }
  const uint32_t checksum = TRY(writer.finish(options.stop_token)).checksums(0);
  const uint32_t expected_checksum = segment->fragments(index).checksum();
  if (checksum != expected_checksum) {
    return make_error(ErrorCode::kCorrupt,
                      "rebuilt fragment {} of segment {} has checksum {:08x}, expected {:08x}",
                      index, segment->id(), checksum, expected_checksum);
  }
  return {};
}

}  // namespace exnode::client
