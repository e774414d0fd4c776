#include "mount/mapped_reads.h"

#include "mount/caller_memory.h"
#include "mount/page_transfers.h"

namespace exnode::mount {

Status write_mapped_destination(Request& request, InodeId source, uint64_t offset,
                                const BufferList& bytes, bool may_be_asynchronous) {
  MountState& mount = request.mount;
  const pid_t thread = request.caller.pid;
  if (bytes.empty() || !mount.pages.may_have_writable_mapping(request.caller.uid)) return {};
  // The submitter of an asynchronous read keeps running.
  const SystemCall call =
      find_system_call(thread, may_be_asynchronous ? 20ms : 1s).value_or(SystemCall());
  const auto parts = find_mapped_parts(thread, list_buffers(thread, call), mount.device);
  const auto start_offset = parts.empty() ? std::nullopt : find_start_offset(thread, call, source);
  if (!start_offset) return {};
  const std::string content = client::join_to_string(bytes);
  for (const MappedPart& part : parts) {
    const uint64_t part_offset = *start_offset + part.position;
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
