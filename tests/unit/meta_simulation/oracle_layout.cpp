// The oracle's checks of I1 to I6.

#include "exnode/segment_geometry.h"
#include "meta/layout/allocation_table.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/internal_operations.h"
#include "meta/layout/keys.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/work/jobs/policy_editor.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/work.h"
#include "support/file_system_registry.h"
#include "unit/meta_simulation/oracle.h"

namespace exnode::simulation {
namespace {

using meta::Family;
using meta::find_segment;
using meta::parse_record;

bool is_swap(const pb::LogEntry& entry) {
  return entry.operation() == op::kSwap.id || entry.operation() == op::kSwapClaim.id;
}

bool is_compaction(const pb::LogEntry& entry) {
  return entry.operation() == op::kSwapClaim.id &&
         parse_record<pb::SwapClaimRequest>(entry.body()).swap().is_compaction();
}

std::vector<Extent> list_extents(const meta::Reader& store, InodeId inode, uint64_t begin = 0,
                                 uint64_t end = kEndOfOffsets) {
  std::vector<Extent> extents;
  meta::scan_extents(store, inode, begin, end, [&](const Extent& extent) {
    extents.push_back(extent);
    return true;
  });
  return extents;
}

bool is_mapped(const meta::Reader& store, InodeId inode, const Extent& extent) {
  return list_extents(store, inode, extent.offset, extent.get_end()) == std::vector{extent};
}

/// Returns whether all of `range` is in segments like `segment`, as before a compaction's swap.
bool has_layout(const meta::Reader& store, InodeId inode, const Extent& range,
                const pb::Segment& segment) {
  uint64_t length = 0;
  for (const Extent& part : list_extents(store, inode, range.offset, range.get_end())) {
    const pb::Segment source = find_segment(store, part.segment)->segment();
    if (source.policy() != segment.policy() || source.is_staged() != segment.is_staged()) continue;
    length += part.length;
  }
  return length == range.length;
}

/// Returns the fragments of `segment` that hold committed bytes, with their lengths.
std::vector<std::pair<pb::Fragment, uint64_t>> list_used_fragments(const pb::Segment& segment) {
  std::vector<std::pair<pb::Fragment, uint64_t>> fragments;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const uint64_t length = get_fragment_length(segment, index);
    if (length > 0) fragments.emplace_back(segment.fragments(index), length);
  }
  return fragments;
}

bool is_stored(const Oracle& oracle, const pb::Fragment& fragment, uint64_t length) {
  const auto stored = oracle.depots.at(fragment.depot())->find_allocation(fragment.allocation());
  return stored && stored->length >= length && !stored->is_damaged;
}

}  // namespace

void Oracle::check_layout_changes(const Step& step) {
  if (step.entry.operation() == op::kOpenSegments.id) check_issued_segments(step);
  if (is_swap(step.entry)) check_swap(step);
  if (step.entry.operation() == op::kSwapSegment.id) check_segment_swap(step);
  check_policy_changes(step);
  std::set<InodeId> changed_files{apply_to_file_model(step)};
  for (const auto& [key, value] : step.after.get_changes(Family::kLayout)) {
    const auto table = static_cast<meta::LayoutTable>(key.front());
    if (table == meta::LayoutTable::kExtentPages)
      changed_files.insert(meta::get_key_number(key, 0));
    if (table == meta::LayoutTable::kSegments)
      check_segment_change(step, meta::get_key_number(key, 0));
  }
  for (const InodeId id : changed_files) check_file(step, id);
}

void Oracle::check_policy_changes(const Step& step) {
  // A shard that is paused for a snapshot does not examine the commit, which its client repeats.
  const Result<std::string>& body = step.outcome.reply.body;
  const bool is_delayed = !body && body.error().code == ErrorCode::kBusy;
  if (step.entry.operation() == op::kCommitWrite.id && !is_delayed) {
    const auto request = parse_record<pb::CommitWriteRequest>(step.entry.body());
    policy_change_counts_at_commit.try_emplace(request.progress(0).segment(),
                                               policy_change_counts_[request.inode()]);
  }
  if (step.entry.operation() == op::kUpdateJob.id) {
    const auto job = parse_record<pb::Job>(step.outcome.reply.body.value_or(""));
    if (job.state() == pb::Job::STATE_CANCELLED) cancelled_jobs_.insert(job.id());
  }
  if (step.entry.operation() == op::kSetPolicy.id && step.outcome.reply.body && step.has_effect()) {
    const InodeId id = parse_record<pb::SetPolicyRequest>(step.entry.body()).inode();
    expect(meta::get_policy_job_id(*meta::find_inode(step.after, id)) == 0,
           "policy: inode {:x} keeps the stamp of a job after set_policy", id);
  }
  if (!step.has_changed(Family::kNamespace)) return;
  // A policy page changes a file's policy without its record.
  std::vector<InodeId> inodes = files;
  inodes.insert(inodes.end(), directories.begin(), directories.end());
  for (const InodeId id : inodes) {
    const auto before = meta::find_inode(step.before, id);
    const auto after = meta::find_inode(step.after, id);
    if (!before || !after || before->policy() == after->policy()) continue;
    ++policy_change_counts_[id];
    const auto& handler = meta::get_file_system_registry().handlers.at(step.entry.operation());
    count_event(fmt::format("policy changes by {}", handler.descriptor.name));
    if (after->policy_epoch() > before->policy_epoch()) continue;
    count_event("decreased policy epochs");
    expect(meta::get_format_version(step.before) == 1,
           "policy: the epoch of inode {:x} went from {} to {}", id, before->policy_epoch(),
           after->policy_epoch());
  }
}

void Oracle::check_issued_segments(const Step& step) {
  const auto reply = parse_record<pb::ReserveReply>(step.outcome.reply.body.value_or(""));
  for (const pb::Segment& segment : reply.segments()) {
    expect(issued_segments_.insert(segment.id()).second, "I1: segment ID {:x} was reused",
           segment.id());
  }
}

void Oracle::check_segment_change(const Step& step, SegmentId id) {
  const auto before = find_segment(step.before, id);
  const auto after = find_segment(step.after, id);
  if (!before || !after) return;
  const uint64_t old_length = before->segment().length();
  const uint64_t new_length = after->segment().length();
  expect(before->is_open() ? new_length >= old_length : new_length == old_length,
         "I1: the length of segment {:x} changed from {} to {}", id, old_length, new_length);
  if (after->live_bytes() == 0) return;
  std::set<DepotId> used_depots;
  for (const auto& [fragment, length] : list_used_fragments(after->segment())) {
    expect(
        destroyed_allocations.contains(fragment.allocation()) || is_stored(*this, fragment, length),
        "I2: segment {:x} names {} bytes of allocation {:x} that its depot lacks", id, length,
        fragment.allocation());
    expect(used_depots.insert(fragment.depot()).second,
           "I3: segment {:x} has two fragments on depot {}", id, fragment.depot());
  }
}

void Oracle::check_segment_swap(const Step& step) {
  expect(!step.has_changed(Family::kNamespace) && step.outcome.reply.invalidated.empty(),
         "I5: a segment swap changed the namespace or revoked a cache lease");
  const Result<std::string>& body = step.outcome.reply.body;
  if (!body) {
    const ErrorCode code = body.error().code;
    if (code == ErrorCode::kConflict) return count_event("cancelled segment swaps");
    return expect(code == ErrorCode::kReservationClosed || code == ErrorCode::kSessionExpired,
                  "I4: a segment swap failed: {}", body.error());
  }
  if (!step.has_changed(Family::kLayout)) return;
  count_event("swapped segments");
  const auto request = parse_record<pb::SwapSegmentRequest>(step.entry.body());
  const pb::Segment segment = find_segment(step.after, request.segment())->segment();
  const Bytes& copy = segment_bytes.at(request.progress().segment());
  expect(copy.size() == segment.length() &&
             std::equal(copy.begin(), copy.end(), segment_bytes.at(segment.id()).begin()),
         "I1: a segment swap changed the bytes of segment {:x}", segment.id());
  for (const InodeId id : list_files_and_versions()) {
    if (std::ranges::count(list_extents(step.after, id), segment.id(), &Extent::segment) == 0)
      continue;
    const PolicyId policy = meta::find_inode(step.after, id)->policy();
    expect(meta::is_in_policy_layout(segment, policy),
           "I3: inode {:x} with policy {} gained bytes of policy {} by a segment swap", id, policy,
           segment.policy());
  }
}

void Oracle::check_swap(const Step& step) {
  expect(!step.has_changed(Family::kNamespace) && step.outcome.reply.invalidated.empty(),
         "I5: a swap changed the namespace or revoked a cache lease");
  const Result<std::string>& body = step.outcome.reply.body;
  if (!body) {
    count_event("fenced swaps");
    const ErrorCode code = body.error().code;
    return expect(code == ErrorCode::kReservationClosed || code == ErrorCode::kSessionExpired,
                  "I4: a swap failed: {}", body.error());
  }
  const auto request = parse_record<pb::SwapClaimRequest>(step.entry.body()).swap();
  const auto reply = parse_record<pb::SwapReply>(*body);
  for (int index = 0; index < request.files_size(); ++index) {
    if (reply.files(index).outcome() != pb::FileSwapResult::OUTCOME_COMPLETE) continue;
    const InodeId inode = request.files(index).inode();
    for (const pb::SwapRange& range : request.files(index).ranges()) {
      const Extent source = from_proto(range.source());
      if (!is_mapped(step.before, inode, source)) count_event("stale swap ranges");
      for (const Extent& part : list_extents(step.after, inode, source.offset, source.get_end())) {
        expect(part != source.clip(part.offset, part.get_end()),
               "I4: a swap skipped unchanged bytes of inode {:x}", inode);
      }
    }
  }
}

/// Returns the inode that the step wrote or resized, or 0.
InodeId Oracle::apply_to_file_model(const Step& step) {
  if (!step.outcome.reply.body || !step.has_effect()) return 0;
  if (step.entry.operation() == op::kCommitWrite.id) {
    const auto request = parse_record<pb::CommitWriteRequest>(step.entry.body());
    Bytes& file = file_bytes_[request.inode()];
    const uint64_t base_offset = request.is_append() ? file.size() : 0;
    for (const pb::Extent& extent : request.extents()) {
      file.resize(std::max(file.size(), base_offset + extent.offset() + extent.length()));
      std::copy_n(&segment_bytes.at(extent.segment())[extent.segment_offset()], extent.length(),
                  &file[base_offset + extent.offset()]);
    }
    return request.inode();
  }
  if (step.entry.operation() != op::kResize.id) return 0;
  const auto request = parse_record<pb::ResizeRequest>(step.entry.body());
  CHECK(request.mode() == pb::ResizeRequest::MODE_TRUNCATE);
  file_bytes_[request.inode()].resize(request.offset());
  return request.inode();
}

void Oracle::check_file(const Step& step, InodeId id) {
  const auto inode = meta::find_inode(step.after, id);
  if (!inode) return;
  const auto check_policy = [&](const Extent& extent) {
    const pb::Segment segment = find_segment(step.after, extent.segment).value().segment();
    expect(segment.policy() == inode->policy() || is_mapped(step.before, id, extent) ||
               (is_compaction(step.entry) && has_layout(step.before, id, extent, segment)),
           "I3: inode {:x} with policy {} gained bytes of policy {}", id, inode->policy(),
           segment.policy());
  };
  if (inode->snapshot_file() != 0) {  // check_snapshots compares its bytes.
    if (!is_swap(step.entry)) return;
    count_event("swapped versions");
    for (const Extent& extent : list_extents(step.after, id)) check_policy(extent);
    return;
  }
  Bytes actual(inode->size());
  for (const Extent& extent : list_extents(step.after, id)) {
    const auto record = find_segment(step.after, extent.segment);
    const uint64_t segment_end = extent.segment_offset + extent.length;
    if (!record || segment_end > record->segment().length() || extent.get_end() > inode->size()) {
      return expect(false, "I2: an extent of inode {:x} exceeds its segment or the file", id);
    }
    std::copy_n(&segment_bytes.at(extent.segment).at(extent.segment_offset), extent.length,
                &actual[extent.offset]);
    check_policy(extent);
  }
  expect(actual == file_bytes_[id], "{}: inode {:x} has other bytes than were written",
         is_swap(step.entry) ? "I4" : "I2", id);
}

std::vector<InodeId> Oracle::list_files_and_versions() const {
  std::vector<InodeId> inodes = files;
  inodes.insert(inodes.end(), version_inodes.begin(), version_inodes.end());
  return inodes;
}

void Oracle::check_release(DepotId depot, AllocationId allocation) {
  count_event("released allocations");
  const ShardId shard = get_shard(allocation);
  const meta::Reader& store = get_store(shard);
  expect(allocation < meta::get_high_water_mark(store, shard) &&
             !meta::find_allocation(store, depot, allocation),
         "I6: depot {} frees allocation {:x}, which no committed entry released", depot,
         allocation);
  for (const InodeId id : list_files_and_versions()) {
    for (const Extent& extent : list_extents(store, id)) {
      const auto record = find_segment(store, extent.segment);
      expect(record && std::ranges::count(record->segment().fragments(), allocation,
                                          &pb::Fragment::allocation) == 0,
             "I6: depot {} frees allocation {:x}, which inode {:x} references", depot, allocation,
             id);
    }
  }
}

std::optional<std::string> Oracle::find_unfinished_layout_work(ShardId shard) const {
  const meta::Reader& store = get_store(shard);
  std::set<AllocationId> referenced;
  for (const InodeId id : list_files_and_versions()) {
    for (const Extent& extent : list_extents(store, id)) {
      const auto record = find_segment(store, extent.segment);
      const pb::Inode inode = *meta::find_inode(store, id);
      if (!record || (record->segment().policy() != inode.policy() &&
                      !cancelled_jobs_.contains(meta::get_policy_job_id(inode)))) {
        return fmt::format("inode {:x} has bytes outside its policy", id);
      }
      for (const auto& [fragment, length] : list_used_fragments(record->segment())) {
        referenced.insert(fragment.allocation());
        if (is_stored(*this, fragment, length)) continue;
        return fmt::format("allocation {:x} is not repaired", fragment.allocation());
      }
    }
  }
  for (const auto& [id, depot] : depots) {
    for (const auto& [allocation, stored] : depot->allocations) {
      if (get_shard(allocation) != shard || referenced.contains(allocation)) continue;
      return fmt::format("depot {} keeps the orphan {:x}", id, allocation);
    }
  }
  return std::nullopt;
}

}  // namespace exnode::simulation
