#include "mount/handlers/mapped_reads.h"

#include "mount/handlers/page_transfers.h"

namespace exnode::mount {

Status write_mapped_destination(Request& request, const Transfer& read, const BufferList& bytes,
                                bool may_be_asynchronous) {
  MountState& mount = request.mount;
  if (bytes.empty() || !mount.pages.may_have_writable_mapping(request.caller.uid)) return {};
  // The submitter of an asynchronous read keeps running.
  const auto call = request.inspector.find_transfer(read, may_be_asynchronous ? 20ms : 1s);
  if (!call) return {};
  const std::vector<MappedPart> parts = request.inspector.list_mapped_parts(*call);
  // An earlier asynchronous read of the same range could store its bytes after the call's return.
  if (parts.empty() || !request.is_caller_waiting()) return {};
  const uint64_t offset = read.offset;
  const std::string content = client::join_to_string(bytes);
  for (const MappedPart& part : parts) {
    const uint64_t part_offset = call->offset + part.position;
    const uint64_t begin = std::max(part_offset, offset);
    const uint64_t end = std::min(part_offset + part.length, offset + content.size());
    const auto target = begin < end ? mount.handles.find_mapping_writer(part.inode) : nullptr;
    if (!target) continue;
    const uint64_t target_offset = part.file_offset + (begin - part_offset);
    const client::FileRange range{target_offset, target_offset + (end - begin)};
    mount.pages.drop_written_pages(part.inode, range);  // Earlier stores go first.
    TRY(change_bytes(mount, part.inode, *target, range, [&] {
      return target->write_mapped(target_offset,
                                  std::string_view(content).substr(begin - offset, end - begin),
                                  request.get_stop_token(), {});
    }));
  }
  return {};
}

}  // namespace exnode::mount
