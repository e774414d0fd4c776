#include "client/file/write_back.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "exnode/pending_space.h"
#include "exnode/write_times.h"
#include "protocol/operations/data_changes.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"

namespace exnode::client {
namespace {

constexpr uint64_t kMaxBatchBytes = 16 * kMiB;
/// A write adds at most two pieces, and each boundary between upload parts one extent.
constexpr size_t kMaxBatchPieces = op::kMaxCommitExtents - 1 - kMaxUploadParts;
constexpr Duration kMaxBatchAge = 800ms;
constexpr size_t kMaxClosedBatches = 64;
constexpr uint64_t kMaxClosedBytes = 8 * kMaxBatchBytes;
/// Batches sent at once, each to its own segment. One thread codes and sends under 1 GB/s, and a
/// file whose writer is slower than that uses only the first stream, and so stays contiguous.
constexpr uint32_t kMaxStreamCount = 3;

/// The first retries need no delay, because they go to other depots.
constexpr uint32_t kImmediateRetryCount = 2;
constexpr Duration kRetryDelay = 100ms;
constexpr uint32_t kMaxClosedReservationCount = 100;
/// A connection fails within this time, so a longer attempt was waiting for depots that worked.
constexpr Duration kMaxDisconnectionDelay = 8s;
/// After a conflict, a larger batch of pages is halved, so that most of its pages stay whole.
constexpr uint64_t kMaxConflictBytes = 16 * kKiB;
/// A shortage of space ends once no upload has waited for an eviction for this long.
constexpr Duration kShortageDuration = 10s;
constexpr uint64_t kShortageBatchBytes = kMiB;
/// The bytes of a batch's incomplete stripe are staged, so with this many at most a third is.
constexpr uint64_t kShortageStripeCount = 2;

uint64_t get_size_after(const WriteBatch& batch, uint64_t size) {
  if (batch.get_conditions().keeps_size || batch.is_exclusive()) return size;
  const ByteMap& bytes = batch.get_bytes();
  return batch.is_append() ? size + bytes.get_byte_count() : std::max(size, bytes.get_end());
}

}  // namespace

pb::GetLayoutRequest make_record_request(InodeId inode) {
  pb::GetLayoutRequest request;
  request.set_inode(inode);
  request.set_offset(kMaxFileSize - 1);
  request.set_length(1);
  return request;
}

bool WriteBack::supports_conditions() const {
  return environment_.get_cluster()->get_map().format_version() >= op::kDataChangesFormatVersion;
}

WriteBatch& WriteBack::prepare_batch(bool is_append, const CommitConditions& conditions,
                                     TimePoint now) {
  if (open_batch_) {
    const CommitConditions& current = open_batch_->get_conditions();
    if (open_batch_->is_append() != is_append || current.keeps_size != conditions.keeps_size ||
        current.exclusive_write != conditions.exclusive_write ||
        current.cancellation_check != conditions.cancellation_check ||
        current.base_data_version.has_value() != conditions.base_data_version.has_value() ||
        current.has_whole_pages != conditions.has_whole_pages) {
      close_batch();
    }
  }
  if (!open_batch_) {
    // The copies of a mirror share one buffer.
    const auto policy = find_coded_policy();
    const double parity_ratio =
        policy ? static_cast<double>(policy->parity_count()) / policy->data_count() : 0;
    open_batch_ = std::make_unique<WriteBatch>(is_append, parity_ratio);
    open_batch_->get_conditions() = conditions;
    open_batch_time_ = now;
  }
  seen_version_ = record_.version();
  return *open_batch_;
}

void WriteBack::add_page(uint64_t offset, std::string_view bytes, const PageBase& base, Time now) {
  bytes = bytes.substr(0, std::max(get_unsaved_size(), offset) - offset);
  if (base.bytes.get_view().starts_with(bytes)) return;
  // Without a base, a merge could not tell whether another client's page has changed these bytes.
  // Their call is still in progress, so they are ordered as a write is.
  if (base.bytes.empty()) {
    prepare_batch(false, {.keeps_size = true}, now.monotonic).add_bytes(offset, bytes, now.wall_ns);
    return close_full_batch(now.monotonic);
  }
  const StoreOrder order{std::max(base.order.data_version, record_.data_version()),
                         base.order.evidence};
  // A batch has one order for each page, and the earlier stores must not move past a change.
  if (const auto previous = open_batch_ ? open_batch_->find_order(offset) : std::nullopt;
      previous && (skip_own_changes(previous->data_version) != order.data_version ||
                   previous->evidence != order.evidence)) {
    close_batch();
  }
  const std::optional version =
      skip_own_changes(std::min(base.data_version.value_or(UINT64_MAX), order.data_version));
  WriteBatch& batch = prepare_batch(false,
                                    {.keeps_size = true,
                                     .base_data_version = version,
                                     .has_whole_pages = base.data_version.has_value()},
                                    now.monotonic);
  auto& batch_version = batch.get_conditions().base_data_version;
  batch_version = std::min(batch_version, version);
  batch.add_base({offset, offset + bytes.size()}, base.bytes, order);
  if (base.data_version) {
    batch.add_bytes(offset, bytes, now.wall_ns);
    return close_full_batch(now.monotonic);
  }
  for (const auto& [begin, end] : find_differences(bytes, base.bytes.get_view()))
    batch.add_bytes(offset + begin, bytes.substr(begin, end - begin), now.wall_ns);
  close_full_batch(now.monotonic);
  if (!open_batch_) limit_piece_count(closed_batches_.back());
}

void WriteBack::add_write(std::optional<uint64_t> offset, std::string_view bytes, Buffer copy,
                          Time now, const CommitConditions& conditions) {
  prepare_batch(!offset, conditions, now.monotonic).get_conditions().clears_privileges |=
      conditions.clears_privileges;
  const uint64_t position = offset.value_or(open_batch_->get_bytes().get_byte_count());
  if (copy.empty()) {
    open_batch_->add_bytes(position, bytes, now.wall_ns);
  } else {
    open_batch_->add_buffer(position, std::move(copy), now.wall_ns);
  }
  close_full_batch(now.monotonic);
}

void WriteBack::close_full_batch(TimePoint now) {
  if (open_batch_->get_bytes().get_pieces().size() >= kMaxBatchPieces) {
    close_batch();
  } else if (open_batch_->get_memory_bytes() >= kMaxBatchBytes) {
    close_whole_stripes(now);
  }
}

std::shared_ptr<const pb::Policy> WriteBack::find_coded_policy() const {
  const auto cluster = environment_.get_cluster();
  const pb::Policy* policy = cluster->find_policy(record_.policy());
  if (policy == nullptr || policy->data_count() == 1) return nullptr;
  return {cluster, policy};
}

uint64_t WriteBack::close_batch() {
  if (open_batch_)
    closed_batches_.push_back({std::move(open_batch_), next_sequence_++, seen_version_});
  return next_sequence_;
}

void WriteBack::close_whole_stripes(TimePoint now) {
  close_batch();
  WriteBatch& writes = *closed_batches_.back().writes;
  const auto policy = find_coded_policy();
  // An append is atomic, so its batch ends only where a request does.
  if (!policy || writes.is_append() || !writes.is_sequential()) return;
  const uint64_t byte_count = writes.get_bytes().get_byte_count();
  const uint64_t tail_length = byte_count % (uint64_t{policy->data_count()} * policy->cell_size());
  if (tail_length == 0 || tail_length == byte_count) return;
  open_batch_ = writes.split_for_commit(byte_count - tail_length);
  open_batch_time_ = now;
}

void WriteBack::close_due_batch(Time now) {
  // A stream that waits for its earlier batches is not idle, and closing would stage its tail.
  if (!open_batch_ || !closed_batches_.empty() || now.monotonic - open_batch_time_ < kMaxBatchAge) {
    return;
  }
  if (std::chrono::nanoseconds(now.wall_ns - open_batch_->get_mtime_ns()) < kMaxBatchAge / 2) {
    close_whole_stripes(now.monotonic);
  } else {
    close_batch();
  }
}

void WriteBack::close_batch_for_memory(TimePoint now) {
  if (open_batch_ && closed_batches_.empty()) close_whole_stripes(now);
}

bool WriteBack::has_drained(uint64_t end_sequence) const {
  return closed_batches_.empty() || closed_batches_.front().sequence >= end_sequence;
}

size_t WriteBack::count_uploadable_batches() const {
  size_t batch_count = 0;
  for (const ClosedBatch& batch : closed_batches_) {
    ++batch_count;
    if (batch.quota_error || shortage_time_) break;
  }
  return batch_count;
}

TimePoint WriteBack::get_next_upload_time() const {
  TimePoint time = TimePoint::max();
  if (std::countr_one(busy_streams_) == kMaxStreamCount) return time;
  for (const ClosedBatch& batch : std::views::take(closed_batches_, count_uploadable_batches())) {
    if (batch.stage == Stage::kQueued) time = std::min(time, batch.failures.retry_time);
  }
  return time;
}

uint64_t WriteBack::get_next_upload_length() const {
  const auto batch = std::ranges::find(closed_batches_, Stage::kQueued, &ClosedBatch::stage);
  return batch == closed_batches_.end() ? 0 : batch->writes->get_bytes().get_byte_count();
}

std::optional<WriteBack::UploadTask> WriteBack::start_upload(TimePoint now) {
  const uint32_t stream_index = std::countr_one(busy_streams_);
  const auto end = std::next(closed_batches_.begin(), count_uploadable_batches());
  const auto batch = std::find_if(closed_batches_.begin(), end, [&](const ClosedBatch& candidate) {
    return candidate.stage == Stage::kQueued && candidate.failures.retry_time <= now;
  });
  if (stream_index == kMaxStreamCount || batch == end) return std::nullopt;
  if (shortage_time_) shorten_batch(*batch);
  busy_streams_ |= 1U << stream_index;
  batch->stage = Stage::kUploading;
  UploadTask task{&*batch, &batch->writes->get_bytes(), stream_index, get_owner()};
  task.is_over_quota = batch->quota_error.has_value();
  if (batch->needs_merge) task.merge = {batch->writes->list_stores(), batch->was_merged};
  // Only the first attempt relies on the hint, so a stale one costs one upload and loses nothing.
  if (!batch->policy) task.policy = batch->policy = record_.policy();
  return task;
}

void WriteBack::shorten_batch(ClosedBatch& batch) {
  if (batch.quota_error || batch.writes->is_exclusive()) return;
  const auto policy = find_coded_policy();
  const uint64_t stripe_size = policy ? uint64_t{policy->data_count()} * policy->cell_size() : 0;
  if (auto later_writes = batch.writes->split_between_writes(
          std::max(kShortageBatchBytes, kShortageStripeCount * stripe_size)))
    insert_batch(batch, std::move(later_writes));
}

void WriteBack::discard_blocked_uploads() {
  const auto blocker = std::ranges::find(closed_batches_, Stage::kQueued, &ClosedBatch::stage);
  if (blocker == closed_batches_.end()) return;
  for (ClosedBatch& batch : std::ranges::subrange(std::next(blocker), closed_batches_.end())) {
    if (batch.stage != Stage::kUploaded && batch.stage != Stage::kQueued) continue;
    batch.stage = Stage::kQueued;
    batch.upload = {};
    batch.failures = {};  // Its timeout starts with its next attempt.
  }
}

Result<PolicyId> WriteBack::resolve_policy(const UploadTask& task, const pb::Inode& record) {
  set_current_record(record);
  ClosedBatch& batch = *task.batch;
  if (std::exchange(batch.policy, record.policy()) != record.policy()) batch.failures = {};
  if (batch.failures.final_error) return std::unexpected(*batch.failures.final_error);
  return record.policy();
}

WriteBack::Effects WriteBack::finish_upload(const UploadTask& task, Result<Upload> upload,
                                            TimePoint now) {
  Effects effects;
  if (free_dropped_batch(task)) return effects;
  ClosedBatch& batch = *task.batch;
  batch.stage = upload && !batch.quota_error ? Stage::kUploaded : Stage::kQueued;
  if (upload) {
    if (!batch.quota_error) batch.upload = std::move(*upload);
    batch.failures = {};
    environment_.timeouts.record_success(*batch.policy);
    if (shortage_time_ && now - *shortage_time_ >= kShortageDuration) shortage_time_.reset();
  } else if (upload.error().code != ErrorCode::kCancelled) {
    handle_upload_failure(batch, upload.error(), now, effects);
  }
  if (shortage_time_) discard_blocked_uploads();
  return effects;
}

void WriteBack::handle_upload_failure(ClosedBatch& batch, const Error& error, TimePoint now,
                                      Effects& effects) {
  Failures& failures = batch.failures;
  if (failures.count++ == 0) {
    failures.first_time = failures.last_time = now;
    effects.is_first_failure = true;
  }
  const bool is_busy = error.code == ErrorCode::kBusy;
  if (is_busy) failures.busy_duration += now - failures.last_time;
  if (error.code == ErrorCode::kUnavailable) {
    failures.busy_duration += std::max(now - failures.last_time - kMaxDisconnectionDelay, {});
  }
  if (is_space_pending(error)) {
    failures.busy_duration = now - failures.first_time;
    shortage_time_ = now;
  }
  failures.last_time = now;
  const TimePoint start_time = failures.first_time + (is_busy ? 0s : failures.busy_duration);
  if (failures.count <= kImmediateRetryCount) return;
  if (failures.final_error || error.code == ErrorCode::kSessionExpired ||
      error.code == ErrorCode::kPosix) {
    drop_batch_and_successors(batch, error, effects);
  } else if (environment_.timeouts.should_retry(*batch.policy, error, start_time, now)) {
    failures.retry_time = now + kRetryDelay;
  } else {
    failures.final_error = error;
  }
}

std::optional<WriteBack::CommitTask> WriteBack::start_commit() {
  if (is_mutating_ || closed_batches_.empty() ||
      closed_batches_.front().stage != Stage::kUploaded) {
    return std::nullopt;
  }
  CommitTask task;
  uint64_t seen_version = 0;
  for (ClosedBatch& batch : closed_batches_) {
    // The shard would refuse a commit with two policies, whichever is current.
    if (batch.stage != Stage::kUploaded || batch.policy != closed_batches_.front().policy ||
        !task.builder.try_add_batch(*batch.writes, batch.upload)) {
      break;
    }
    batch.stage = Stage::kCommitting;
    seen_version = batch.seen_version;
    if (batch.commits_alone) break;
  }
  is_mutating_ = true;
  base_size_ = record_.size();
  base_data_version_ = record_.data_version();
  task.request = task.builder.make_request(inode_);
  if (supports_conditions()) task.builder.add_conditions(task.request);
  // A commit that outlives this process must not replace what another client has saved since.
  // Mapped stores have such a condition already.
  if (supports_conditions() && !task.request.has_base_data_version()) {
    task.request.set_expected_data_version(retry_data_version_.value_or(record_.data_version()));
    task.request.set_allows_disjoint_changes(is_contended_);
  }
  task.request.set_seen_version(seen_version);
  return task;
}

WriteBack::Effects WriteBack::finish_commit(const Result<pb::CommitWriteReply>& reply) {
  Effects effects;
  is_mutating_ = false;
  if (reply) {
    record_own_change(reply->inode());
    is_contended_ = std::exchange(retry_data_version_, std::nullopt).has_value() ||
                    reply->inode().data_version() > base_data_version_ + 1;
  }
  // A quota refuses a whole commit, but never applies to the overwrites in it.
  const bool should_separate =
      !reply && reply.error().posix_errno == EDQUOT &&
      std::ranges::count(closed_batches_, Stage::kCommitting, &ClosedBatch::stage) > 1 &&
      !closed_batches_.front().writes->is_append();
  while (true) {
    // The failure of one batch can remove the next ones.
    const auto batch = std::ranges::find(closed_batches_, Stage::kCommitting, &ClosedBatch::stage);
    if (batch == closed_batches_.end()) break;
    if (reply) {
      closed_batches_.erase(batch);
    } else if (should_separate) {
      batch->stage = Stage::kUploaded;
      batch->commits_alone = true;
    } else if (reply.error().code != ErrorCode::kOutdatedState) {
      handle_commit_failure(*batch, reply.error(), effects);
    } else {
      batch->stage = Stage::kUploaded;
      is_contended_ = true;
    }
  }
  return effects;
}

void WriteBack::prepare_retry(const pb::Inode& record) {
  offer_record(record);
  retry_data_version_ = record.data_version();
}

void WriteBack::drop_writes(const Error& cause, Effects& effects) {
  close_batch();
  for (auto next = closed_batches_.begin(); next != closed_batches_.end();) {
    ClosedBatch& batch = *next++;
    if (batch.stage != Stage::kCommitting && !batch.writes->get_conditions().base_data_version)
      drop_batch(batch, cause, effects);
  }
}

void WriteBack::remove_cancelled_writes() {
  for (auto next = closed_batches_.begin(); next != closed_batches_.end();) {
    const ClosedBatch& batch = *next++;
    const CancellationCheck& is_cancelled = batch.writes->get_conditions().cancellation_check;
    if (batch.stage != Stage::kCommitting && is_cancelled && (*is_cancelled)()) remove_batch(batch);
  }
}

void WriteBack::handle_commit_failure(ClosedBatch& batch, const Error& error, Effects& effects) {
  batch.stage = Stage::kQueued;
  Upload upload = std::exchange(batch.upload, {});
  // After the first, each such refusal proves another change of policy, so they have no limit.
  if (error.code == ErrorCode::kPolicyChanged) return;
  if (error.posix_errno == EAGAIN && batch.writes->is_exclusive()) {
    batch.writes->get_conditions().exclusive_write->is_refused = true;
    return remove_batch(batch);
  }
  const uint64_t byte_count = batch.writes->get_bytes().get_byte_count();
  if (error.code == ErrorCode::kReservationClosed) {
    effects.refused_uploads.push_back(std::move(upload));
    if (++batch.closed_reservation_count <= kMaxClosedReservationCount) return;
  } else if (error.code == ErrorCode::kConflict && batch.writes->get_conditions().keeps_size) {
    return handle_page_conflict(batch);
  } else if (error.code == ErrorCode::kConflict && !batch.writes->is_append() && byte_count > 1) {
    split_batch(batch, byte_count / 2);
    return;
  } else if (error.posix_errno == EDQUOT && !batch.writes->is_append()) {
    batch.quota_error = error;
    return;
  }
  drop_batch_and_successors(batch, error, effects);
}

WriteBack::Effects WriteBack::drop_hole_writes(const UploadTask& task,
                                               std::span<const FileRange> mapped_ranges) {
  Effects effects;
  if (free_dropped_batch(task)) return effects;
  ClosedBatch& batch = *task.batch;
  batch.stage = Stage::kQueued;
  const Error error = *std::exchange(batch.quota_error, std::nullopt);
  auto hole_writes = batch.writes->split_outside(mapped_ranges, refused_end_offsets_);
  if (hole_writes->get_bytes().get_byte_count() > 0) {
    drop_batch_and_successors(insert_batch(batch, std::move(hole_writes)), error, effects);
  }
  const auto is_over_quota = [](const ClosedBatch& other) { return other.quota_error.has_value(); };
  if (std::ranges::none_of(closed_batches_, is_over_quota)) refused_end_offsets_.clear();
  limit_piece_count(batch);
  return effects;
}

WriteBack::ClosedBatch& WriteBack::split_batch(ClosedBatch& batch, uint64_t length) {
  return insert_batch(batch, batch.writes->split_for_commit(length));
}

WriteBack::ClosedBatch& WriteBack::insert_batch(ClosedBatch& batch,
                                                std::unique_ptr<WriteBatch> writes) {
  const auto position = std::ranges::find(closed_batches_, batch.writes, &ClosedBatch::writes);
  return *closed_batches_.insert(std::next(position),
                                 {std::move(writes), batch.sequence, batch.seen_version});
}

void WriteBack::remove_batch(const ClosedBatch& batch) {
  const auto position = std::ranges::find(closed_batches_, batch.writes, &ClosedBatch::writes);
  if (batch.stage == Stage::kUploading) {
    dropped_batches_.splice(dropped_batches_.end(), closed_batches_, position);
  } else {
    closed_batches_.erase(position);
  }
}

bool WriteBack::free_dropped_batch(const UploadTask& task) {
  return dropped_batches_.remove_if([&](const auto& batch) { return &batch == task.batch; }) > 0;
}

void WriteBack::handle_page_conflict(ClosedBatch& batch) {
  WriteBatch& writes = *batch.writes;
  // The next upload fetches the record, so a second conflict finds the size of a truncation.
  ByteMap remainder;
  remainder.copy_range(writes.get_bytes(), {0, record_.size()});
  const uint64_t byte_count = remainder.get_byte_count();
  writes.split_after(byte_count);
  if (byte_count > kMaxConflictBytes) {
    split_batch(batch, byte_count / 2);
    return;
  }
  if (writes.get_conditions().has_whole_pages) writes.remove_unchanged_bytes();
  if (writes.get_bytes().get_byte_count() == 0) return remove_batch(batch);
  batch.needs_merge = writes.get_conditions().base_data_version.has_value();
  if (!batch.needs_merge) limit_piece_count(batch);
}

WriteBack::Effects WriteBack::finish_merge(const UploadTask& task,
                                           const OverwrittenStores& stores) {
  Effects effects;
  ClosedBatch& batch = *task.batch;
  batch.stage = Stage::kQueued;
  batch.failures = {};
  batch.needs_merge = false;
  batch.was_merged = true;
  auto overwritten_stores = batch.writes->extract_stores(stores.ranges);
  batch.writes->get_conditions().base_data_version = stores.data_version;
  if (stores.has_unknown_order) {
    drop_batch(insert_batch(batch, std::move(overwritten_stores)),
               make_error(ErrorCode::kIo,
                          "cannot tell whether stores to inode {} without a cache lease precede "
                          "another mount's writes to the same bytes",
                          inode_)
                   .error(),
               effects);
  }
  limit_piece_count(batch);
  return effects;
}

void WriteBack::limit_piece_count(ClosedBatch& batch) {
  if (batch.writes->get_bytes().get_byte_count() == 0) {
    return remove_batch(batch);
  }
  for (ClosedBatch* part = &batch;
       part->writes->get_bytes().get_pieces().size() > kMaxBatchPieces;) {
    uint64_t length = 0;
    std::for_each_n(part->writes->get_bytes().get_pieces().begin(), kMaxBatchPieces,
                    [&](const auto& piece) { length += piece.second.size(); });
    part = &split_batch(*part, length);
  }
}

void WriteBack::record_own_change(const pb::Inode& record) {
  if (record.id() != inode_) return;
  offer_record(record);
  if (record.data_version() != own_end_version_ + 1) own_start_version_ = record.data_version() - 1;
  own_end_version_ = record.data_version();
  const auto advance_base = [&](WriteBatch& batch) {
    if (auto& version = batch.get_conditions().base_data_version)
      version = skip_own_changes(*version);
  };
  for (const ClosedBatch& batch : closed_batches_) advance_base(*batch.writes);
  if (open_batch_) advance_base(*open_batch_);
}

uint64_t WriteBack::skip_own_changes(uint64_t data_version) const {
  return data_version < own_start_version_ ? data_version
                                           : std::max(data_version, own_end_version_);
}

uint64_t WriteBack::get_unsaved_size() const {
  uint64_t size = record_.size();
  for (const ClosedBatch& batch : closed_batches_) size = get_size_after(*batch.writes, size);
  return open_batch_ ? get_size_after(*open_batch_, size) : size;
}

void WriteBack::drop_batch_and_successors(ClosedBatch& batch, const Error& cause,
                                          Effects& effects) {
  // Mapped stores have no order, and never extend the file.
  if (batch.writes->get_conditions().keeps_size) return drop_batch(batch, cause, effects);
  close_batch();
  auto next = std::next(std::ranges::find(closed_batches_, batch.writes, &ClosedBatch::writes));
  drop_batch(batch, cause, effects);
  while (next != closed_batches_.end()) {
    ClosedBatch& successor = *next++;
    if (successor.writes->get_conditions().keeps_size) continue;
    if (cause.posix_errno != EDQUOT || successor.writes->is_append()) {
      drop_batch(successor, cause, effects);
      continue;
    }
    successor.quota_error = cause;
    successor.upload = {};
    if (successor.stage != Stage::kUploading) successor.stage = Stage::kQueued;
  }
}

void WriteBack::drop_batch(ClosedBatch& batch, Error cause, Effects& effects) {
  if (cause.code == ErrorCode::kCancelled) cause.code = ErrorCode::kIo;
  const ByteMap& bytes = batch.writes->get_bytes();
  LostWrite loss{.cause = std::move(cause),
                 .byte_count = bytes.get_byte_count(),
                 .is_append = batch.writes->is_append(),
                 .saved_size = record_.size(),
                 .unsaved_size = get_unsaved_size()};
  if (!loss.is_append) {
    for (const auto& [offset, piece] : bytes.get_pieces()) {
      loss.ranges.push_back({offset, offset + piece.size()});
    }
    // A write past the end of the file also made the hole before it readable.
    if (bytes.get_end() > loss.saved_size)
      loss.ranges.push_back({loss.saved_size, bytes.get_end()});
  }
  remove_batch(batch);
  // Later appends now land at lower offsets.
  if (loss.is_append || get_unsaved_size() < loss.unsaved_size) {
    loss.ranges.push_back({loss.saved_size, loss.unsaved_size});
  }
  effects.losses.push_back(std::move(loss));
}

void WriteBack::finish_resize(const pb::Inode& record) {
  is_mutating_ = false;
  record_own_change(record);
}

void WriteBack::offer_record(const pb::Inode& record) {
  if (record.id() != inode_) return;
  // Without a policy_job_id, the epoch is of format version 1 and says nothing about order.
  const bool has_newer_policy = record.version() == record_.version() &&
                                record.has_policy_job_id() &&
                                record.policy_epoch() > record_.policy_epoch();
  if (record_.id() == 0 || record.version() > record_.version() || has_newer_policy) {
    record_ = record;
  }
}

void WriteBack::set_current_record(const pb::Inode& record) {
  if (record.version() >= record_.version()) record_ = record;
}

void WriteBack::merge_record(pb::Inode& record) {
  offer_record(record);
  if (record_.version() > record.version()) record = record_;
}

void WriteBack::overlay_attributes(pb::Inode& record) {
  merge_record(record);
  const uint64_t saved_size = record.size();
  const auto add_batch = [&](const WriteBatch& batch, uint64_t seen_version, uint64_t new_size) {
    if (batch.is_exclusive()) return;
    record.set_size(new_size);
    record.set_mapped_bytes(
        std::min(new_size, record.mapped_bytes() + batch.get_bytes().get_byte_count()));
    apply_write_time(record, batch.get_mtime_ns(), seen_version);
  };
  // The record may already include the commit in flight, whose appends must not count twice.
  // base_size_ may predate another client's truncation.
  uint64_t committing_size = std::min(base_size_, record.size());
  for (const ClosedBatch& batch : closed_batches_) {
    if (batch.stage == Stage::kCommitting) {
      committing_size = get_size_after(*batch.writes, committing_size);
      add_batch(*batch.writes, batch.seen_version, std::max(record.size(), committing_size));
    } else {
      add_batch(*batch.writes, batch.seen_version, get_size_after(*batch.writes, record.size()));
    }
  }
  if (open_batch_)
    add_batch(*open_batch_, seen_version_, get_size_after(*open_batch_, record.size()));
  if (size_hold_count_ > 0) record.set_size(std::clamp(held_size_, saved_size, record.size()));
}

void WriteBack::hold_size() {
  if (size_hold_count_++ == 0) held_size_ = get_unsaved_size();
}

void WriteBack::release_size() {
  // Another hold must not hide a write that has returned.
  if (--size_hold_count_ > 0) held_size_ = get_unsaved_size();
}

DirtySnapshot WriteBack::take_snapshot(FileRange range) const {
  DirtySnapshot snapshot;
  const auto limit_version = [&](uint64_t version) {
    if (snapshot.bytes.get_byte_count() == 0) return;
    snapshot.pending_data_version =
        std::min(snapshot.pending_data_version.value_or(version), version);
  };
  const auto add_batch = [&](const WriteBatch& batch) {
    snapshot.has_appends |= batch.is_append() || batch.is_exclusive();
    if (batch.is_append()) return;
    snapshot.bytes.copy_range(batch.get_bytes(), range);
    if (batch.is_exclusive()) return limit_version(0);
    if (const auto version = batch.get_conditions().base_data_version) limit_version(*version);
    if (batch.get_conditions().keeps_size) return;
    snapshot.end_offset = std::max(snapshot.end_offset, batch.get_bytes().get_end());
  };
  for (const ClosedBatch& batch : closed_batches_) {
    add_batch(*batch.writes);
    if (batch.stage == Stage::kCommitting) limit_version(base_data_version_ + 1);
  }
  if (open_batch_) add_batch(*open_batch_);
  return snapshot;
}

bool WriteBack::is_full() const {
  uint64_t closed_bytes = 0;
  for (const ClosedBatch& batch : closed_batches_) closed_bytes += batch.writes->get_memory_bytes();
  return closed_batches_.size() >= kMaxClosedBatches || closed_bytes >= kMaxClosedBytes;
}

uint64_t WriteBack::get_charged_bytes() const {
  uint64_t byte_count = open_batch_ ? open_batch_->get_charged_bytes() : 0;
  for (const ClosedBatch& batch : closed_batches_) byte_count += batch.writes->get_charged_bytes();
  for (const ClosedBatch& batch : dropped_batches_) byte_count += batch.writes->get_charged_bytes();
  return byte_count;
}

}  // namespace exnode::client
