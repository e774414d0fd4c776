#include "mount/handlers/page_transfers.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <thread>

#include "mount/cache/page_digest.h"
#include "mount/fuse/fuse_channel.h"
#include "protocol/operations/data_changes.h"
#include "protocol/operations/namespace.h"

namespace exnode::mount {
namespace {

using client::FileRange;
using Activity = PageCache::Activity;

/// Bounds the copies that a WRITE holds while it waits for dirty memory.
constexpr size_t kPageChunkSize = 128 * kKiB;
constexpr Duration kFirstSkipDelay = 250ms;
constexpr Duration kFirstPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 32ms;
/// For a mount that no walk reaches. The short reply itself then lowers the size.
constexpr Duration kLowerSizeTimeout = 1s;
/// Longer than a resize waits for a paused mount, so that only a deadlock lasts this long.
constexpr Duration kDeadlockTimeout = 3s;
/// Longer than an intent waits for a paused mount. Only a series of intents lasts this long.
constexpr Duration kIntentTimeout = 2s;
/// Short, since the drop of outdated pages may be waiting for the query.
constexpr Duration kOrderQueryTimeout = 250ms;

bool is_forgotten(const MappedWriteFilter::Copy& copy) { return copy.bytes.empty(); }

/// Unlike a mapping, these calls take the padding of a page below the kernel's size for contents.
bool is_splicing(const Request& request) {
  const int64_t number = request.inspector.get_current_call().value_or(SystemCall()).number;
  return number == SYS_sendfile || number == SYS_splice || number == SYS_copy_file_range;
}

/// Stores need conditional commits. The kernel sends no request for mmap or for a store, so only
/// the fill of a page that may become dirty can wait for those.
Status wait_for_conditional_commits(Request& request, InodeId inode, FileRange range) {
  MountState& mount = request.mount;
  for (bool is_first = true;
       mount.pages.may_have_dirty_pages(inode) &&
       mount.meta.get_cluster()->get_map().format_version() < op::kDataChangesFormatVersion;
       is_first = false) {
    if (is_first) {
      spdlog::warn(
          "the pages of inode {}, which has an O_RDWR handle, wait for format version {}; upgrade "
          "every metadata node",
          inode, op::kDataChangesFormatVersion);
    }
    if (request.get_stop_token().stop_requested())
      return make_error(ErrorCode::kCancelled, "read cancelled");
    mount.pages.run_repeatable_read(inode, range, 0s,
                                    [] { std::this_thread::sleep_for(kMaxPollInterval); });
  }
  return {};
}

/// Leases `inode` again while `must_wait` holds, at most for kIntentTimeout. No drop waits for the
/// caller's fill of `range` meanwhile.
void wait_for_intents(Request& request, InodeId inode, FileRange range,
                      absl::FunctionRef<bool()> must_wait) {
  MountState& mount = request.mount;
  const TimePoint deadline = Clock::now() + kIntentTimeout;
  bool is_reachable = true;
  for (Duration delay = 0s; is_reachable && must_wait() && Clock::now() < deadline;
       delay = std::clamp(2 * delay, kFirstPollInterval, kMaxPollInterval)) {
    mount.pages.run_repeatable_read(inode, range, 0s, [&] {
      std::this_thread::sleep_for(delay);
      is_reachable = mount.names.lease_inode(inode, request.get_stop_token()).has_value();
    });
  }
}

/// Another mount's change does not wait for a slow read, which is then repeated.
Result<BufferList> read_current_bytes(Request& request, const OpenFile& file, FileRange range,
                                      const client::ReadOptions& options) {
  Result<BufferList> bytes;
  const auto read = [&] {
    bytes = file.contents->read(range.begin, range.end - range.begin, request.get_stop_token(),
                                options);
  };
  // The delay grows, so that a stream of changes cannot starve the read.
  for (Duration delay = kFirstSkipDelay;; delay *= 2) {
    if (request.mount.pages.run_repeatable_read(file.identity.inode, range, delay, read) || !bytes)
      return bytes;
  }
}

/// Derives the forgotten ones of `copies` from the file's bytes, where that can be verified.
Status restore_copies(Request& request, const OpenFile& file, uint64_t offset,
                      std::string_view bytes, uint64_t data_version,
                      std::span<MappedWriteFilter::Copy> copies) {
  MountState& mount = request.mount;
  const InodeId inode = file.identity.inode;
  const std::stop_token stop_token = request.get_stop_token();
  // Unlike `file`, a new handle can read the range of an earlier loss.
  const auto reader = TRY(mount.file_io->open(TRY(mount.names.get_inode(inode, stop_token))));
  const uint64_t page_size = get_page_size();
  std::string base =
      client::join_to_string(TRY(reader->read(offset, copies.size() * page_size, stop_token)));
  base.resize(copies.size() * page_size);
  std::string pages(bytes);
  pages.resize(base.size());
  const auto get_page = [&](std::string_view source, size_t index) {
    return source.substr(index * page_size, page_size);
  };
  const pb::Inode record = mount.synchronizer.get_known_record(inode);
  for (size_t index = 0; index < copies.size(); ++index) {
    MappedWriteFilter::Copy& copy = copies[index];
    if (!is_forgotten(copy)) continue;
    if (offset + index * page_size >= record.size()) {
      copy = {Buffer::copy_from(get_page(pages, index))};  // A truncation has removed its stores.
    } else if (const auto page =
                   find_common_base(get_page(base, index), get_page(pages, index), copy.digest)) {
      copy.bytes = Buffer::copy_from(*page);
      copy.is_current &= *page == get_page(base, index);
    }
  }
  if (std::ranges::none_of(copies, is_forgotten)) return {};
  const auto changes =
      mount.file_io->list_data_changes(record, data_version, stop_token, Duration::max());
  if (!changes) return {};
  std::vector<bool> is_written(copies.size());
  std::vector<bool> is_truncated(copies.size());
  for (const FileRange& change : *changes) {
    const uint64_t end = std::min(change.end, offset + base.size());
    for (uint64_t position = std::max(change.begin, offset); position < end; ++position) {
      base[position - offset] = pages[position - offset];
      const size_t index = (position - offset) / page_size;
      (position < record.size() ? is_written : is_truncated)[index] = true;
      copies[index].is_current = false;
    }
  }
  for (size_t index = 0; index < copies.size(); ++index) {
    MappedWriteFilter::Copy& copy = copies[index];
    // A change that is a whole page also covers bytes that its writer did not store. Without any
    // write, the digest can still differ by the tail that a truncation has removed.
    if (is_forgotten(copy) && (copy.is_current || (is_truncated[index] && !is_written[index]) ||
                               copy.digest == compute_page_digest(get_page(base, index)))) {
      copy.bytes = Buffer::copy_from(get_page(base, index));
    }
  }
  return {};
}

/// Orders the stores in a WRITE after every change that was acknowledged before that request, and
/// before every change that starts after its reply.
client::StoreOrder find_store_order(Request& request, InodeId inode) {
  using enum client::StoreOrder::Evidence;
  MountState& mount = request.mount;
  if (const auto cached = mount.names.get_cache().find_inode(inode))
    return {cached->record->data_version(), kLease};
  const auto file = mount.pages.find_open_file(inode).value_or(PageCache::CachedFile());
  if (Clock::now() < file.lease_expiry) return {file.leased_data_version, kLease};
  if (!file.is_shard_unreachable) {
    pb::GetInodesRequest query;
    query.add_inodes(inode);
    const auto reply =
        mount.meta.call(op::kGetInodes, get_shard(inode), query,
                        {.timeout = kOrderQueryTimeout, .stop_token = request.get_stop_token()});
    if (reply && reply->inodes_size() == 1) return {reply->inodes(0).data_version(), kShardReply};
    mount.pages.record_unreachable_shard(inode);
  }
  return {file.leased_data_version, kNone};
}

Status write_page_chunk(Request& request, const OpenFile& file, uint64_t offset,
                        std::string_view bytes, client::StoreOrder order) {
  MountState& mount = request.mount;
  const InodeId inode = file.identity.inode;
  // A validation marks the copies before it raises this version.
  const uint64_t data_version =
      mount.pages.find_open_file(inode).value_or(PageCache::CachedFile()).data_version;
  // The kernel picks the handle. Stores that may come from an evicted mapping, whose locks have
  // ended, are written under its session, so they are lost and reported.
  auto contents = mount.handles.find_evicted_mapper(file);
  if (!contents || !file.contents->check_session(request.get_stop_token()))
    contents = file.contents;
  const auto write = [&](std::span<MappedWriteFilter::Copy> copies) -> Status {
    if (std::ranges::any_of(copies, is_forgotten)) {
      TRY(restore_copies(request, file, offset, bytes, data_version, copies));
    }
    for (size_t index = 0; index < copies.size(); ++index) {
      const uint64_t position = index * get_page_size();
      if (is_forgotten(copies[index])) {
        copies[index].is_current = false;
        file.contents->record_lost_stores(
            {offset + position,
             std::min(offset + position + get_page_size(), offset + bytes.size())},
            make_error(ErrorCode::kIo,
                       "cannot tell the stores in the page at offset {} of inode {} from "
                       "another mount's changes",
                       offset + position, inode)
                .error());
        continue;
      }
      client::PageBase base{.bytes = copies[index].bytes, .order = order};
      if (copies[index].is_current) base.data_version = data_version;
      // Under this mount's own lock, the page cannot replace another mount's locked bytes.
      const bool is_locked =
          contents != file.contents &&
          mount.locks.has_write_lock(file.identity,
                                     {offset + position, offset + position + get_page_size()});
      client::FileHandle& writer = is_locked ? *file.contents : *contents;
      TRY(writer.write_mapped(offset + position, bytes.substr(position, get_page_size()),
                              request.get_stop_token(), base));
    }
    return {};
  };
  return mount.mapped_writes.write_pages(inode, offset, bytes, write);
}

/// A write-back zeroes its page beyond the kernel's size (iomap_writeback_handle_eof), but takes
/// the length of its WRITE from a later size (fuse_flush_writepages). Returns `bytes` without those
/// zeros. A raise of the size ends only after the WRITEs of the pages that it has exposed.
std::string_view remove_padding(MountState& mount, InodeId inode, uint64_t offset,
                                std::string_view bytes) {
  const auto size = mount.kernel_inodes.find_size_before_raises(inode);
  if (!size) return bytes;
  const size_t nonzero_length = bytes.find_last_not_of('\0') + 1;
  return bytes.substr(0, std::max(nonzero_length, std::max(*size, offset) - offset));
}

/// Without a FLUSH, munmap and exit wait only for the replies to the file's WRITE requests
/// (fuse_vma_close in fs/fuse/file.c).
void wait_for_closed_mapping(Request& request, const OpenFile& file, FileRange range) {
  const InodeId inode = file.identity.inode;
  if (!request.mount.handles.may_have_closed_mapping(inode)) return;
  std::stop_source stop_source;
  const std::stop_callback forward_stop(request.get_stop_token(),
                                        [&] { stop_source.request_stop(); });
  request.mount.pages.delay_page_write(
      inode, range, stop_source, [&] { file.contents->wait_for_stores(stop_source.get_token()); });
}

}  // namespace

PageCache::Hold start_fill(MountState& mount, InodeId inode, FileRange range) {
  if (const auto cached = mount.names.get_cache().find_inode(inode))
    mount.pages.extend_lease(*cached->record, cached->remaining);
  return mount.pages.start_fill(inode, range,
                                mount.synchronizer.get_known_record(inode).data_version());
}

Result<BufferList> read_pages(Request& request, const OpenFile& file, FileRange range,
                              client::ReadOptions options) {
  MountState& mount = request.mount;
  const InodeId inode = file.identity.inode;
  const std::stop_token stop_token = request.get_stop_token();
  TRY(wait_for_conditional_commits(request, inode, range));
  // The shard answers queries while an intent still waits for other mounts. Pages that were filled
  // then would outlast the drop for a truncation, unless that drop waits for this mount's own.
  wait_for_intents(request, inode, range, [&] {
    const auto cached = mount.names.get_cache().find_inode(inode);
    return cached && cached->has_intent && !mount.pages.may_have_dirty_pages(inode) &&
           mount.kernel_inodes.get_truncation_deadline(inode) < Clock::now();
  });
  options.fills_pages = true;
  BufferList bytes;
  uint64_t end = 0;
  TimePoint deadline = Clock::now() + kLowerSizeTimeout;
  int attempt = 0;
  for (Duration delay = kFirstPollInterval;; delay = std::min(2 * delay, kMaxPollInterval)) {
    bytes = TRY(read_current_bytes(request, file, range, options));
    end = range.begin + get_total_size(bytes);
    // A handle that has yet to be told of a loss would find these pages without a request, so they
    // last only until the next validation.
    if (file.contents->mark_loss_reported(range)) mount.pages.mark_outdated(inode);
    if (end == range.end) break;
    const std::optional<bool> is_lowered =
        mount.synchronizer.lower_size(inode, end, stop_token, delay, attempt++);
    if (is_lowered.value_or(false)) break;
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "read cancelled");
    if (mount.pages.find_activity_age(inode, Activity::kResize)) {
      deadline = Clock::now() + kLowerSizeTimeout;
    } else if (delay == kMaxPollInterval && Clock::now() > deadline) {
      // The kernel keeps its size until a truncation has locked these pages.
      if (is_lowered.has_value() && is_splicing(request)) {
        return make_error(ErrorCode::kIo,
                          "inode {} ends at offset {}, but the kernel keeps a larger size", inode,
                          end);
      }
      break;
    }
    mount.pages.run_repeatable_read(inode, range, 0s, [&] { std::this_thread::sleep_for(delay); });
  }
  if (end < range.end) mount.kernel_inodes.record_smaller_size(inode, end);
  if (mount.pages.may_have_dirty_pages(inode)) {
    mount.pages.record_mapping_user(inode, request.caller.uid);
    mount.mapped_writes.record_fill(inode, range, bytes);
  } else {
    mount.mapped_writes.remove_copies(inode, range);
  }
  return bytes;
}

Status show_read_bytes(Request& request, InodeId inode, uint64_t end_offset) {
  MountState& mount = request.mount;
  const bool is_past_kernel_size = end_offset > mount.kernel_inodes.get_min_size(inode);
  const bool has_pages =
      mount.pages.find_open_file(inode).value_or(PageCache::CachedFile()).has_pages();
  if (!is_past_kernel_size && !has_pages) return {};
  const pb::Inode record = mount.synchronizer.get_known_record(inode);
  if (!is_past_kernel_size && !mount.pages.has_outdated_pages(record)) return {};
  // An asynchronous read that waits for a page takes a background request, as such a write does.
  const auto admission = mount.pages.admit_write();
  if (!admission) return make_posix_error(EAGAIN);
  const auto validation = mount.pages.start_read_validation(inode, request.get_stop_token());
  if (!validation) return make_error(ErrorCode::kCancelled, "read cancelled");
  if (mount.pages.has_outdated_pages(record))
    mount.synchronizer.validate_pages(record, request.get_stop_token());
  if (is_past_kernel_size) mount.synchronizer.extend_size(record, request.get_stop_token());
  return {};
}

Status write_pages(Request& request, const OpenFile& file, uint64_t offset,
                   std::string_view bytes) {
  const uint64_t page_count = (bytes.size() + get_page_size() - 1) / get_page_size();
  bytes = remove_padding(request.mount, file.identity.inode, offset, bytes);
  const client::StoreOrder order = find_store_order(request, file.identity.inode);
  // The kernel never repeats a page, so a failure must not lose the others.
  for (size_t position = 0; position < bytes.size(); position += kPageChunkSize) {
    const std::string_view chunk = bytes.substr(position, kPageChunkSize);
    const FileRange range{offset + position, offset + position + chunk.size()};
    if (const Status status = write_page_chunk(request, file, range.begin, chunk, order); !status)
      file.contents->record_lost_stores(range, status.error());
  }
  wait_for_closed_mapping(request, file, {offset, offset + page_count * get_page_size()});
  return {};
}

Status change_bytes(MountState& mount, InodeId inode, client::FileHandle& contents, FileRange range,
                    absl::FunctionRef<Status()> write) {
  const auto file = mount.pages.find_open_file(inode).value_or(PageCache::CachedFile());
  const auto admission = file.last_fill > 0 ? mount.pages.admit_write() : PageCache::Hold();
  if (!admission) return make_posix_error(EAGAIN);
  // The offset of an append is the kernel's size, which can precede another mount's truncation.
  if (range.end == INT64_MAX && file.last_fill > 0) {
    range.begin = std::min(range.begin, mount.synchronizer.get_known_record(inode).size());
  }
  mount.synchronizer.drop_padding(inode, range.begin);
  const auto change = mount.mapped_writes.start_change(inode, range);
  // A mapping that is read up to the size of a concurrent stat must not find the old last page.
  const bool has_readers = file.reader_count > 0;
  if (has_readers) contents.hold_size();
  const absl::Cleanup release_size = [&] {
    if (has_readers) contents.release_size();
  };
  Status status = write();
  // Waits for a refresh that has set the previous size, and then zeroes the rest of its page.
  if (has_readers) mount.kernel_inodes.record_write(inode, /*end_offset=*/0);
  mount.pages.drop_written_pages(inode, range);
  return status;
}

void wait_for_finished_copies(MountState& mount, InodeId inode) {
  if (!mount.pages.find_open_file(inode).value_or(PageCache::CachedFile()).has_finished_copy)
    return;
  // The caller of a copy holds the inode's lock until it has discarded the pages.
  std::packaged_task<void()> task([] {});
  const auto completion = task.get_future();
  mount.self_client.wait_for_file_lock(inode, std::move(task));
  completion.wait();
}

void update_kernel_size(Request& request, InodeId inode) {
  MountState& mount = request.mount;
  if (mount.pages.find_open_file(inode).value_or(PageCache::CachedFile()).reader_count == 0) return;
  const pb::Inode record = mount.synchronizer.get_known_record(inode);
  if (record.size() > mount.kernel_inodes.get_min_size(inode)) {
    mount.synchronizer.extend_size(record, request.get_stop_token());
  }
}

void prepare_resize(Request& request, InodeId inode) {
  MountState& mount = request.mount;
  const auto file = mount.pages.find_open_file(inode).value_or(PageCache::CachedFile());
  if (file.last_fill == 0) return;
  // The kernel writes no page back during a truncation, so dirty ones would block the drops for
  // other mounts. But a quota can refuse stores into holes, which the truncation may discard.
  if (const pb::Inode known_record = mount.synchronizer.get_known_record(inode);
      file.may_have_dirty_pages() &&
      (file.has_remote_changes || known_record.mapped_bytes() >= known_record.size())) {
    mount.self_client.sync_pages(inode, request.get_stop_token(), kDeadlockTimeout);
  }
  const auto record = mount.names.get_inode(inode, request.get_stop_token());
  if (record && mount.kernel_inodes.may_be_longer(inode, record->size())) {
    mount.synchronizer.synchronize_attributes(*record, request.get_stop_token(),
                                              /*waits_for_forced_reply=*/false);
  }
}

Result<pb::Inode> finish_resize(Request& request, InodeId inode, Result<pb::Inode> record) {
  MountState& mount = request.mount;
  while (record) {
    const Status status =
        mount.file_io->wait_for_visibility(inode, request.get_stop_token(), kDeadlockTimeout);
    if (status) return record;
    if (status.error().code != ErrorCode::kTimeout) {
      record = std::unexpected(status.error());
    } else if (mount.pages.may_have_dirty_pages(inode) &&
               mount.pages.find_activity_age(inode, Activity::kNotification) >
                   kDeadlockTimeout / 2) {
      // The kernel writes no page back during a truncation, and too many are dirty to skip them.
      record = make_posix_error(EINTR);
    }
  }
  mount.pages.mark_outdated(inode);  // The resize may have been applied.
  return record;
}

pb::Inode start_truncation_return(Request& request, pb::Inode record) {
  MountState& mount = request.mount;
  const InodeId inode = record.id();
  if (mount.pages.find_open_file(inode).value_or(PageCache::CachedFile()).reader_count == 0)
    return record;
  // The shard announces an intent only to the holders of a lease.
  const auto may_have_intent = [&] {
    const auto cached = mount.names.get_cache().find_inode(inode);
    if (cached && cached->record->version() > record.version()) record = *cached->record;
    return !cached || cached->has_intent;
  };
  wait_for_intents(request, inode, {}, [&] {
    return !mount.kernel_inodes.try_start_truncation_return(inode, may_have_intent);
  });
  return record;
}

void save_related_files(MountState& mount, const CallerInspector& holder, InodeId inode) {
  for (const InodeId other : mount.file_io->list_dirty_inodes()) {
    const bool is_related =
        other != inode &&
        std::ranges::any_of(mount.handles.list_openings(other), [&](const auto& opening) {
          return holder.shares_process_with(opening.thread);
        });
    // That file's own handles report a loss.
    if (is_related) std::ignore = mount.file_io->flush_inode(other, mount.shutdown.get_token());
  }
}

Status prepare_unlock(Request& request, InodeId inode) {
  MountState& mount = request.mount;
  if (!mount.pages.may_have_dirty_pages(inode)) return {};
  save_related_files(mount, request.inspector, inode);
  const std::optional<Status> status = mount.self_client.write_back_pages(inode);
  if (!status) mount.pages.drop_pages(inode);
  wait_for_earlier_page_writes();
  if (status) return *status;
  return {};
}

}  // namespace exnode::mount
