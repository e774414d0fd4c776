#include "meta/work/jobs/abandoned_file_scanner.h"

#include "meta/layout/exnode_table.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/work/jobs/policy_editor.h"
#include "meta/work/operations.h"
#include "meta/work/queues/displaced_bytes.h"

namespace exnode::meta {
namespace {

/// Inodes and extents.
constexpr int kReadsPerTick = 4096;

Key make_completion_key() { return make_work_key(WorkTable::kHasScannedVersion1); }

/// An empty `request` ends the scan.
Result<pb::Empty> record_abandoned_files(CommandContext& context, const pb::InodeBatch& request) {
  if (request.inodes().empty()) context.store.put(make_completion_key(), {});
  for (const InodeId id : request.inodes()) {
    if (find_inode(context.store, id)) abandon_file(context, id);
  }
  return pb::Empty();
}

/// Its cursor is in memory, so a new leader starts again.
class AbandonedFileScanner : public LeaderService {
 public:
  explicit AbandonedFileScanner(LeaderContext& context) : context_(context) {}

  void tick() override {
    if (is_idle_ || is_proposing_) return;
    const auto store = context_.get_snapshot();
    if (get_format_version(*store) < op::kRecordAbandonedFiles.format_version) return;
    is_idle_ = store->get(make_completion_key()) || load_shard_jobs(*store).last_job() == 0;
    if (is_idle_) return;
    pb::InodeBatch request;
    const InodeId next_cursor = scan_inodes(*store, request);
    if (request.inodes().empty() && next_cursor != cursor_) {
      cursor_ = next_cursor;
      return;
    }
    is_proposing_ = true;
    context_.propose(op::kRecordAbandonedFiles, request, pb::PRIORITY_MIGRATION,
                     [this, next_cursor](const Result<pb::Empty>& reply) {
                       is_proposing_ = false;
                       if (reply) cursor_ = next_cursor;
                     });
  }

 private:
  /// Adds the next abandoned files to `batch`. Returns the next cursor, or `cursor_` at the end.
  InodeId scan_inodes(const Reader& store, pb::InodeBatch& batch) const {
    InodeId next_cursor = cursor_;
    int read_count = 0;
    scan_inodes_uncached(store, cursor_, [&](const pb::Inode& inode) {
      next_cursor = inode.id() + 1;
      if (may_be_abandoned(store, inode, read_count)) batch.add_inodes(inode.id());
      return ++read_count < kReadsPerTick && batch.inodes_size() < op::kMaxInodesPerCommand;
    });
    return next_cursor;
  }

  /// A file with too many extents is included unread, since readers of the index check each file.
  static bool may_be_abandoned(const Reader& store, const pb::Inode& inode, int& read_count) {
    if (inode.has_policy_job_id() || get_policy_job_id(inode) == 0 || inode.mapped_bytes() == 0) {
      return false;
    }
    bool is_included = false;
    const int read_limit = read_count + kReadsPerTick;
    scan_extents(store, inode.id(), 0, kEndOfOffsets, [&](const Extent& extent) {
      is_included = ++read_count > read_limit ||
                    !is_in_policy_layout(find_segment(store, extent.segment).value().segment(),
                                         inode.policy());
      return !is_included;
    });
    return is_included;
  }

  LeaderContext& context_;
  InodeId cursor_ = 0;
  bool is_idle_ = false;
  bool is_proposing_ = false;
};

}  // namespace

void register_abandoned_file_scanner(Registry& registry) {
  registry.add_command(op::kRecordAbandonedFiles, record_abandoned_files);
  registry.add_service<AbandonedFileScanner>();
}

}  // namespace exnode::meta
