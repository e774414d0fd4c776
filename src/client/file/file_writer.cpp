#include "client/file/file_writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "client/file/loss_counter.h"
#include "client/file/mapped_ranges.h"
#include "client/file/store_merge.h"
#include "client/meta/command_runner.h"
#include "common/metrics.h"
#include "protocol/operations/data_changes.h"
#include "protocol/operations/layout.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::client {
namespace {

/// The writes of a file with more dirty memory than this are bulk requests.
constexpr uint64_t kSmallFileBytes = kMiB;
constexpr Duration kMemoryRecheckInterval = 100ms;
/// How often a writer that waits for memory checks that it waits under the right policy.
constexpr Duration kPolicyRecheckInterval = 1s;

WriteBack::Time get_time() { return {Clock::now(), get_wall_time_ns()}; }

std::unexpected<Error> make_cancellation() {
  return make_error(ErrorCode::kCancelled, "write cancelled");
}

uint64_t get_min_size_after(const pb::ResizeRequest& request) {
  if (request.mode() != pb::ResizeRequest::MODE_PUNCH_HOLE) return request.offset();
  return request.raises_size() ? request.offset() + request.length() : 0;
}

}  // namespace

FileWriter::FileWriter(FileContext& context, InodeId inode, SessionId session,
                       std::vector<std::weak_ptr<FileWriter>> predecessors)
    : context_(context),
      inode_(inode),
      session_(session),
      predecessors_(std::move(predecessors)),
      commit_retry_(
          context.meta, inode,
          {.stop_token = context.scheduler.get_stop_token(), .required_session = session}),
      state_(inode, context.write_back),
      memory_charge_(context.dirty_memory) {}

FileWriter::~FileWriter() {
  if (state_.may_have_uploaded()) context_.uploader.close_file_segments(inode_);
}

std::vector<std::shared_ptr<FileWriter>> FileWriter::list_predecessors() const {
  std::vector<std::shared_ptr<FileWriter>> writers;
  for (const auto& predecessor : predecessors_) {
    if (auto writer = predecessor.lock()) writers.push_back(std::move(writer));
  }
  return writers;
}

Status FileWriter::write(std::optional<uint64_t> offset, std::string_view bytes,
                         const std::stop_token& stop_token, const CommitConditions& conditions,
                         const std::function<Status()>& check_losses) {
  if (offset.value_or(0) > kMaxFileSize - bytes.size()) return make_posix_error(EFBIG);
  if (bytes.empty()) return {};
  Buffer copy = bytes.size() >= WriteBatch::kMinSeparateSize ? Buffer::copy_from(bytes) : Buffer();

  Lock lock(mutex_);
  TRY(wait_for_memory(lock, stop_token));
  TRY(check_losses());
  if (!std::exchange(is_registered_, true)) context_.scheduler.add_file(shared_from_this());
  state_.add_write(offset, bytes, std::move(copy), get_time(), conditions);
  update_charge();
  schedule_upload();
  return {};
}

Status FileWriter::write_page(uint64_t offset, std::string_view bytes, const PageBase& base,
                              const std::stop_token& stop_token) {
  Lock lock(mutex_);
  TRY(wait_for_memory(lock, stop_token));
  if (!std::exchange(is_registered_, true)) context_.scheduler.add_file(shared_from_this());
  state_.add_page(offset, bytes, base, get_time());
  update_charge();
  schedule_upload();
  return {};
}

void FileWriter::record_lost_stores(FileRange range, Error cause) {
  if (cause.code == ErrorCode::kCancelled) cause.code = ErrorCode::kIo;
  Lock lock(mutex_);
  advance_pipeline(lock, {.losses = {{std::move(cause), range.end - range.begin, {range}}}});
}

FairShare::Demand FileWriter::get_demand() const {
  return state_.get_charged_bytes() < kSmallFileBytes ? FairShare::Demand::kSmall
                                                      : FairShare::Demand::kBulk;
}

bool FileWriter::lacks_memory() const {
  return state_.is_full() || !context_.dirty_memory.has_capacity(get_account(), get_demand());
}

Status FileWriter::wait_for_memory(Lock& lock, const std::stop_token& stop_token) {
  FairShare::Charge waiter(context_.waiting_threads);
  TimePoint recheck_time = TimePoint::max();
  while (lacks_memory()) {
    if (stop_token.stop_requested()) return make_cancellation();
    const Account account = get_account();
    waiter.set_amount(account, 1);
    if (state_.is_full()) {
      changed_.wait(lock, stop_token, [&] { return !state_.is_full(); });
      continue;
    }
    const FairShare::Demand demand = get_demand();
    const bool is_uploading = state_.has_closed_batches();
    state_.close_batch_for_memory(Clock::now());
    schedule_upload();
    lock.unlock();
    recheck_time = std::min(recheck_time, Clock::now() + kPolicyRecheckInterval);
    if (!is_uploading) context_.scheduler.reclaim_memory(account.policy);
    context_.dirty_memory.wait_for_capacity(account, demand, kMemoryRecheckInterval, stop_token);
    if (Clock::now() >= recheck_time) {
      refresh_policy(stop_token);
      recheck_time = TimePoint::max();
    }
    lock.lock();
  }
  if (!changed_.wait(lock, stop_token, [&] { return context_.accepts_writes.load(); }))
    return make_cancellation();
  return {};
}

Status FileWriter::check_waiter_limit(bool needs_only_memory) {
  if (context_.waiting_threads.is_uncontended()) return {};
  const Lock lock(mutex_);
  if (needs_only_memory && !lacks_memory()) return {};
  const Account account = get_account();
  if (context_.waiting_threads.has_capacity(account)) return {};
  return make_posix_error(
      EAGAIN, fmt::format("too many calls wait to write files of user {} under policy {}",
                          account.owner, account.policy));
}

void FileWriter::reclaim_memory(PolicyId policy) {
  const Lock lock(mutex_);
  if (policy != state_.get_policy()) return;
  state_.close_batch_for_memory(Clock::now());
  schedule_upload();
}

void FileWriter::check_connection() {
  Lock lock(mutex_);
  advance_pipeline(lock, {});
}

void FileWriter::start_write_back(bool is_urgent) {
  const Lock lock(mutex_);
  if (is_urgent) {
    state_.close_batch();
  } else {
    state_.close_due_batch(get_time());
  }
  update_charge();
  schedule_upload();
  if (!state_.has_dirty_bytes() && visible_reply_count_ == early_reply_count_ &&
      std::exchange(is_registered_, false)) {
    context_.scheduler.remove_file(shared_from_this());
  }
}

Status FileWriter::drain_writes(const std::stop_token& stop_token, bool skips_held_size) {
  for (const auto& predecessor : list_predecessors()) TRY(predecessor->drain_writes(stop_token));
  Lock lock(mutex_);
  if (!state_.has_dirty_bytes() || (skips_held_size && state_.is_size_held())) return {};
  const uint64_t end_sequence = state_.close_batch();
  FairShare::Charge waiter(context_.waiting_threads);
  while (!state_.has_drained(end_sequence) && !stop_token.stop_requested()) {
    waiter.set_amount(get_account(), 1);
    upload_batch(lock, stop_token);
    const TimePoint upload_time = state_.get_next_upload_time();
    if (upload_time <= Clock::now()) continue;
    const auto can_proceed = [&] {
      return state_.has_drained(end_sequence) || state_.get_next_upload_time() < upload_time;
    };
    const AdaptiveWait wait;
    changed_.poll_until(wait, lock, can_proceed);
    if (upload_time == TimePoint::max()) {
      changed_.wait(lock, stop_token, can_proceed);
    } else {
      changed_.wait_until(lock, stop_token, upload_time, can_proceed);
    }
  }
  schedule_upload();
  return state_.has_drained(end_sequence) ? Status() : make_cancellation();
}

void FileWriter::wait_for_stores(const std::stop_token& stop_token) {
  Lock lock(mutex_);
  uint64_t end_sequence = state_.get_next_sequence();
  const auto has_drained = [&] { return state_.has_drained(end_sequence); };
  if (!changed_.wait(lock, stop_token, has_drained)) return;
  if (state_.get_next_sequence() == end_sequence) state_.close_batch();
  ++end_sequence;
  schedule_upload();
  changed_.wait(lock, stop_token, has_drained);
}

void FileWriter::schedule_upload() {
  const TimePoint upload_time = state_.get_next_upload_time();
  // A task under the file's former account may wait behind that account's stalled uploads.
  if (upload_time == TimePoint::max() || scheduled_account_ == get_account() ||
      upload_time > Clock::now()) {
    return;
  }
  scheduled_account_ = get_account();
  auto task = [self = shared_from_this()] {
    Lock lock(self->mutex_);
    self->scheduled_account_.reset();
    self->upload_batch(lock, self->context_.scheduler.get_stop_token());
  };
  context_.scheduler.post_task(get_account(), std::move(task), state_.get_next_upload_length());
}

void FileWriter::upload_batch(Lock& lock, const std::stop_token& stop_token) {
  const auto task = state_.start_upload(Clock::now());
  if (!task) return;
  schedule_upload();
  if (task->merge) return merge_stores(lock, *task, stop_token);
  if (task->is_over_quota) return drop_hole_writes(lock, *task, stop_token);
  lock.unlock();
  Result<Upload> upload = send_batch(*task, stop_token);
  lock.lock();
  state_.finish_sending(*task);
  schedule_upload();
  if (state_.get_next_upload_time() != TimePoint::max()) changed_.notify_all();
  lock.unlock();
  if (upload) upload = context_.uploader.wait_for_upload(std::move(*upload), stop_token);
  const Error error = upload ? Error() : upload.error();
  if (!upload && error.code != ErrorCode::kCancelled) {
    static auto& failure_counter = get_counter("exnode_client_upload_failures_total",
                                               "Attempts to store dirty bytes that failed.");
    failure_counter.Increment();
  }
  lock.lock();
  WriteBack::Effects effects = state_.finish_upload(*task, std::move(upload), Clock::now());
  if (effects.is_first_failure) spdlog::warn("retrying a write to inode {}: {}", inode_, error);
  advance_pipeline(lock, std::move(effects));
  lock.lock();
}

void FileWriter::drop_hole_writes(Lock& lock, const WriteBack::UploadTask& task,
                                  const std::stop_token& stop_token) {
  lock.unlock();
  const auto ranges = fetch_mapped_ranges(context_, inode_, *task.bytes, session_, stop_token);
  lock.lock();
  state_.finish_sending(task);
  advance_pipeline(
      lock, ranges ? state_.drop_hole_writes(task, *ranges)
                   : state_.finish_upload(task, std::unexpected(ranges.error()), Clock::now()));
  lock.lock();
}

void FileWriter::merge_stores(Lock& lock, const WriteBack::UploadTask& task,
                              const std::stop_token& stop_token) {
  lock.unlock();
  const auto stores = find_overwritten_stores(context_, *this, *task.merge, stop_token);
  lock.lock();
  state_.finish_sending(task);
  advance_pipeline(
      lock, stores ? state_.finish_merge(task, *stores)
                   : state_.finish_upload(task, std::unexpected(stores.error()), Clock::now()));
  lock.lock();
}

Result<pb::Inode> FileWriter::fetch_record(const std::stop_token& stop_token) {
  return TRY(context_.call_shard(op::kGetLayout, make_record_request(inode_), session_, stop_token))
      .inode();
}

void FileWriter::offer_policy(PolicyId policy) {
  const Lock lock(mutex_);
  state_.offer_policy(policy);
}

void FileWriter::refresh_policy(const std::stop_token& stop_token) {
  const Result<pb::Inode> record = fetch_record(stop_token);
  const Lock lock(mutex_);
  if (record) state_.set_current_record(*record);
}

Result<Upload> FileWriter::send_batch(const WriteBack::UploadTask& task,
                                      const std::stop_token& stop_token) {
  std::optional<PolicyId> policy = task.policy;
  if (!policy) {
    const pb::Inode record = TRY(fetch_record(stop_token));
    const Lock lock(mutex_);
    policy = TRY(state_.resolve_policy(task, record));
  }
  return context_.uploader.start_upload({inode_, task.stream_index}, {*policy, task.owner},
                                        *task.bytes, stop_token);
}

void FileWriter::advance_pipeline(Lock& lock, WriteBack::Effects effects) {
  // The next commit expects a data version that was read before these checks, and so before any
  // change by a writer's successor.
  state_.remove_cancelled_writes();
  if (state_.has_dirty_bytes() && context_.is_disconnected())
    state_.drop_writes({ErrorCode::kIo, "the connection to the kernel has ended"}, effects);
  for (const Upload& upload : effects.refused_uploads) context_.uploader.abandon_segments(upload);
  // Under the lock, so that whoever misses the bytes finds the loss.
  for (const LostWrite& loss : effects.losses) {
    get_loss_counter().Increment(static_cast<double>(loss.byte_count));
    spdlog::error("cannot save {} bytes of inode {}: {}", loss.byte_count, inode_, loss.cause);
    context_.unreported_losses.add_file(inode_, loss.cause);
    losses_.add_loss(loss);
  }
  update_charge();
  schedule_upload();
  std::optional<WriteBack::CommitTask> commit =
      context_.allows_commits ? state_.start_commit() : std::nullopt;
  lock.unlock();
  changed_.notify_all();
  if (commit) send_commit(std::move(*commit));
}

// The call is asynchronous so that a cancelled flush never leaves its outcome unknown.
void FileWriter::send_commit(WriteBack::CommitTask task) {
  struct Call {
    CommitBuilder builder;
    std::unique_ptr<LeaseReceipt> receipt;
  };
  auto call = std::make_unique<Call>(Call{std::move(task.builder)});
  const CallOptions options{.stop_token = context_.scheduler.get_stop_token(),
                            .required_session = session_,
                            .receipt = &call->receipt,
                            .allows_early_reply = true};
  auto handle_reply = [this, self = shared_from_this(), is_append = task.request.is_append(),
                       call = std::move(call)](const Result<pb::CommitWriteReply>& reply) mutable {
    if (!reply && reply.error().code == ErrorCode::kOutdatedState) {
      call.reset();
      return retry_commit(reply.error(), is_append);
    }
    commit_retry_.finish_commit();
    std::vector<std::shared_ptr<const pb::Segment>> segments;
    if (reply) {
      context_.inodes.update_changed_inode(reply->inode(), *call->receipt);
      const LayoutUpdate update = call->builder.make_layout_update(reply->inode());
      context_.layouts.apply_update(update);
      track_visibility(*call->receipt);
      for (const auto& [id, segment] : update.segments) segments.push_back(segment);
    }
    auto finish_commit = [this, self, reply](const Status& status) {
      Lock lock(mutex_);
      advance_pipeline(lock,
                       state_.finish_commit(status ? reply : std::unexpected(status.error())));
    };
    if (reply) {
      context_.positions.sync_commit(get_shard(inode_), segments, context_.outage_timeout,
                                     context_.scheduler.get_stop_token(), std::move(finish_commit));
    } else {
      finish_commit({});
    }
    call.reset();  // It uses the context, which `self` keeps alive.
  };
  context_.meta.call_async(op::kCommitWrite, get_shard(inode_), task.request, options,
                           std::move(handle_reply));
}

void FileWriter::retry_commit(const Error& refusal, bool is_append) {
  commit_retry_.prepare_attempt(
      is_append, [this, self = shared_from_this(), refusal](const Result<pb::Inode>& record) {
        if (!record) commit_retry_.finish_commit();
        Lock lock(mutex_);
        if (record) state_.prepare_retry(*record);
        advance_pipeline(lock,
                         state_.finish_commit(std::unexpected(record ? refusal : record.error())));
      });
}

void FileWriter::track_visibility(const LeaseReceipt& receipt) {
  if (!receipt.is_early()) return;
  Lock lock(mutex_);
  const uint64_t count = ++early_reply_count_;
  if (count > visible_reply_count_ + 1) return;
  lock.unlock();
  request_visibility(count);
}

void FileWriter::request_visibility(uint64_t count) {
  auto handle_reply = [this, self = shared_from_this(), count](const Result<pb::Empty>& reply) {
    Lock lock(mutex_);
    if (reply || reply.error().code != ErrorCode::kTimeout) {
      visible_reply_count_ = count;
      visibility_status_ = {};
      if (!reply) visibility_status_ = std::unexpected(reply.error());
    }
    const uint64_t next_count = early_reply_count_;
    const bool is_complete = visible_reply_count_ == next_count;
    lock.unlock();
    changed_.notify_all();
    if (!is_complete) request_visibility(next_count);
  };
  pb::WaitForRevocationsRequest request;
  request.set_inode(inode_);
  context_.meta.call_async(
      op::kWaitForRevocations, get_shard(inode_), request,
      {.stop_token = context_.scheduler.get_stop_token(), .required_session = session_},
      std::move(handle_reply));
}

Status FileWriter::wait_for_visibility(const std::stop_token& stop_token,
                                       std::optional<TimePoint> deadline) {
  Lock lock(mutex_);
  const auto is_visible = [this, count = early_reply_count_] {
    return visible_reply_count_ >= count;
  };
  if (!(deadline ? changed_.wait_until(lock, stop_token, *deadline, is_visible)
                 : changed_.wait(lock, stop_token, is_visible))) {
    if (stop_token.stop_requested()) return make_cancellation();
    return make_error(ErrorCode::kTimeout, "another mount still caches inode {}", inode_);
  }
  return visibility_status_;
}

Result<pb::Inode> FileWriter::resize(const pb::ResizeRequest& request,
                                     const std::stop_token& stop_token,
                                     const std::function<Status(FileRange)>& check_added_range) {
  TRY(drain_writes(stop_token));
  const auto predecessors = list_predecessors();
  Lock lock(mutex_);
  if (!changed_.wait(lock, stop_token, [&] { return state_.try_start_resize(); })) {
    return make_cancellation();
  }
  const uint64_t loss_count = losses_.get_count();
  const FileRange added_range{state_.get_saved_size(), get_min_size_after(request)};
  lock.unlock();
  // An extension to 0 bytes is a truncation to the present size that keeps a concurrent append.
  const bool is_truncation =
      request.mode() == pb::ResizeRequest::MODE_TRUNCATE ||
      (request.mode() == pb::ResizeRequest::MODE_EXTEND && request.offset() == 0);
  pb::ResizeReply reply;
  const absl::Cleanup end_mutation = [&] {
    lock.lock();
    if (reply.is_complete() && is_truncation && losses_.get_count() == loss_count) {
      losses_.end_pending_size(loss_count);
      for (const auto& predecessor : predecessors) {
        predecessor->losses_.end_pending_size(predecessor->losses_.get_count());
      }
      // This truncation would have removed whatever was lost before it.
      if (reply.inode().size() == 0) context_.unreported_losses.remove_file(inode_);
    }
    state_.finish_resize(reply.inode());
    advance_pipeline(lock, {});
  };
  if (check_added_range && added_range.begin < added_range.end) TRY(check_added_range(added_range));
  while (!reply.is_complete()) {
    std::unique_ptr<LeaseReceipt> receipt;
    const auto observe = [&](bool) -> Result<CommandScope> {
      const pb::Inode record = TRY(context_.inodes.get_inode(inode_, stop_token));
      CommandScope scope = make_inode_scope(record);
      if (request.mode() != pb::ResizeRequest::MODE_EXTEND && request.offset() < record.size())
        scope.keys.push_back(make_truncation_key(inode_));
      return scope;
    };
    const auto send = [&](const pb::ObservedState& state, CallOptions options) -> Status {
      pb::ResizeRequest command = request;
      *command.mutable_observed_state() = state;
      options.required_session = session_;
      options.receipt = &receipt;
      options.allows_early_reply = true;
      reply = TRY(context_.meta.call(op::kResize, get_shard(inode_), command, options));
      return {};
    };
    TRY(run_command(context_.meta, {[] { return Status(); }, observe, send}, stop_token));
    context_.inodes.update_inode(reply.inode(), *receipt);
    track_visibility(*receipt);
    context_.layouts.apply_update({reply.inode()});
  }
  return reply.inode();
}

DirtySnapshot FileWriter::take_snapshot(FileRange range) {
  const Lock lock(mutex_);
  return state_.take_snapshot(range);
}

uint64_t FileWriter::skip_own_changes(uint64_t data_version, Duration timeout) {
  Lock lock(mutex_);
  const uint64_t known_version = state_.skip_own_changes(data_version);
  if (timeout == 0s) return known_version;
  changed_.wait_for(lock, timeout, [&] {
    return !state_.is_committing() || state_.skip_own_changes(data_version) != known_version;
  });
  return state_.skip_own_changes(data_version);
}

void FileWriter::merge_record(pb::Inode& inode) {
  const Lock lock(mutex_);
  state_.merge_record(inode);
}

bool FileWriter::mark_loss_reported(uint64_t known_count, FileRange range) {
  bool has_pending_loss = losses_.mark_loss_reported(known_count, range);
  for (const auto& predecessor : list_predecessors()) {
    has_pending_loss |=
        predecessor->losses_.mark_loss_reported(predecessor->losses_.get_count(), range);
  }
  return has_pending_loss;
}

uint64_t FileWriter::overlay_attributes(pb::Inode& inode) {
  const auto predecessors = list_predecessors();
  const Lock lock(mutex_);
  state_.overlay_attributes(inode);
  const uint64_t readable_size = inode.size();
  inode.set_size(losses_.get_pending_size(readable_size));
  for (const auto& predecessor : predecessors) {
    inode.set_size(std::max(inode.size(), predecessor->losses_.get_pending_size(readable_size)));
  }
  return readable_size;
}

uint64_t FileWriter::get_unsaved_size(uint64_t readable_size) {
  const auto predecessors = list_predecessors();
  uint64_t size = losses_.get_unsaved_size(readable_size);
  for (const auto& predecessor : predecessors) {
    size = std::max(size, predecessor->losses_.get_unsaved_size(readable_size));
  }
  return size;
}

void FileWriter::hold_size() {
  const Lock lock(mutex_);
  state_.hold_size();
}

void FileWriter::release_size() {
  const Lock lock(mutex_);
  if (state_.is_held_size_saved()) changed_.notify_all();
  state_.release_size();
}

void FileWriter::wait_for_held_size(Duration timeout) {
  Lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return !state_.is_held_size_saved(); });
}

bool FileWriter::has_dirty_bytes() {
  const Lock lock(mutex_);
  return state_.has_dirty_bytes();
}

}  // namespace exnode::client
