#include "unit/meta_simulation/model_write_back.h"

#include <cerrno>

#include "protocol/operations/layout.h"

namespace exnode::simulation {
namespace {

/// Shorter than many faults, so that batches are lost.
constexpr Duration kWriteTimeout = 1s;
constexpr uint64_t kMaxWriteOffset = 100;

/// The session has ended or the file is deleted; the model holds no file open on the shard.
bool is_file_gone(const Error& error) { return get_errno(error) == ESTALE; }

}  // namespace

ModelWriteBack::ModelWriteBack(Environment& environment, NodeId host)
    : ModelWriter(environment, host, rpc::Role::kMount),
      write_back_{client::UploadTimeouts(kWriteTimeout), [this] { return meta_->get_cluster(); }} {}

bool ModelWriteBack::is_idle() const {
  return std::ranges::none_of(
      files_, [](const auto& entry) { return entry.second.state.has_dirty_bytes(); });
}

void ModelWriteBack::buffer_writes(const pb::Inode& record) {
  File& file = files_.try_emplace(record.id(), record.id(), write_back_).first->second;
  if (file.has_lost_writes || file.state.is_full()) return;
  file.state.offer_record(filter_record(file, record));
  const bool is_append = world_.draw_percent(30);
  std::vector<AcceptedWrite> writes(1 + world_.draw_number(3));
  for (AcceptedWrite& write : writes) {
    if (!is_append) write.offset = world_.draw_number(kMaxWriteOffset);
    write.bytes.resize(1 + world_.draw_number(20));
    for (char& byte : write.bytes) byte = static_cast<char>(1 + world_.draw_number(127));
    file.state.add_write(write.offset, write.bytes, {}, {Clock::now(), get_wall_time_ns()});
  }
  const uint64_t end_sequence = file.state.close_batch();
  for (AcceptedWrite& write : writes) {
    write.end_sequence = end_sequence;
    file.uncommitted_writes.push_back(std::move(write));
  }
  start_tasks(file);
}

pb::Inode ModelWriteBack::filter_record(File& file, const pb::Inode& record) const {
  if (!environment_.orders_records_by_epoch) return record;
  const auto get_age = [](const pb::Inode& inode) {
    return std::pair(inode.version(), inode.policy_epoch());
  };
  pb::Inode& newest = file.record_with_highest_epoch;
  if (get_age(record) > get_age(newest)) newest = record;
  return newest;
}

void ModelWriteBack::start_tasks(File& file) {
  while (const auto task = file.state.start_upload(Clock::now())) {
    task->policy ? upload_batch(file, *task, *task->policy) : fetch_policy(file, *task);
  }
  if (const auto commit = file.state.start_commit()) {
    send_commit(commit->request, [this, &file, commit](const auto& reply) {
      if (reply || reply.error().code != ErrorCode::kOutdatedState)
        return finish_commit(file, commit->request, reply);
      const auto retry_commit = [this, &file, commit,
                                 reply](const Result<pb::GetLayoutReply>& layout) {
        if (layout) file.state.prepare_retry(filter_record(file, layout->inode()));
        finish_commit(file, commit->request, reply);
      };
      call_shard(op::kGetLayout, get_shard(file.inode), client::make_record_request(file.inode),
                 retry_commit, {});
    });
  }
  const TimePoint retry_time = file.state.get_next_upload_time();
  if (retry_time == TimePoint::max() || std::exchange(file.is_retry_scheduled, true)) return;
  run_after(retry_time - Clock::now() + 1ms, [this, &file] {
    file.is_retry_scheduled = false;
    start_tasks(file);
  });
}

void ModelWriteBack::fetch_policy(File& file, const UploadTask& task) {
  const auto handle_reply = [this, &file, task](const Result<pb::GetLayoutReply>& reply) {
    if (!reply) {
      return finish_upload(file, task, std::unexpected(reply.error()), is_file_gone(reply.error()));
    }
    const auto policy = file.state.resolve_policy(task, filter_record(file, reply->inode()));
    if (policy) return upload_batch(file, task, *policy);
    oracle_.count_event("write-back timeouts");
    finish_upload(file, task, std::unexpected(policy.error()),
                  file.upload_policies.at(task.bytes) == reply->inode().policy());
  };
  call_shard(op::kGetLayout, get_shard(file.inode), client::make_record_request(file.inode),
             handle_reply, {});
}

void ModelWriteBack::upload_batch(File& file, const UploadTask& task, PolicyId policy) {
  file.upload_policies[task.bytes] = policy;
  pb::ReserveRequest request;
  request.set_policy(policy);
  request.set_is_staged(world_.draw_percent(50));
  request.set_count(1);
  reserve_segment(get_shard(file.inode), request, [this, &file, task](const auto& segment) {
    const auto fail_upload = [&](ErrorCode code) {
      finish_upload(file, task, make_error(code, "the upload failed"), false);
    };
    if (!segment) return fail_upload(ErrorCode::kPolicyUnsatisfiable);
    const std::shared_ptr<client::OpenSegment> reservation(
        nullptr, [this, &process = process_, id = segment->id()](auto) {
          if (process.is_alive) finish_reservation(id);
        });
    Bytes bytes;
    for (const auto& [offset, piece] : task.bytes->get_pieces()) {
      std::ranges::copy(piece.get_view(), std::back_inserter(bytes));
    }
    const auto progress = append_bytes(*segment, bytes);
    if (!progress) return fail_upload(ErrorCode::kUnavailable);
    const client::Upload upload{{reservation, 0, bytes.size(), *progress}};
    run_after(world_.draw_duration(50ms),
              [this, &file, task, upload] { finish_upload(file, task, upload, false); });
  });
}

void ModelWriteBack::finish_upload(File& file, const UploadTask& task,
                                   Result<client::Upload> upload, bool may_lose_batch) {
  file.state.finish_sending(task);
  check_losses(file, file.state.finish_upload(task, std::move(upload), Clock::now()),
               may_lose_batch);
  start_tasks(file);
}

void ModelWriteBack::finish_commit(File& file, const pb::CommitWriteRequest& request,
                                   const Result<pb::CommitWriteReply>& reply) {
  const bool is_protected =
      !reply && reply.error().posix_errno == EPERM && oracle_.flagged_inodes.contains(file.inode);
  check_losses(file, file.state.finish_commit(reply),
               is_protected || (!reply && is_file_gone(reply.error())));
  if (!reply && reply.error().code == ErrorCode::kPolicyChanged) {
    check_policy_refusal(file, request.progress(0).segment());
  } else {
    file.change_count_at_refusal.reset();
  }
  if (reply) filter_record(file, reply->inode());
  if (reply && !file.has_lost_writes) check_committed_bytes(file, request);
  start_tasks(file);
}

void ModelWriteBack::check_losses(File& file, const client::WriteBack::Effects& effects,
                                  bool is_loss_allowed) {
  for (const client::LostWrite& loss : effects.losses) {
    file.has_lost_writes = true;
    file.change_count_at_refusal.reset();  // The next batch may have relied on the old hint too.
    oracle_.expect(is_loss_allowed, "write-back: inode {:x} lost a write without need: {}",
                   file.inode, loss.cause);
  }
}

void ModelWriteBack::check_policy_refusal(File& file, SegmentId segment) {
  oracle_.count_event("write-back policy refusals");
  const uint64_t change_count = oracle_.policy_change_counts_at_commit.at(segment);
  oracle_.expect(std::exchange(file.change_count_at_refusal, change_count) != change_count,
                 "write-back: two commits to inode {:x} were refused for one change of policy",
                 file.inode);
}

void ModelWriteBack::check_committed_bytes(File& file, const pb::CommitWriteRequest& request) {
  oracle_.count_event("write-back commits");
  std::map<uint64_t, uint32_t> expected;
  bool is_mode_equal = true;
  for (auto& writes = file.uncommitted_writes;
       !writes.empty() && file.state.has_drained(writes.front().end_sequence); writes.pop_front()) {
    is_mode_equal &= writes.front().offset.has_value() != request.is_append();
    uint64_t offset = writes.front().offset.value_or(expected.size());
    for (const unsigned char byte : writes.front().bytes) expected[offset++] = byte;
  }
  std::map<uint64_t, uint32_t> actual;
  for (const pb::Extent& extent : request.extents()) {
    const Bytes& stored = oracle_.segment_bytes.at(extent.segment());
    for (uint64_t index = 0; index < extent.length(); ++index) {
      actual[extent.offset() + index] = stored.at(extent.segment_offset() + index);
    }
  }
  oracle_.expect(is_mode_equal && actual == expected,
                 "write-back: a commit to inode {:x} differs from the writes that it saved",
                 file.inode);
}

}  // namespace exnode::simulation
