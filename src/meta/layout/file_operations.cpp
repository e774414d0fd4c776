#include "meta/layout/file_operations.h"

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <cerrno>

#include "exnode/cached_copies.h"
#include "exnode/inode_flags.h"
#include "exnode/write_times.h"
#include "meta/layout/capabilities.h"
#include "meta/layout/copy_table.h"
#include "meta/layout/data_changes.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/exnode_trim.h"
#include "meta/layout/garbage_collection.h"
#include "meta/layout/segment_editor.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/preconditions.h"
#include "meta/namespace/retained_charges.h"
#include "meta/namespace/usage.h"
#include "meta/namespace/xattrs.h"
#include "protocol/operations/data_changes.h"
#include "protocol/operations/layout.h"

namespace exnode::meta {
namespace {

/// Applies before format version 3, where the client repeats an incomplete request.
constexpr size_t kResizePageLimit = 16;

/// A ctime that is further from the leader's clock comes from a mount with a wrong one.
constexpr int64_t kMaxCtimeErrorNs = std::chrono::nanoseconds(1min).count();

struct ReplyLimits {
  int extent_count;
  int segment_count;
};
constexpr ReplyLimits kRequestedRangeLimits{1024, 64};
/// Beyond the requested range, a reply takes only what is cheap to add.
constexpr ReplyLimits kPrefetchLimits{256, 8};

Result<pb::Inode> load_regular_file(const Reader& store, InodeId id) {
  pb::Inode inode = TRY(load_inode(store, id));
  if (!S_ISREG(inode.mode())) {
    return make_posix_error(S_ISDIR(inode.mode()) ? EISDIR : EINVAL,
                            fmt::format("inode {} is not a regular file", id));
  }
  return inode;
}

void set_commit_times(const CommandContext& context, const pb::CommitWriteRequest& request,
                      pb::Inode& inode) {
  if (context.format_version < 3 || !request.has_seen_version()) {
    inode.set_mtime_ns(request.mtime_ns() != 0 ? request.mtime_ns() : context.time_ns);
    inode.set_ctime_ns(context.time_ns);
    if (context.format_version >= 3 && request.is_mtime_explicit()) {
      inode.set_explicit_mtime_version(inode.version() + 1);
    }
    return;
  }
  const bool has_later_mtime = !apply_write_time(inode, request.mtime_ns(), request.seen_version());
  const bool keeps_explicit_mtime =
      has_later_mtime && request.seen_version() < inode.explicit_mtime_version();
  // A backup or a build that has read the old bytes must find times after its start.
  if (has_later_mtime || request.has_other_reader()) {
    if (!keeps_explicit_mtime) inode.set_mtime_ns(std::max(inode.mtime_ns() + 1, context.time_ns));
    inode.set_ctime_ns(std::max(inode.ctime_ns() + 1, context.time_ns));
  }
  if (inode.ctime_ns() < context.time_ns - kMaxCtimeErrorNs ||
      inode.ctime_ns() > context.time_ns + kMaxCtimeErrorNs) {
    inode.set_ctime_ns(context.time_ns);
  }
}

void store_data_change(CommandContext& context, pb::Inode& inode) {
  inode.set_data_version(inode.data_version() + 1);
  store_inode(context, inode);
}

/// Returns the request's extents at their final offsets.
Result<std::vector<Extent>> resolve_extents(const pb::CommitWriteRequest& request,
                                            uint64_t file_size) {
  if (std::max(request.extents_size(), request.progress_size()) > op::kMaxCommitExtents) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a commit has {} extents and {} segments, but the limit is {}",
                      request.extents_size(), request.progress_size(), op::kMaxCommitExtents);
  }
  const uint64_t base_offset = request.is_append() ? file_size : 0;
  std::vector<Extent> extents;
  for (const pb::Extent& message : request.extents()) {
    Extent extent = from_proto(message);
    TRY(check_file_range(base_offset, extent.offset));
    extent.offset += base_offset;
    TRY(check_file_range(extent.offset, extent.length));
    if (extent.length == 0 || (!extents.empty() && extent.offset < extents.back().get_end())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the extent of {} bytes at offset {} is empty, unsorted or overlapping",
                        extent.length, message.offset());
    }
    extents.push_back(extent);
  }
  return extents;
}

/// Enforces I3, and fences writers whose reservation has ended.
Status check_writable(SegmentEditor& segments, SegmentId id, const pb::Inode& inode,
                      SessionId session) {
  const pb::SegmentRecord* record = segments.find(id);
  if (record == nullptr || !record->is_open() || record->session() != session) {
    return make_closed_error(id);
  }
  if (record->segment().policy() != inode.policy()) {
    return make_error(ErrorCode::kPolicyChanged,
                      "segment {:x} has policy {}, but inode {} has policy {}", id,
                      record->segment().policy(), inode.id(), inode.policy());
  }
  return {};
}

Status check_replaced_count(ExnodeEditor& exnode, const std::vector<Extent>& extents) {
  size_t count = 0;
  for (const Extent& extent : extents) {
    exnode.visit(extent.offset, extent.get_end(),
                 [&](const Extent&) { return ++count <= op::kMaxReplacedExtents; });
    if (count > op::kMaxReplacedExtents) {
      return make_error(ErrorCode::kConflict, "a commit may replace at most {} extents",
                        op::kMaxReplacedExtents);
    }
  }
  return {};
}

void announce_staged_bytes(CommandContext& context, const pb::Inode& inode,
                           const std::vector<Extent>& extents, SegmentEditor& segments) {
  uint64_t begin = kEndOfOffsets;
  uint64_t end = 0;
  for (const Extent& extent : extents) {
    if (!segments.find(extent.segment)->segment().is_staged()) continue;
    begin = std::min(begin, extent.offset);
    end = extent.get_end();
  }
  if (begin >= end) return;
  for (const auto& hook : context.hooks.on_bytes_staged) hook(context, inode, begin, end - begin);
}

/// Unmaps [begin, end), or a suffix of it before format version 3. Returns the unmapped start.
uint64_t unmap_range(CommandContext& context, pb::Inode& inode, uint64_t begin, uint64_t end) {
  if (begin >= end) return begin;
  SegmentEditor segments(context);
  ExnodeEditor exnode(context.store, inode.id());
  publish_mutation(context, RangeReplaced{inode.id(), begin, end, segments});
  const size_t page_limit = context.format_version >= 3 ? SIZE_MAX : kResizePageLimit;
  const uint64_t start = exnode.unmap_backward(begin, end, page_limit, [&](const Extent& removed) {
    segments.remove_reference(removed);
    inode.set_mapped_bytes(inode.mapped_bytes() - removed.length);
  });
  exnode.flush();
  segments.flush();
  return start;
}

}  // namespace

Status check_file_range(uint64_t offset, uint64_t length) {
  if (offset > kMaxFileSize || length > kMaxFileSize - offset) {
    return make_posix_error(
        EFBIG, fmt::format("{} bytes at offset {} exceed the file size limit {}", length, offset,
                           kMaxFileSize));
  }
  return {};
}

Result<pb::CommitWriteReply> commit_write(CommandContext& context,
                                          const pb::CommitWriteRequest& request) {
  pb::CommitWriteReply reply;
  pb::Inode& inode = *reply.mutable_inode() =
      TRY(load_regular_file(context.store, request.inode()));
  const std::vector<Extent> extents = TRY(resolve_extents(request, inode.size()));
  if (!extents.empty()) TRY(check_trim(context, inode, extents.back().get_end()));
  TRY(check_commit_conditions(context, inode, request, extents));
  TRY(check_inode_flags(inode, extents.empty() || extents.front().offset >= inode.size()));

  SegmentEditor segments(context);
  for (const pb::SegmentProgress& progress : request.progress()) {
    TRY(check_writable(segments, progress.segment(), inode, context.caller.session));
    TRY(segments.apply_progress(progress));
  }
  ExnodeEditor exnode(context.store, inode.id());
  TRY(check_replaced_count(exnode, extents));
  const uint64_t old_mapped_bytes = inode.mapped_bytes();
  std::map<PolicyId, uint64_t> replaced_bytes;  // Of earlier policies.
  for (const Extent& extent : extents) {
    TRY(check_writable(segments, extent.segment, inode, context.caller.session));
    TRY(segments.add_reference(extent, inode.id()));
    publish_mutation(context, RangeReplaced{inode.id(), extent.offset, extent.get_end(), segments});
    exnode.map(extent, [&](const Extent& removed) {
      segments.remove_reference(removed);
      const PolicyId policy = segments.find(removed.segment)->segment().policy();
      if (policy != inode.policy()) replaced_bytes[policy] += removed.length;
      inode.set_mapped_bytes(inode.mapped_bytes() - removed.length);
    });
    inode.set_mapped_bytes(inode.mapped_bytes() + extent.length);
    inode.set_size(std::max(inode.size(), extent.get_end()));
  }
  if (inode.mapped_bytes() > old_mapped_bytes) {
    TRY(check_quota(context, inode, inode.mapped_bytes() - old_mapped_bytes));
  }
  for (const ExnodeFragmented& event : exnode.flush()) context.events.emplace_back(event);
  segments.flush();
  lower_retained_charge(context, inode.id(), replaced_bytes);
  record_commit(context, inode, request, extents);
  set_commit_times(context, request, inode);
  if (context.format_version >= op::kLateCommitFormatVersion && request.clears_privileges())
    remove_privileges(context, inode);
  store_data_change(context, inode);
  announce_staged_bytes(context, inode, extents, segments);
  return reply;
}

Result<pb::ResizeReply> resize_file(CommandContext& context, const pb::ResizeRequest& request) {
  if (context.format_version >= 3) TRY(check_observed_inodes(context, request.observed_state()));
  pb::ResizeReply reply;
  pb::Inode& inode = *reply.mutable_inode() =
      TRY(load_regular_file(context.store, request.inode()));
  const uint64_t offset = request.offset();
  TRY(check_file_range(offset, request.length()));
  TRY(check_inode_flags(inode, request.mode() == pb::ResizeRequest::MODE_EXTEND));
  const bool is_punch = request.mode() == pb::ResizeRequest::MODE_PUNCH_HOLE;
  TRY(check_trim(context, inode, is_punch ? offset + request.length() : offset));
  const uint64_t old_size = inode.size();
  switch (request.mode()) {
    case pb::ResizeRequest::MODE_TRUNCATE:
      if (try_trim_truncated_file(context, inode, offset)) {
        queue_truncated_exnode(context, inode.id());
        inode.set_size(offset);
      } else {
        inode.set_size(unmap_range(context, inode, offset, inode.size()));
      }
      reply.set_is_complete(inode.size() == offset);
      break;
    case pb::ResizeRequest::MODE_EXTEND:
      inode.set_size(std::max(inode.size(), offset));
      reply.set_is_complete(true);
      break;
    case pb::ResizeRequest::MODE_PUNCH_HOLE:
      reply.set_is_complete(unmap_range(context, inode, offset, offset + request.length()) ==
                            offset);
      if (request.raises_size() && context.format_version >= 3) {
        inode.set_size(std::max(inode.size(), offset + request.length()));
      }
      break;
    default:
      return make_error(ErrorCode::kInvalidArgument, "unknown resize mode {}", int(request.mode()));
  }
  if (is_punch) {
    record_removal(context, inode, offset, offset + request.length());
  } else {
    record_removal(context, inode, inode.size(), old_size);
  }
  inode.set_mtime_ns(context.time_ns);
  inode.set_ctime_ns(context.time_ns);
  store_data_change(context, inode);
  return reply;
}

Result<pb::GetLayoutReply> get_layout(QueryContext& context, const pb::GetLayoutRequest& request) {
  const pb::Inode inode = TRY(load_inode(context.store, request.inode()));
  context.lease_offers.push_back({inode.id(), {}});
  return build_layout(context, request, inode, [&](absl::FunctionRef<bool(const Extent&)> visitor) {
    if (request.uses_copies() && !is_on_cache_tier(inode.policy(), context.cluster)) {
      return scan_fastest_extents(context.store, context.cluster, inode.id(), request.offset(),
                                  visitor);
    }
    scan_extents(context.store, inode.id(), request.offset(), kEndOfOffsets, visitor);
  });
}

pb::GetLayoutReply build_layout(const QueryContext& context, const pb::GetLayoutRequest& request,
                                const pb::Inode& inode, ExtentScan scan_file) {
  pb::GetLayoutReply reply;
  *reply.mutable_inode() = inode;
  reply.set_end_offset(kEndOfOffsets);
  if (inode.mapped_bytes() == 0) return reply;

  absl::flat_hash_set<SegmentId> listed_segments;
  scan_file([&](const Extent& stored_extent) {
    // A trim may still have extents beyond the size.
    if (stored_extent.offset >= inode.size()) return false;
    const Extent extent = stored_extent.clip(0, inode.size());
    const ReplyLimits& limits = extent.offset - request.offset() < request.length()
                                    ? kRequestedRangeLimits
                                    : kPrefetchLimits;
    const bool is_new_segment = listed_segments.insert(extent.segment).second;
    if (reply.extents_size() >= limits.extent_count ||
        (is_new_segment && reply.segments_size() >= limits.segment_count)) {
      reply.set_end_offset(extent.offset);
      return false;
    }
    *reply.add_extents() = to_proto(extent);
    if (is_new_segment) {
      auto record = find_segment(context.store, extent.segment);
      CHECK(record);
      record->mutable_segment()->set_damaged_fragments(record->damaged_fragments());
      reply.mutable_segments()->AddAllocated(record->release_segment());
    }
    return true;
  });
  for (pb::Segment& segment : *reply.mutable_segments()) {
    if (context.caller.user) {
      // The checksums of a shared segment cover the bytes of other users.
      for (pb::Fragment& fragment : *segment.mutable_fragments()) fragment.clear_checksum();
    } else {
      attach_capabilities(segment, CapabilityRight::kRead, context.cluster, context.time_ns);
    }
  }
  return reply;
}

}  // namespace exnode::meta
