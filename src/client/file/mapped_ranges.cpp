#include "client/file/mapped_ranges.h"

#include "protocol/operations/layout.h"

namespace exnode::client {

Result<std::vector<FileRange>> fetch_mapped_ranges(FileContext& context, InodeId inode,
                                                   const ByteMap& bytes, SessionId session,
                                                   const std::stop_token& stop_token) {
  std::vector<FileRange> ranges;
  uint64_t known_end = 0;
  for (const auto& [offset, piece] : bytes.get_pieces()) {
    while (known_end < offset + piece.size()) {
      pb::GetLayoutRequest request;
      request.set_inode(inode);
      request.set_offset(std::max(offset, known_end));
      request.set_length(offset + piece.size() - request.offset());
      const auto reply = TRY(context.call_shard(op::kGetLayout, request, session, stop_token));
      for (const pb::Extent& extent : reply.extents()) {
        ranges.push_back({extent.offset(), extent.offset() + extent.length()});
      }
      known_end = reply.end_offset();
    }
  }
  return ranges;
}

}  // namespace exnode::client
