#include "meta/work/queues/displaced_bytes.h"

#include "exnode/segment_health.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/usage.h"
#include "meta/work/queues/file_work.h"

namespace exnode::meta {
namespace {

constexpr size_t kFilesPerPage = 256;
constexpr int kExtentsPerPage = 1024;
constexpr ptrdiff_t kReadsPerCountPage = 4096;

/// The part of a file that may hold displaced bytes.
struct OffsetRange {
  uint64_t start = kEndOfOffsets;
  uint64_t end = 0;
};
using FileRanges = std::map<InodeId, OffsetRange>;

Key make_abandoned_key(InodeId inode) { return make_work_key(WorkTable::kAbandonedFiles, {inode}); }

/// Returns the first kFilesPerPage + 1 files from `start_inode` on.
FileRanges list_files(const Reader& store, InodeId start_inode) {
  FileRanges files;
  const auto add_task = [&](InodeId inode, const pb::Task& task) {
    OffsetRange& range = files[inode];
    range = {std::min(range.start, task.start()), std::max(range.end, task.end())};
    if (files.size() > kFilesPerPage + 1) files.erase(std::prev(files.end()));
    return files.contains(inode);
  };
  store.scan(make_work_key(WorkTable::kAbandonedFiles), make_abandoned_key(start_inode),
             [&](std::string_view key, std::string_view value) {
               return add_task(get_key_number(key, 0), parse_record<pb::Task>(value));
             });
  for (const pb::WorkQueue& queue : list_queues(store)) {
    if (queue.task_count() > 0 && get_queue_kind(queue.id()) != QueueKind::kRewrite) {
      TaskReader(store, queue).scan_tasks(start_inode, add_task);
    }
  }
  return files;
}

/// Sums the displaced bytes of one page.
class DisplacedBytesCounter {
 public:
  DisplacedBytesCounter(const QueryContext& context, const pb::GetDisplacedBytesRequest& request)
      : context_(context), request_(request) {}

  /// Returns the offset at which the page became full, if it did.
  std::optional<uint64_t> count_file(InodeId id, OffsetRange range) {
    const auto inode = find_inode(context_.store, id);
    const pb::Policy* policy = inode ? context_.cluster.find_policy(inode->policy()) : nullptr;
    if (policy == nullptr) return std::nullopt;
    const auto charged_subjects = list_subjects(*inode);
    std::vector subjects(charged_subjects.begin(), charged_subjects.end());
    std::erase_if(subjects, [&](QuotaSubject subject) {
      return (request_.has_subject() && subject != request_.subject()) ||
             !is_subject_visible(context_.caller, subject);
    });
    if (subjects.empty()) return std::nullopt;
    std::optional<uint64_t> next_offset;
    scan_extents(context_.store, id, range.start, range.end, [&](const Extent& extent) {
      if (++extent_count_ > kExtentsPerPage) {
        next_offset = extent.offset;
      } else if (const std::string_view tier = find_tier(extent.segment);
                 !tier.empty() && tier != policy->tier()) {
        for (const QuotaSubject subject : subjects)
          byte_counts_[{subject, policy->tier(), tier}] += extent.length;
      }
      return !next_offset;
    });
    return next_offset;
  }

  void add_entries(pb::GetDisplacedBytesReply& reply) const {
    for (const auto& [key, byte_count] : byte_counts_) {
      const auto& [subject, policy_tier, actual_tier] = key;
      auto& entry = *reply.add_entries();
      entry.set_subject(subject);
      entry.set_policy_tier(std::string(policy_tier));
      entry.set_actual_tier(std::string(actual_tier));
      entry.set_bytes(byte_count);
    }
  }

 private:
  /// Returns an empty string if the cluster map lacks the segment's depot.
  std::string_view find_tier(SegmentId id) {
    const auto [entry, is_new] = segment_tiers_.try_emplace(id);
    if (!is_new) return entry->second;
    const pb::SegmentRecord record = find_segment(context_.store, id).value();
    if (const auto* depot = context_.cluster.find_depot(record.segment().fragments(0).depot())) {
      entry->second = depot->tier();
    }
    return entry->second;
  }

  const QueryContext& context_;
  const pb::GetDisplacedBytesRequest& request_;
  int extent_count_ = 0;
  absl::flat_hash_map<SegmentId, std::string_view> segment_tiers_;
  std::map<std::tuple<QuotaSubject, std::string_view, std::string_view>, uint64_t> byte_counts_;
};

Result<pb::GetDisplacedBytesReply> get_displaced_bytes(
    QueryContext& context, const pb::GetDisplacedBytesRequest& request) {
  pb::GetDisplacedBytesReply reply;
  DisplacedBytesCounter counter(context, request);
  size_t file_count = 0;
  for (auto [inode, range] : list_files(context.store, request.start_inode())) {
    if (inode == request.start_inode()) range.start = std::max(range.start, request.start_offset());
    const std::optional<uint64_t> next_offset =
        ++file_count > kFilesPerPage ? 0 : counter.count_file(inode, range);
    if (!next_offset) continue;
    reply.set_next_inode(inode);
    reply.set_next_offset(*next_offset);
    break;
  }
  counter.add_entries(reply);
  return reply;
}

Result<pb::UnfinishedFileCount> count_unfinished_files(QueryContext& context,
                                                       const pb::FileCursor& start) {
  pb::UnfinishedFileCount reply;
  const Reader& store = context.store;
  const std::vector<pb::WorkQueue> queues = list_queues(store);
  ptrdiff_t read_count = 0;
  const auto end_full_page = [&](InodeId inode, uint64_t offset) {
    if (++read_count <= kReadsPerCountPage) return false;
    reply.mutable_next()->set_inode(inode);
    reply.mutable_next()->set_offset(offset);
    return true;
  };
  const auto count_file = [&](std::string_view key, std::string_view) {
    const InodeId id = get_key_number(key, 0);
    if (end_full_page(id, 0)) return false;
    const auto inode = find_inode(store, id);
    if (!inode || inode->link_count() == 0) return true;
    const uint64_t offset = id == start.inode() ? start.offset() : 0;
    bool is_counted = id == start.inode() && start.is_counted();
    scan_extents(store, id, offset, kEndOfOffsets, [&](const Extent& extent) {
      if (end_full_page(id, extent.offset)) {
        reply.mutable_next()->set_is_counted(is_counted);
        return false;
      }
      const pb::SegmentRecord record = find_segment(store, extent.segment).value();
      if (is_in_policy_layout(record.segment(), inode->policy())) return true;
      if (!std::exchange(is_counted, true)) {
        read_count += std::ssize(queues);
        if (find_file_work(store, queues, *inode).state() != pb::FileWork::STATE_NONE) return false;
        reply.set_file_count(reply.file_count() + 1);
      }
      if (!is_underprotected(record.segment(), inode->policy(), context.cluster)) return true;
      reply.set_underprotected_count(reply.underprotected_count() + 1);
      return false;
    });
    return !reply.has_next();
  };
  store.scan(make_work_key(WorkTable::kAbandonedFiles), make_abandoned_key(start.inode()),
             count_file);
  return reply;
}

void forget_abandoned_file(CommandContext& context, const InodeDeleted& deleted) {
  const pb::Inode& inode = deleted.inode;
  const Key key = make_abandoned_key(inode.id());
  if (inode.policy_epoch() != 0 && context.store.get(key)) context.store.erase(key);
}

}  // namespace

void abandon_file(CommandContext& context, InodeId inode) {
  context.store.put(make_work_key(WorkTable::kHasAbandonedFiles), {});
  pb::Task task;
  task.set_end(kEndOfOffsets);
  task.set_generation(context.index);
  context.store.store(make_abandoned_key(inode), task);
}

void update_abandoned_files(CommandContext& context, const pb::WorkQueue& queue,
                            const std::vector<std::pair<InodeId, uint64_t>>& generations) {
  const QueueKind kind = get_queue_kind(queue.id());
  if (context.format_version < 2 || generations.empty() ||
      (kind != QueueKind::kJob && kind != QueueKind::kPolicy)) {
    return;
  }
  if (queue.state() == pb::WorkQueue::STATE_CANCELLED) {
    for (const auto& [inode, generation] : generations) abandon_file(context, inode);
    return;
  }
  if (!context.store.get(make_work_key(WorkTable::kHasAbandonedFiles))) return;
  // A later task has either migrated the whole file, or was replaced by another policy's task.
  for (const auto& [inode, generation] : generations) {
    const Key key = make_abandoned_key(inode);
    const auto task = context.store.load<pb::Task>(key);
    if (task && task->generation() < generation) context.store.erase(key);
  }
}

void register_displaced_bytes(Registry& registry) {
  registry.add_query(op::kGetDisplacedBytes, get_displaced_bytes);
  registry.add_query(op::kCountUnfinishedFiles, count_unfinished_files);
  subscribe_to_mutation<InodeDeleted>(registry.hooks, forget_abandoned_file);
}

}  // namespace exnode::meta
