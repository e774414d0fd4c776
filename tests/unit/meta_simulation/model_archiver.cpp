#include "unit/meta_simulation/model_archiver.h"

#include "exnode/segment_geometry.h"
#include "meta/backup/change_encoding.h"
#include "meta/layout/segment_table.h"
#include "protocol/operations/backup.h"

namespace exnode::simulation {
namespace {

constexpr uint64_t kArchiveId = 1;

/// Visits the shards one at a time, in each step of a round.
class ModelArchiver final : public ModelClient {
 public:
  ModelArchiver(Environment& environment, NodeId host)
      : ModelClient(environment, host, rpc::Role::kArchiver),
        stores_(oracle_.get_shard_count()),
        cursors_(stores_.size()) {
    run_step();
    run_periodically(50ms, [this] { check_restore_point(); });
  }

 private:
  enum class Step : uint8_t { kAttach, kCopy, kCut, kRead };

  /// Repeats the step after a failure.
  template <typename Request, typename Reply, typename Handler>
  void call_current_shard(const op::Operation<Request, Reply>& operation, const Request& request,
                          Handler handle_reply) {
    call_shard(operation, shard_, request, [this, handle_reply](const Result<Reply>& reply) {
      reply ? handle_reply(*reply) : run_after(100ms, [this] { run_step(); });
    });
  }

  void run_step() {
    switch (step_) {
      case Step::kAttach:
        return attach_to_shard();
      case Step::kCopy:
        return copy_records();
      case Step::kCut:
        return request_cut();
      case Step::kRead:
        return read_to_cut();
    }
  }

  void finish_shard(Step next_step) {
    if (++shard_ < stores_.size()) return run_step();
    shard_ = 0;
    if (std::exchange(step_, next_step) != Step::kRead) return run_step();
    restore_point_ = stores_;
    committed_cursors_ = cursors_;
    ++cut_number_;
    oracle_.count_event("restore points");
    run_after(world_.draw_duration(world_.draw_percent(20) ? kLeasePeriod : 300ms),
              [this] { run_step(); });
  }

  void attach_to_shard() {
    pb::AttachArchiverRequest request;
    request.mutable_settings()->set_archive_id(kArchiveId);
    request.mutable_settings()->set_hold_limit_ms(24h / 1ms);
    request.mutable_settings()->set_change_log_limit_bytes(kGiB);
    call_current_shard(op::kAttachArchiver, request, [this](const pb::ChangeCursor& end) {
      cursors_[shard_] = end;
      finish_shard(Step::kCopy);
    });
  }

  void copy_records() {
    call_current_shard(op::kReadRecords, {}, [this](const pb::ReadRecordsReply& page) {
      CHECK(page.next_start().empty());
      apply_changes(page.changes());
      finish_shard(Step::kCut);
    });
  }

  void request_cut() {
    pb::CutBackupRequest request;
    request.set_archive_id(kArchiveId);
    request.set_cut_number(cut_number_);
    if (!committed_cursors_.empty()) *request.mutable_archived_end() = committed_cursors_[shard_];
    request.set_restore_point_time_ns(get_wall_time_ns());
    call_current_shard(op::kCutBackup, request, [this](const auto&) { finish_shard(Step::kRead); });
  }

  void read_to_cut() {
    pb::ReadChangesRequest request;
    request.set_archive_id(kArchiveId);
    *request.mutable_start() = cursors_[shard_];
    request.set_cut_number(cut_number_);
    call_current_shard(op::kReadChanges, request, [this](const pb::ReadChangesReply& reply) {
      apply_changes(reply.changes());
      cursors_[shard_] = reply.end();
      reply.has_cut_position() ? finish_shard(Step::kCut) : run_step();
    });
  }

  void apply_changes(std::string_view changes) {
    while (!changes.empty()) CHECK(meta::apply_next_change(changes, stores_[shard_]));
  }

  void check_segment(const pb::Segment& segment) {
    for (int index = 0; index < segment.fragments_size(); ++index) {
      const pb::Fragment& fragment = segment.fragments(index);
      oracle_.expect(
          get_fragment_length(segment, index) == 0 ||
              oracle_.destroyed_allocations.contains(fragment.allocation()) ||
              oracle_.depots.at(fragment.depot())->find_allocation(fragment.allocation()),
          "P6: depot {} has freed allocation {:x}, which the restore point references",
          fragment.depot(), fragment.allocation());
    }
  }

  void check_restore_point() {
    for (const meta::MemoryStore& store : restore_point_) {
      meta::scan_segments(store, 0, [this](const pb::SegmentRecord& record) {
        if (record.live_bytes() != 0) check_segment(record.segment());
        return true;
      });
    }
  }

  // By shard. The last two are empty before the first restore point.
  std::vector<meta::MemoryStore> stores_;
  std::vector<pb::ChangeCursor> cursors_;
  std::vector<meta::MemoryStore> restore_point_;
  std::vector<pb::ChangeCursor> committed_cursors_;
  uint64_t cut_number_ = 1;
  Step step_ = Step::kAttach;
  ShardId shard_ = 0;
};

}  // namespace

std::unique_ptr<ModelClient> start_model_archiver(Environment& environment, NodeId host) {
  return std::make_unique<ModelArchiver>(environment, host);
}

}  // namespace exnode::simulation
