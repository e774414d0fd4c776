#include "client/file/commit_builder.h"

#include <algorithm>

#include "client/file/segment_uploader.h"
#include "protocol/operations/layout.h"

namespace exnode::client {

bool CommitBuilder::try_add_batch(const WriteBatch& batch, const Upload& upload) {
  const ByteMap& bytes = batch.get_bytes();
  // Each new extent can also split an earlier one. A commit of several batches is so small that it
  // cannot replace too many extents.
  const size_t max_extent_count = extents_.size() + 2 * (bytes.get_pieces().size() + upload.size());
  if (!extents_.empty() &&
      (batch.is_append() != is_append_ || max_extent_count > op::kMaxCommitExtents ||
       byte_count_ + bytes.get_byte_count() > op::kMaxReplacedExtents)) {
    return false;
  }
  const CommitConditions& conditions = batch.get_conditions();
  // A conflict must identify its batch.
  if (!extents_.empty() && (conditions.keeps_size || conditions_.keeps_size() ||
                            batch.is_exclusive() || conditions_.is_exclusive()))
    return false;
  conditions_.set_keeps_size(conditions.keeps_size);
  if (conditions.base_data_version) {
    conditions_.set_base_data_version(*conditions.base_data_version);
    conditions_.set_has_only_stores(!conditions.has_whole_pages);
  }
  conditions_.set_is_exclusive(batch.is_exclusive());
  if (batch.is_exclusive()) conditions_.set_allows_hole(conditions.exclusive_write->allows_hole);
  if (conditions.clears_privileges) conditions_.set_clears_privileges(true);
  is_append_ = batch.is_append();
  mtime_ns_ = batch.get_mtime_ns();

  const uint64_t base_offset = is_append_ ? byte_count_ : 0;
  auto part = upload.begin();
  uint64_t part_position = 0;
  for (const auto& [offset, buffer] : bytes.get_pieces()) {
    for (uint64_t position = 0; position < buffer.size();) {
      if (part_position == part->length) {
        ++part;
        part_position = 0;
      }
      const uint64_t length = std::min(buffer.size() - position, part->length - part_position);
      extents_.insert({base_offset + offset + position, length, part->progress.segment(),
                       part->segment_offset + part_position});
      position += length;
      part_position += length;
    }
  }
  byte_count_ += bytes.get_byte_count();
  for (const UploadPart& added_part : upload) {
    UploadPart& longest = longest_parts_[added_part.progress.segment()];
    if (longest.progress.length() < added_part.progress.length()) longest = added_part;
  }
  return true;
}

pb::CommitWriteRequest CommitBuilder::make_request(InodeId inode) const {
  pb::CommitWriteRequest request;
  request.set_inode(inode);
  request.set_is_append(is_append_);
  request.set_mtime_ns(mtime_ns_);
  for (const auto& [id, part] : longest_parts_) *request.add_progress() = part.progress;
  extents_.visit(0, kEndOfOffsets,
                 [&](const Extent& extent) { *request.add_extents() = to_proto(extent); });
  return request;
}

LayoutUpdate CommitBuilder::make_layout_update(const pb::Inode& inode) const {
  LayoutUpdate update{.inode = inode, .extents = extents_.query(), .is_commit = true};
  for (Extent& extent : update.extents) {
    if (is_append_) extent.offset += inode.size() - byte_count_;
    update.ranges.push_back({extent.offset, extent.get_end()});
  }
  for (const auto& [id, part] : longest_parts_) {
    auto segment = std::make_shared<pb::Segment>(part.segment->writer.get_segment());
    segment->set_length(part.progress.length());
    for (int index = 0; index < part.progress.checksums_size(); ++index) {
      segment->mutable_fragments(index)->set_checksum(part.progress.checksums(index));
    }
    update.segments[id] = std::move(segment);
  }
  return update;
}

}  // namespace exnode::client
