#include "client/data/stripe_encoder.h"

#include <algorithm>

namespace exnode::client {
namespace {

/// Below this size, copying a buffer costs less than coding and sending it separately.
constexpr size_t kMinUncopiedSize = 16 * kKiB;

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

/// Codes each run of offsets in which every cell is contiguous. All have the same total size.
void compute_parity(const ErasureCoder& coder, const std::vector<BufferList>& cells,
                    const BufferList& parities, size_t length) {
  std::vector<size_t> buffer_indexes(cells.size());
  std::vector<size_t> buffer_starts(cells.size());
  std::vector<char*> sources(cells.size());
  std::vector<char*> targets(parities.size());
  for (size_t offset = 0; offset < length;) {
    size_t run_end = length;
    for (size_t index = 0; index < cells.size(); ++index) {
      if (buffer_starts[index] + cells[index][buffer_indexes[index]].size() == offset) {
        buffer_starts[index] = offset;
        ++buffer_indexes[index];
      }
      const Buffer& buffer = cells[index][buffer_indexes[index]];
      sources[index] = buffer.data() + (offset - buffer_starts[index]);
      run_end = std::min(run_end, buffer_starts[index] + buffer.size());
    }
    std::ranges::transform(parities, targets.begin(),
                           [&](const Buffer& parity) { return parity.data() + offset; });
    coder.compute_targets(sources, targets, run_end - offset);
    offset = run_end;
  }
}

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
    add_to_fragment(0, merge_small_buffers(pending_.take_bytes(length)), appends[0]);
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
  const uint64_t parity_length = geometry_.get_fragment_length(0, length);
  const Buffer zeros = pad_with_zeros({}, length < geometry_.get_stripe_size() ? parity_length : 0);
  std::vector<BufferList> cells(geometry_.data_count);
  for (uint32_t index = 0; index < geometry_.data_count; ++index) {
    const uint64_t cell_length = geometry_.get_fragment_length(index, length);
    cells[index] = merge_small_buffers(pending_.take_bytes(cell_length));
    add_to_fragment(index, cells[index], appends[index]);
    if (cell_length < parity_length) {
      cells[index].push_back(zeros.get_slice(0, parity_length - cell_length));
    }
  }
  BufferList parities(geometry_.parity_count);
  for (Buffer& parity : parities) parity = Buffer::allocate(parity_length);
  compute_parity(*coder_, cells, parities, parity_length);
  for (uint32_t index = geometry_.data_count; index < appends.size(); ++index) {
    add_to_fragment(index, {parities[index - geometry_.data_count]}, appends[index]);
  }
}

void StripeEncoder::add_to_fragment(uint32_t index, const BufferList& bytes,
                                    FragmentAppend& append) {
  for (const Buffer& buffer : bytes) {
    checksummers_[index].add_bytes(buffer.get_view());
    append.payload.push_back(buffer);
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
