#include "client/file/file_writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <thread>

#include "client/file/commit_builder.h"
#include "client/operations/layout.h"
#include "common/metrics.h"

namespace exnode::client {
namespace {

constexpr uint64_t kMaxBatchBytes = 16 * kMiB;
/// A write adds at most two pieces, and the boundary between coded and staged bytes one extent.
constexpr size_t kMaxBatchPieces = op::kMaxCommitExtents - 3;
constexpr Duration kMaxBatchAge = 800ms;
constexpr size_t kMaxClosedBatches = 64;
constexpr uint64_t kMaxClosedBytes = 8 * kMaxBatchBytes;
/// Batches sent at once, each to its own segment. One thread codes and sends under 1 GB/s, and a
/// file whose writer is slower than that uses only the first stream, and so stays contiguous.
constexpr int kMaxStreamCount = 3;
/// Files with more dirty memory than this leave a quarter of the budget to the others.
constexpr uint64_t kSmallFileBytes = kMiB;
constexpr Duration kBudgetRecheckInterval = 100ms;

/// The first retries need no delay, because they go to other depots.
constexpr uint32_t kImmediateRetryCount = 2;
constexpr Duration kRetryDelay = 100ms;
constexpr uint32_t kMaxRejectionCount = 100;

/// Returns the parity bytes that an upload allocates for each data byte. Copies share one buffer.
double get_parity_ratio(const ClusterView& cluster, PolicyId policy_id) {
  const pb::Policy* policy = cluster.find_policy(policy_id);
  if (policy == nullptr || policy->data_count() == 1) return 0;
  return static_cast<double>(policy->parity_count()) / policy->data_count();
}

std::unexpected<Error> make_cancellation() {
  return make_error(ErrorCode::kCancelled, "write cancelled");
}

}  // namespace

struct FileWriter::Commit {
  CommitBuilder builder;
  std::vector<BatchPointer> batches;
  std::unique_ptr<LeaseReceipt> receipt;
};

FileWriter::FileWriter(FileContext& context, InodeId inode, SessionId session)
    : context_(context), inode_(inode), session_(session) {}

FileWriter::~FileWriter() {
  if (next_sequence_ > 0) context_.uploader.close_file_segments(inode_);
}

Status FileWriter::write(std::optional<uint64_t> offset, std::string_view bytes,
                         const std::stop_token& stop_token) {
  if (offset.value_or(0) > kMaxFileSize - bytes.size()) return make_posix_error(EFBIG);
  if (bytes.empty()) return {};
  Buffer copy = bytes.size() >= WriteBatch::kMinSeparateSize ? Buffer::copy_from(bytes) : Buffer();

  Lock lock(mutex_);
  TRY(wait_for_memory(lock, stop_token));
  if (open_batch_ && open_batch_->is_append() == offset.has_value()) close_batch(false);
  if (!open_batch_) {
    open_batch_ = std::make_unique<WriteBatch>(
        context_.budget, !offset.has_value(),
        get_parity_ratio(*context_.meta.get_cluster(), record_.policy()));
    open_batch_time_ = Clock::now();
    if (!std::exchange(is_registered_, true)) context_.scheduler.add_file(shared_from_this());
  }
  const uint64_t position = offset.value_or(open_batch_->get_bytes().get_byte_count());
  if (copy.empty()) {
    open_batch_->add_bytes(position, bytes);
  } else {
    open_batch_->add_buffer(position, std::move(copy));
  }
  const bool is_fragmented = open_batch_->get_bytes().get_pieces().size() >= kMaxBatchPieces;
  if (is_fragmented || open_batch_->get_memory_bytes() >= kMaxBatchBytes) {
    close_batch(!is_fragmented);
  }
  schedule_upload();
  return {};
}

Status FileWriter::wait_for_memory(Lock& lock, const std::stop_token& stop_token) {
  uint64_t closed_bytes = 0;
  const auto is_below_file_limit = [&] {
    closed_bytes = 0;
    for (const auto& batch : closed_batches_) closed_bytes += batch->writes->get_memory_bytes();
    return closed_batches_.size() < kMaxClosedBatches && closed_bytes < kMaxClosedBytes;
  };
  while (is_below_file_limit() || changed_.wait(lock, stop_token, is_below_file_limit)) {
    const uint64_t file_bytes = closed_bytes + (open_batch_ ? open_batch_->get_memory_bytes() : 0);
    DirtyBudget& budget = context_.budget;
    const uint64_t limit = budget.get_limit_bytes() / 4 * (file_bytes < kSmallFileBytes ? 4 : 3);
    if (budget.get_used_bytes() <= limit) return {};
    if (stop_token.stop_requested()) break;
    const bool is_uploading = closed_bytes > 0;
    lock.unlock();
    if (!is_uploading) context_.scheduler.start_write_back(true);
    budget.wait_for_usage(limit, kBudgetRecheckInterval, stop_token);
    lock.lock();
  }
  return make_cancellation();
}

void FileWriter::close_batch(bool is_streaming) {
  if (!open_batch_) return;
  auto batch = std::make_shared<ClosedBatch>(ClosedBatch{std::move(open_batch_), next_sequence_++});
  closed_batches_.push_back(batch);
  // An append is atomic, so its batch ends only where a request does.
  if (!is_streaming || batch->writes->is_append() || !batch->writes->is_sequential()) return;
  const auto cluster = context_.meta.get_cluster();
  const pb::Policy* policy = cluster->find_policy(record_.policy());
  if (policy == nullptr || policy->data_count() == 1) return;
  const uint64_t byte_count = batch->writes->get_bytes().get_byte_count();
  const uint64_t tail_length = byte_count % (uint64_t{policy->data_count()} * policy->cell_size());
  if (tail_length == 0 || tail_length == byte_count) return;
  open_batch_ = batch->writes->split_after(byte_count - tail_length);
  open_batch_time_ = Clock::now();
}

void FileWriter::close_with_mtime(int64_t mtime_ns) {
  const Lock lock(mutex_);
  if (!open_batch_) return;
  close_batch(false);
  closed_batches_.back()->explicit_mtime_ns = mtime_ns;
}

void FileWriter::start_write_back(bool is_urgent) {
  const Lock lock(mutex_);
  // A stream that waits for its earlier batches is not idle, and closing would stage its tail.
  const bool is_due = closed_batches_.empty() && Clock::now() - open_batch_time_ >= kMaxBatchAge;
  if (open_batch_ && (is_urgent || is_due)) {
    const auto idle_time =
        std::chrono::nanoseconds(get_wall_time_ns() - open_batch_->get_mtime_ns());
    close_batch(!is_urgent && idle_time < kMaxBatchAge / 2);
    schedule_upload();
  }
  if (!open_batch_ && closed_batches_.empty() && std::exchange(is_registered_, false)) {
    context_.scheduler.remove_file(shared_from_this());
  }
}

Status FileWriter::drain_writes(const std::stop_token& stop_token) {
  Lock lock(mutex_);
  close_batch(false);
  const auto is_drained = [&, end_sequence = next_sequence_] {
    return closed_batches_.empty() || closed_batches_.front()->sequence >= end_sequence;
  };
  while (!is_drained() && !stop_token.stop_requested()) {
    if (const BatchPointer batch = find_queued_batch()) {
      upload_batch(lock, batch, stop_token);
      lock.lock();
    }
    const auto can_proceed = [&] { return is_drained() || find_queued_batch(); };
    const AdaptiveWait wait;
    changed_.poll_until(wait, lock, can_proceed);
    changed_.wait(lock, stop_token, can_proceed);
  }
  schedule_upload();
  return is_drained() ? Status() : make_cancellation();
}

FileWriter::BatchPointer FileWriter::find_queued_batch() const {
  if (std::countr_one(busy_streams_) == kMaxStreamCount) return nullptr;
  const auto batch = std::ranges::find(closed_batches_, Stage::kQueued, &ClosedBatch::stage);
  return batch == closed_batches_.end() ? nullptr : *batch;
}

void FileWriter::schedule_upload() {
  if (is_upload_scheduled_ || !find_queued_batch()) return;
  is_upload_scheduled_ = true;
  context_.scheduler.post_task([self = shared_from_this()] {
    Lock lock(self->mutex_);
    self->is_upload_scheduled_ = false;
    if (const BatchPointer batch = self->find_queued_batch()) {
      self->upload_batch(lock, batch, self->context_.scheduler.get_stop_token());
    }
  });
}

// Releases `lock`.
void FileWriter::upload_batch(Lock& lock, const BatchPointer& batch,
                              const std::stop_token& stop_token) {
  batch->stage = Stage::kUploading;
  const uint32_t stream_index = std::countr_one(busy_streams_);
  busy_streams_ |= 1U << stream_index;
  schedule_upload();
  lock.unlock();
  Result<Upload> upload = send_batch(*batch, stream_index, stop_token);
  lock.lock();
  busy_streams_ &= ~(1U << stream_index);
  schedule_upload();
  if (find_queued_batch()) changed_.notify_all();
  lock.unlock();
  const Status status = upload ? context_.uploader.wait_for_upload(*upload, stop_token)
                               : std::unexpected(upload.error());
  lock.lock();
  if (status) {
    batch->upload = std::move(*upload);
    batch->stage = Stage::kUploaded;
    batch->failure_count = 0;
  } else {
    handle_upload_failure(lock, batch, status.error());
  }
  advance_pipeline(lock);
}

Result<Upload> FileWriter::send_batch(const ClosedBatch& batch, uint32_t stream_index,
                                      const std::stop_token& stop_token) {
  pb::Inode current_record;
  if (batch.rejection_count > 0 || batch.failure_count > kImmediateRetryCount) {
    // The policy in a cached record is only a hint.
    pb::GetLayoutRequest request;
    request.set_inode(inode_);
    request.set_offset(kMaxFileSize - 1);
    request.set_length(1);
    current_record =
        TRY(context_.call_shard(op::kGetLayout, request, session_, stop_token)).inode();
  }
  Lock lock(mutex_);
  update_record(current_record);
  const PolicyId policy = record_.policy();
  lock.unlock();
  return context_.uploader.start_upload({inode_, stream_index}, policy, batch.writes->get_bytes(),
                                        stop_token);
}

void FileWriter::handle_upload_failure(Lock& lock, const BatchPointer& batch, const Error& error) {
  if (error.code != ErrorCode::kCancelled) {
    static auto& retry_counter = get_counter("exnode_client_upload_failures_total",
                                             "Attempts to store dirty bytes that failed.");
    retry_counter.Increment();
    if (batch->failure_count++ == 0) {
      batch->first_failure_time = Clock::now();
      spdlog::warn("retrying a write to inode {}: {}", inode_, error);
    }
    if (batch->failure_count > kImmediateRetryCount) {
      if (error.code == ErrorCode::kSessionExpired || error.code == ErrorCode::kPosix ||
          !context_.uploader.should_retry(record_.policy(), error, batch->first_failure_time)) {
        drop_batch(batch, error);
        return;
      }
      lock.unlock();
      std::this_thread::sleep_for(kRetryDelay);
      lock.lock();
    }
  }
  batch->stage = Stage::kQueued;
}

void FileWriter::advance_pipeline(Lock& lock) {
  schedule_upload();
  auto commit = std::make_unique<Commit>();
  for (const BatchPointer& batch : closed_batches_) {
    if (is_mutating_ || batch->stage != Stage::kUploaded ||
        !commit->builder.try_add_batch(*batch->writes, batch->upload)) {
      break;
    }
    batch->stage = Stage::kCommitting;
    commit->batches.push_back(batch);
  }
  if (!commit->batches.empty()) {
    is_mutating_ = true;
    base_size_ = record_.size();
    base_data_version_ = record_.data_version();
  }
  lock.unlock();
  changed_.notify_all();
  if (commit->batches.empty()) return;

  // The call is asynchronous so that a cancelled flush never leaves its outcome unknown.
  pb::CommitWriteRequest request = commit->builder.make_request(inode_);
  request.set_mtime_ns(commit->batches.back()->explicit_mtime_ns.value_or(request.mtime_ns()));
  const CallOptions options{.stop_token = context_.scheduler.get_stop_token(),
                            .required_session = session_,
                            .receipt = &commit->receipt};
  context_.meta.call_async(op::kCommitWrite, get_shard(inode_), request, options,
                           [self = shared_from_this(), commit = std::move(commit)](
                               const Result<pb::CommitWriteReply>& reply) mutable {
                             self->finish_commit(*commit, reply);
                             commit.reset();  // It uses the context, which `self` keeps alive.
                           });
}

void FileWriter::finish_commit(const Commit& commit, const Result<pb::CommitWriteReply>& reply) {
  if (reply) {
    context_.inodes.update_changed_inode(reply->inode(), *commit.receipt);
    context_.layouts.apply_update(commit.builder.make_layout_update(reply->inode()));
  }
  Lock lock(mutex_);
  is_mutating_ = false;
  if (reply) {
    update_record(reply->inode());
    closed_batches_.erase(closed_batches_.begin(), closed_batches_.begin() + commit.batches.size());
  } else {
    for (const BatchPointer& batch : commit.batches) handle_commit_failure(batch, reply.error());
  }
  advance_pipeline(lock);
}

void FileWriter::handle_commit_failure(const BatchPointer& batch, const Error& error) {
  const uint64_t byte_count = batch->writes->get_bytes().get_byte_count();
  if (error.code == ErrorCode::kReservationClosed) {
    context_.uploader.abandon_segments(batch->upload);
  } else if (error.code == ErrorCode::kConflict && !batch->writes->is_append() && byte_count > 1) {
    auto second_half = std::make_shared<ClosedBatch>(
        ClosedBatch{batch->writes->split_after(byte_count / 2), batch->sequence});
    closed_batches_.insert(std::ranges::find(closed_batches_, batch) + 1, std::move(second_half));
  } else if (error.code != ErrorCode::kPolicyChanged) {
    drop_batch(batch, error);
    return;
  }
  batch->upload.clear();
  batch->stage = Stage::kQueued;
  if (++batch->rejection_count > kMaxRejectionCount) drop_batch(batch, error);
}

void FileWriter::drop_batch(const BatchPointer& batch, const Error& error) {
  static auto& loss_counter =
      get_counter("exnode_client_failed_write_bytes_total", "Dirty bytes that were not saved.");
  const uint64_t byte_count = batch->writes->get_bytes().get_byte_count();
  loss_counter.Increment(static_cast<double>(byte_count));
  spdlog::error("cannot save {} bytes of inode {}: {}", byte_count, inode_, error);
  last_loss_ = error;
  if (error.code == ErrorCode::kCancelled) last_loss_.code = ErrorCode::kIo;
  ++loss_count_;
  std::erase(closed_batches_, batch);
}

Result<pb::Inode> FileWriter::resize(const pb::ResizeRequest& request,
                                     const std::stop_token& stop_token) {
  TRY(drain_writes(stop_token));
  Lock lock(mutex_);
  if (!changed_.wait(lock, stop_token, [&] { return !is_mutating_; })) return make_cancellation();
  is_mutating_ = true;
  lock.unlock();
  pb::ResizeReply reply;
  const absl::Cleanup end_mutation = [&] {
    lock.lock();
    is_mutating_ = false;
    update_record(reply.inode());
    advance_pipeline(lock);
  };
  while (!reply.is_complete()) {
    reply = TRY(context_.call_shard(op::kResize, request, session_, stop_token));
    context_.layouts.apply_update({reply.inode()});
  }
  return reply.inode();
}

Status FileWriter::check_losses(uint64_t known_loss_count) {
  if (loss_count_ == known_loss_count) return {};
  const Lock lock(mutex_);
  return std::unexpected(last_loss_);
}

DirtySnapshot FileWriter::take_snapshot(FileRange range) {
  DirtySnapshot snapshot;
  const auto add_batch = [&](const WriteBatch& batch) {
    snapshot.has_appends |= batch.is_append();
    if (batch.is_append()) return;
    snapshot.bytes.copy_range(batch.get_bytes(), range);
    snapshot.end_offset = std::max(snapshot.end_offset, batch.get_bytes().get_end());
  };
  const Lock lock(mutex_);
  for (const BatchPointer& batch : closed_batches_) {
    add_batch(*batch->writes);
    if (batch->stage == Stage::kCommitting && snapshot.bytes.get_byte_count() > 0) {
      snapshot.pending_data_version = base_data_version_ + 1;
    }
  }
  if (open_batch_) add_batch(*open_batch_);
  return snapshot;
}

void FileWriter::update_record(const pb::Inode& inode) {
  const auto get_age = [](const pb::Inode& record) {
    return std::pair(record.version(), record.policy_epoch());
  };
  if (inode.id() == inode_ && (record_.id() == 0 || get_age(inode) > get_age(record_))) {
    record_ = inode;
  }
}

void FileWriter::merge_record(pb::Inode& inode) {
  const Lock lock(mutex_);
  update_record(inode);
  if (record_.version() > inode.version()) inode = record_;
}

void FileWriter::overlay_attributes(pb::Inode& inode) {
  const Lock lock(mutex_);
  update_record(inode);
  if (record_.version() > inode.version()) inode = record_;
  const auto get_size_after = [](const WriteBatch& batch, uint64_t size) {
    const ByteMap& bytes = batch.get_bytes();
    return batch.is_append() ? size + bytes.get_byte_count() : std::max(size, bytes.get_end());
  };
  const auto add_batch = [&](const WriteBatch& batch, uint64_t new_size) {
    inode.set_size(new_size);
    inode.set_mapped_bytes(
        std::min(new_size, inode.mapped_bytes() + batch.get_bytes().get_byte_count()));
    inode.set_mtime_ns(batch.get_mtime_ns());
    inode.set_ctime_ns(std::max(inode.ctime_ns(), batch.get_mtime_ns()));
  };
  // The record may already include the commit in flight, whose appends must not count twice.
  // base_size_ may predate another client's truncation.
  uint64_t committing_size = std::min(base_size_, inode.size());
  for (const BatchPointer& batch : closed_batches_) {
    if (batch->stage == Stage::kCommitting) {
      committing_size = get_size_after(*batch->writes, committing_size);
      add_batch(*batch->writes, std::max(inode.size(), committing_size));
    } else {
      add_batch(*batch->writes, get_size_after(*batch->writes, inode.size()));
    }
  }
  if (open_batch_) add_batch(*open_batch_, get_size_after(*open_batch_, inode.size()));
}

bool FileWriter::has_dirty_bytes() {
  const Lock lock(mutex_);
  return open_batch_ || !closed_batches_.empty();
}

}  // namespace exnode::client
