#include "client/file/file_table.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "client/file/copy_space_probe.h"
#include "client/file/file_context.h"
#include "client/file/file_reader.h"
#include "client/file/file_writer.h"
#include "client/file/layout_refresher.h"
#include "client/file/loss_counter.h"
#include "common/metrics.h"
#include "protocol/operations/data_changes.h"

namespace exnode::client {
namespace {

constexpr Duration kMaintenanceInterval = 200ms;

bool is_result_ignored(const FlushOptions& options) {
  return options.is_result_ignored && options.is_result_ignored();
}

class FileTableEntry final : public FileHandle {
 public:
  FileTableEntry(FileContext& context, std::shared_ptr<FileWriter> writer,
                 ReadAheadRegistry& streams)
      : writer_(std::move(writer)),
        meta_(context.meta),
        unreported_losses_(context.unreported_losses),
        exposure_(writer_->get_losses()),
        reader_(context, *writer_, streams) {}
  ~FileTableEntry() override {
    if (has_written_) writer_->start_write_back(true);
  }

  Result<BufferList> read(uint64_t offset, size_t length, std::stop_token stop_token,
                          const ReadOptions& options) override {
    BufferList bytes = TRY(reader_.read(offset, length, stop_token, options));
    const FileRange range{offset, offset + length};
    // The kernel ignores the errors of read-ahead, so these end no exposure.
    TRY(options.fills_pages ? check_read(range) : check_range(range));
    return bytes;
  }
  Status write(uint64_t offset, std::string_view bytes, std::stop_token stop_token) override {
    return write_bytes(offset, bytes, stop_token);
  }
  Status append(std::string_view bytes, std::stop_token stop_token) override {
    return write_bytes(std::nullopt, bytes, stop_token);
  }
  Status write_mapped(uint64_t offset, std::string_view bytes, std::stop_token stop_token,
                      const PageBase& base) override {
    has_written_.store(true, std::memory_order_relaxed);
    return writer_->write_page(offset, bytes, base, stop_token);
  }
  void wait_for_stores(std::stop_token stop_token) override {
    writer_->wait_for_stores(stop_token);
  }
  void record_lost_stores(FileRange range, Error cause) override {
    writer_->record_lost_stores(range, std::move(cause));
  }
  Status write_exclusive(uint64_t offset, std::string_view bytes, std::stop_token stop_token,
                         const std::shared_ptr<ExclusiveWrite>& exclusive_write) override {
    // The kernel's size, which may be the origin of `offset`, includes pending losses.
    pb::Inode record;
    record.set_id(writer_->get_inode());
    const uint64_t readable_size = writer_->overlay_attributes(record);
    if (readable_size < offset && offset <= record.size() &&
        check_losses(exposure_.get_initial_count())) {
      return make_error(ErrorCode::kIo,
                        "a write that may have RWF_APPEND follows the lost bytes before offset {}",
                        offset);
    }
    return write_bytes(offset, bytes, stop_token, {.exclusive_write = exclusive_write});
  }
  Status write_cancellable(uint64_t offset, std::string_view bytes, std::stop_token stop_token,
                           CancellationCheck is_cancelled) override {
    return write_bytes(offset, bytes, stop_token, {.cancellation_check = std::move(is_cancelled)});
  }
  void set_clears_privileges(bool clears_privileges) override {
    clears_privileges_.store(clears_privileges, std::memory_order_relaxed);
  }
  Result<pb::Inode> resize(const pb::ResizeRequest& request, std::stop_token stop_token) override {
    // An extension would put zeros where this handle expects lost bytes, as in `cp --sparse`.
    return writer_->resize(request, stop_token,
                           [this](FileRange range) { return check_range(range); });
  }
  Status check_session(std::stop_token stop_token) override {
    const InodeId inode = writer_->get_inode();
    const SessionId session = TRY(meta_.get_session(get_shard(inode), {.stop_token = stop_token}));
    if (session == writer_->get_session()) return {};
    return deliver_status(make_error(ErrorCode::kSessionExpired,
                                     "the session that opened inode {} has ended", inode));
  }
  uint64_t get_loss_count() const override { return writer_->get_losses().get_count(); }
  Status check_losses(uint64_t known_count) override {
    return writer_->get_losses().check_file(known_count);
  }
  Status check_waiter_limit() override { return writer_->check_waiter_limit(); }
  void hold_size() override { writer_->hold_size(); }
  void release_size() override { writer_->release_size(); }
  Status flush(std::stop_token stop_token, const FlushOptions& options) override {
    const bool can_refuse =
        options.cause == FlushCause::kSync || options.cause == FlushCause::kClose;
    if (can_refuse && !stop_token.stop_requested() && writer_->has_dirty_bytes()) {
      TRY(writer_->check_waiter_limit());
    }
    TRY(writer_->drain_writes(stop_token));
    TRY(writer_->wait_for_visibility(stop_token));
    Status status = writer_->get_losses().check_file(exposure_.get_initial_count());
    if (options.cause == FlushCause::kImplicit) return status;
    const bool is_plain_write = options.cause == FlushCause::kPlainWrite;
    if ((options.cause == FlushCause::kWrite || is_plain_write) && !status)
      return deliver_status(status);
    // The bytes that a later session's handles wrote were not drained.
    if (status) TRY(check_session(stop_token));
    if (is_plain_write) return {};
    Status earlier_status = take_unreported_loss(options);
    if (status) return earlier_status;
    return is_result_ignored(options) ? status : deliver_status(status);
  }
  bool was_opened_after_loss() const override {
    return exposure_.get_initial_count() > 0 || writer_->has_predecessors();
  }
  bool has_pending_loss() const override { return exposure_.has_pending_loss(); }
  Status check_range(FileRange range) override { return deliver_status(check_read(range)); }
  bool mark_loss_reported(FileRange range) override {
    return check_read(range) && writer_->mark_loss_reported(exposure_.get_initial_count(), range);
  }
  Result<uint64_t> seek(uint64_t offset, int whence, std::stop_token stop_token) override {
    Result<uint64_t> result = reader_.seek(offset, whence, stop_token);
    TRY(check_range({offset, kEndOfOffsets}));
    return result;
  }

 private:
  Status write_bytes(std::optional<uint64_t> offset, std::string_view bytes,
                     const std::stop_token& stop_token, CommitConditions conditions = {}) {
    const auto check_handle = [this] {
      return deliver_status(check_losses(exposure_.get_initial_count()));
    };
    TRY(check_handle());
    TRY(writer_->check_waiter_limit(/*needs_only_memory=*/true));
    has_written_.store(true, std::memory_order_relaxed);
    conditions.clears_privileges = clears_privileges_.load(std::memory_order_relaxed);
    return writer_->write(offset, bytes, stop_token, conditions, check_handle);
  }

  /// Returns `status`, which the application is about to receive.
  Status deliver_status(Status status) {
    if (!status) exposure_.record_error();
    return status;
  }

  /// Must follow the read, during which the bytes may have been lost.
  Status check_read(FileRange range) {
    return writer_->get_losses().check_range(exposure_.get_initial_count(), range, has_written_);
  }

  Status take_unreported_loss(const FlushOptions& options) {
    const InodeId inode = writer_->get_inode();
    const std::lock_guard lock(mutex_);
    const bool is_close = options.cause == FlushCause::kClose;
    using Level = UnreportedLosses::ReportLevel;
    const Level close_level = has_written_ ? Level::kClose : Level::kEmptyClose;
    const Level level = is_close ? close_level : Level::kSync;
    if (Status status = unreported_losses_.check_file(inode, level); !status) {
      if (is_result_ignored(options)) return status;
      unreported_losses_.record_report(inode, level);
      next_sync_status_ = std::move(status);
    }
    return is_close ? next_sync_status_ : std::exchange(next_sync_status_, {});
  }

  const std::shared_ptr<FileWriter> writer_;
  MetaClient& meta_;
  UnreportedLosses& unreported_losses_;
  LossHistory::Exposure exposure_;
  std::atomic<bool> has_written_ = false;
  std::atomic<bool> clears_privileges_ = false;
  std::mutex mutex_;
  Status next_sync_status_;  ///< A loss that only a close has reported.
  FileReader reader_;
};

/// Indexes the FileWriter of each inode that is open or dirty.
class FileTable final : public FileIo {
 public:
  FileTable(MetaClient& meta, InodeSource& inodes, const MountConfig& config, rpc::Runtime& runtime,
            const rpc::Credentials& credentials, std::function<bool()> is_disconnected)
      : context_(meta, inodes, config, runtime, credentials),
        timer_(runtime.start_periodic_timer(kMaintenanceInterval, [this] { run_maintenance(); })) {
    if (is_disconnected) context_.is_disconnected = std::move(is_disconnected);
    meta.set_layout_handler([this](const LayoutChange& change) { handle_change(change); });
    get_loss_counter();  // An alert needs a sample from before the first event.
  }

  ~FileTable() override {
    context_.meta.set_layout_handler({});
    finish_write_back();
    if (context_.dirty_memory.get_total_usage() > 0) {
      spdlog::error("discarding {} bytes of dirty memory at shutdown",
                    context_.dirty_memory.get_total_usage());
    }
    timer_.cancel();  // Only now, since it starts the retries.
    context_.scheduler.stop();
    std::unique_lock lock(mutex_);
    writer_destroyed_.wait(lock, [&] { return writer_count_ == 0; });
  }

  Result<std::shared_ptr<FileHandle>> open(const pb::Inode& inode) override {
    auto writer = TRY(get_or_create_writer(inode.id(), {}));
    pb::Inode record = inode;
    writer->merge_record(record);
    return std::make_shared<FileTableEntry>(context_, std::move(writer), streams_);
  }

  Result<pb::Inode> resize(const pb::ResizeRequest& request, std::stop_token stop_token) override {
    return TRY(get_or_create_writer(request.inode(), stop_token))->resize(request, stop_token);
  }

  void finish_write_back() override {
    context_.accepts_writes = false;
    if (context_.allows_commits) {
      for (const auto& writer : context_.scheduler.list_files()) writer->check_connection();
      context_.scheduler.start_write_back(true);
      context_.dirty_memory.wait_until_unused(context_.outage_timeout);
      stop_commits();
    }
    record_discarded_files();  // Before the unmount lets a successor start.
  }

  void stop_commits() override { context_.allows_commits = false; }

  Status flush_for_stat(InodeId inode, std::stop_token stop_token) override {
    const auto writer = find_writer(inode);
    if (!writer) return {};
    TRY(writer->drain_writes(stop_token, /*skips_held_size=*/true));
    return writer->wait_for_visibility(stop_token);
  }

  void wait_for_held_size(InodeId inode, Duration timeout) override {
    if (const auto writer = find_writer(inode)) writer->wait_for_held_size(timeout);
  }

  Status flush_inode(InodeId inode, std::stop_token stop_token) override {
    const auto writer = find_writer(inode);
    if (!writer) return {};
    const uint64_t loss_count = writer->get_losses().get_count();
    TRY(writer->drain_writes(stop_token));
    TRY(writer->wait_for_visibility(stop_token));
    return writer->get_losses().check_file(loss_count);
  }

  Status flush_all(std::stop_token stop_token, const FlushOptions& options) override {
    const uint64_t known_count = context_.unreported_losses.get_syncfs_report_count();
    const auto writers = context_.scheduler.list_files();
    for (const auto& writer : writers) writer->start_write_back(true);
    for (const auto& writer : writers) TRY(writer->drain_writes(stop_token));
    for (const auto& writer : writers) TRY(writer->wait_for_visibility(stop_token));
    return context_.unreported_losses.check_all_files(known_count,
                                                      [&] { return is_result_ignored(options); });
  }

  void add_file_loss(InodeId inode, const Error& cause) override {
    context_.unreported_losses.add_file(inode, cause);
  }

  void add_user_loss(uid_t user, const Error& cause) override {
    context_.unreported_losses.add_user(user, cause);
  }

  Status check_user_loss(uid_t user, bool is_report) override {
    return context_.unreported_losses.check_user(user, is_report);
  }

  Status wait_for_visibility(InodeId inode, std::stop_token stop_token, Duration timeout) override {
    const auto writer = find_writer(inode);
    return writer ? writer->wait_for_visibility(stop_token, Clock::now() + timeout) : Status();
  }

  std::optional<std::vector<FileRange>> list_data_changes(const pb::Inode& record,
                                                          uint64_t data_version,
                                                          std::stop_token stop_token,
                                                          Duration timeout) override {
    std::vector<FileRange> ranges;
    if (data_version >= record.data_version()) return ranges;
    const auto writer = find_writer(record.id());
    if (writer) data_version = writer->skip_own_changes(data_version);
    if (data_version >= record.data_version()) return ranges;
    if (timeout == 0s) return std::nullopt;
    pb::ListDataChangesRequest request;
    request.set_inode(record.id());
    request.set_data_version(data_version);
    const auto reply = context_.meta.call(op::kListDataChanges, get_shard(record.id()), request,
                                          {.timeout = timeout, .stop_token = stop_token});
    if (!reply || !reply->is_complete()) {
      // A shard before format version 3 records nothing, and `record` can precede a commit's reply.
      if (!writer ||
          writer->skip_own_changes(data_version, kCacheLeaseDuration) < record.data_version())
        return std::nullopt;
      return ranges;
    }
    for (const pb::ByteRange& range : reply->ranges())
      ranges.push_back({range.begin(), range.end()});
    return ranges;
  }

  std::vector<InodeId> list_dirty_inodes() override {
    std::vector<InodeId> inodes;
    for (const auto& writer : context_.scheduler.list_files())
      inodes.push_back(writer->get_inode());
    return inodes;
  }

  uint64_t overlay_attributes(pb::Inode& inode) override {
    const auto writer = find_writer(inode.id());
    // The writer that committed after `inode` was read may be gone by now.
    context_.layouts.refresh_record(inode);
    return writer ? writer->overlay_attributes(inode) : inode.size();
  }

  uint64_t get_unsaved_size(InodeId inode, uint64_t readable_size) override {
    const auto writer = find_writer(inode);
    return writer ? writer->get_unsaved_size(readable_size) : readable_size;
  }

  bool has_dirty_bytes(InodeId inode) override {
    const auto writer = find_writer(inode);
    return writer && writer->has_dirty_bytes();
  }

 private:
  /// Requires that commits have stopped. Records each file once, since a successor may report it.
  void record_discarded_files() {
    for (const auto& writer : context_.scheduler.list_files()) {
      if (writer->has_dirty_bytes() && discarded_inodes_.insert(writer->get_inode()).second)
        context_.unreported_losses.add_file(writer->get_inode(), Error{ErrorCode::kIo});
    }
  }

  /// Returns the writer of the latest session that has one.
  std::shared_ptr<FileWriter> find_writer(InodeId inode) {
    const std::lock_guard lock(mutex_);
    const auto entry = writers_.find(inode);
    if (entry == writers_.end()) return nullptr;
    for (const auto& candidate : std::views::reverse(entry->second)) {
      if (auto writer = candidate.lock()) return writer;
    }
    return nullptr;
  }

  /// A writer of an earlier session stays with its handles, and all its commits fail.
  Result<std::shared_ptr<FileWriter>> get_or_create_writer(InodeId inode,
                                                           const std::stop_token& stop_token) {
    const SessionId session =
        TRY(context_.meta.get_session(get_shard(inode), {.stop_token = stop_token}));
    std::shared_ptr<FileWriter> existing;  // Its deleter takes the mutex, so it outlives the lock.
    const std::lock_guard lock(mutex_);
    auto& writers = writers_[inode];
    if (!writers.empty()) existing = writers.back().lock();
    if (existing && existing->get_session() == session) return existing;
    std::shared_ptr<FileWriter> writer(new FileWriter(context_, inode, session, writers),
                                       [this](FileWriter* unused) { destroy_writer(unused); });
    ++writer_count_;
    writers.push_back(writer);
    return writer;
  }

  void destroy_writer(FileWriter* writer) {
    const InodeId inode = writer->get_inode();
    delete writer;
    const std::lock_guard lock(mutex_);
    const auto entry = writers_.find(inode);
    if (entry != writers_.end()) {
      std::erase_if(entry->second, [](const auto& candidate) { return candidate.expired(); });
      if (entry->second.empty()) writers_.erase(entry);
    }
    --writer_count_;
    writer_destroyed_.notify_all();
  }

  void handle_change(const LayoutChange& change) {
    const auto writer = find_writer(change.inode);
    if (change.policy == 0) {
      refresher_.refresh_range(change.inode, writer, {change.begin, change.end});
    } else if (writer) {
      writer->offer_policy(change.policy);
    }
  }

  void run_maintenance() {
    static auto& dirty_gauge =
        get_gauge("exnode_client_dirty_bytes", "Memory that uncommitted writes occupy.");
    dirty_gauge.Set(static_cast<double>(context_.dirty_memory.get_total_usage()));
    context_.scheduler.start_write_back(false);
    context_.uploader.close_idle_segments();
    context_.write_back.timeouts.record_cluster(*context_.meta.get_cluster());
    copy_space_probe_.update_timeouts(context_.meta, context_.write_back.timeouts);
    streams_.release_idle_streams();
    context_.segments.evict_idle_transfers(Clock::now());
  }

  FileContext context_;
  LayoutRefresher refresher_{context_};
  ReadAheadRegistry streams_;
  CopySpaceProbe copy_space_probe_;
  std::mutex mutex_;
  std::condition_variable writer_destroyed_;
  absl::flat_hash_map<InodeId, std::vector<std::weak_ptr<FileWriter>>> writers_;  ///< Oldest first.
  size_t writer_count_ = 0;
  absl::flat_hash_set<InodeId> discarded_inodes_;
  rpc::Timer timer_;
};

}  // namespace

std::unique_ptr<FileIo> create_file_io(MetaClient& meta, InodeSource& inodes,
                                       const MountConfig& config, rpc::Runtime& runtime,
                                       const rpc::Credentials& credentials,
                                       std::function<bool()> is_disconnected) {
  return std::make_unique<FileTable>(meta, inodes, config, runtime, credentials,
                                     std::move(is_disconnected));
}

}  // namespace exnode::client
