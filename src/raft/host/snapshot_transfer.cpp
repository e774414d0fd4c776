#include "raft/host/snapshot_transfer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>

#include "common/crc32c.h"
#include "common/random.h"
#include "raft/host/methods.h"

namespace exnode::raft {
namespace {

namespace fs = std::filesystem;

constexpr size_t kChunkBytes = kMiB;
constexpr size_t kMaxChunksInFlight = 8;
constexpr Duration kChunkTimeout = 60s;
constexpr Duration kCancellationPollInterval = 50ms;

/// Sends the chunks of one transfer, several at a time.
class ChunkStream {
 public:
  ChunkStream(rpc::Channel& channel, NodeId sender, GroupId group, std::function<bool()> is_needed)
      : channel_(channel), is_needed_(std::move(is_needed)) {
    header_.set_sender(sender);
    header_.set_group(group);
    header_.set_transfer_id(generate_random_id());
  }

  Status send_file(const fs::path& path) {
    const FileDescriptor descriptor = TRY(open_file(path, O_RDONLY));
    for (uint64_t offset = 0;; offset += kChunkBytes) {
      Buffer bytes = Buffer::allocate(kChunkBytes);
      bytes = bytes.get_slice(0, TRY(read_at(descriptor.get(), bytes.get_span(), offset)));
      pb::RaftSnapshotChunk chunk = header_;
      chunk.set_file_name(path.filename().native());
      chunk.set_offset(offset);
      chunk.set_crc32c(compute_crc32c(bytes.get_view()));
      chunk.set_ends_file(bytes.size() < kChunkBytes);
      TRY(send_chunk(chunk, {bytes}));
      if (chunk.ends_file()) return {};
    }
  }

  Status finish(const pb::RaftMessage& message) {
    pb::RaftSnapshotChunk chunk = header_;
    *chunk.mutable_message() = message;
    TRY(send_chunk(chunk, {}));
    return wait_for_replies(0);
  }

 private:
  Status send_chunk(const pb::RaftSnapshotChunk& chunk, BufferList payload) {
    std::promise<Result<pb::RaftEmpty>> promise;
    replies_.push_back(promise.get_future());
    channel_.call_async(kSnapshotChunkMethod, chunk, std::move(payload), kChunkTimeout,
                        [promise = std::move(promise)](Result<pb::RaftEmpty> reply) mutable {
                          promise.set_value(std::move(reply));
                        });
    header_.set_sequence(header_.sequence() + 1);
    return wait_for_replies(kMaxChunksInFlight - 1);
  }

  Status wait_for_replies(size_t remaining_count) {
    while (replies_.size() > remaining_count) {
      if (!is_needed_()) return make_error(ErrorCode::kCancelled, "the sender no longer leads");
      if (replies_.front().wait_for(kCancellationPollInterval) != std::future_status::ready)
        continue;
      TRY(replies_.front().get());
      replies_.pop_front();
    }
    return {};
  }

  rpc::Channel& channel_;
  std::function<bool()> is_needed_;
  pb::RaftSnapshotChunk header_;
  std::deque<std::future<Result<pb::RaftEmpty>>> replies_;
};

Status write_chunk(const fs::path& directory, const pb::RaftSnapshotChunk& chunk,
                   const Buffer& payload) {
  const std::string& name = chunk.file_name();
  if (name.empty() || name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "a checkpoint's file_name is not a plain name");
  }
  if (compute_crc32c(payload.get_view()) != chunk.crc32c()) {
    return make_error(ErrorCode::kCorrupt, "snapshot chunk {} fails its CRC", chunk.sequence());
  }
  const fs::path path = directory / name;
  const FileDescriptor descriptor = TRY(open_file(path, O_WRONLY | O_CREAT));
  TRY(write_at(descriptor.get(), payload.get_view(), chunk.offset()));
  if (chunk.ends_file() && fsync(descriptor.get()) != 0) {
    return make_system_error("fsync", path.native());
  }
  return {};
}

}  // namespace

void remove_directory(const fs::path& directory) {
  std::error_code error;
  fs::remove_all(directory, error);
  if (error) spdlog::warn("raft: cannot delete {}: {}", directory.native(), error.message());
}

SnapshotTransfer::SnapshotTransfer(std::shared_ptr<EngineRunner> runner)
    : runner_(std::move(runner)), directory_(runner_->get_options().directory / "snapshots") {}

Status SnapshotTransfer::prepare_directory() {
  remove_directory(directory_);
  return exnode::create_directories(directory_);
}

void SnapshotTransfer::stop() {
  is_stopped_ = true;
  sender_.stop();
  receiver_.stop();
}

fs::path SnapshotTransfer::make_directory_name() const {
  return directory_ / fmt::format("{:016x}", generate_random_id());
}

bool SnapshotTransfer::is_leading(const pb::RaftMessage& message) {
  const EngineRunner::Lock lock = runner_->lock_engine();
  const GroupSignals* signals = runner_->find_signals(message.group());
  return signals != nullptr && signals->driver->get_replica().is_leader() &&
         signals->driver->get_replica().get_term() == message.term();
}

void SnapshotTransfer::start_send(const std::shared_ptr<StateMachine>& machine,
                                  SnapshotSend request) {
  const fs::path directory = make_directory_name();
  Status created = machine->create_checkpoint(directory);
  sender_.post([this, directory, weak_machine = std::weak_ptr(machine),
                request = std::move(request), created = std::move(created)] {
    Status status =
        created ? verify_own_checkpoint(request.message.group(), weak_machine.lock(), directory)
                : created;
    if (status) status = send_checkpoint(directory, request);
    remove_directory(directory);
    finish_send(request, status);
  });
}

Status SnapshotTransfer::verify_own_checkpoint(GroupId group,
                                               const std::shared_ptr<StateMachine>& machine,
                                               const fs::path& directory) {
  if (!machine) return make_error(ErrorCode::kCancelled, "the replica is closed");
  Status status = machine->verify_checkpoint(directory);
  if (status || status.error().code != ErrorCode::kCorrupt) return status;
  const EngineRunner::Lock lock = runner_->lock_engine();
  GroupSignals* signals = runner_->find_signals(group);
  if (signals == nullptr) return status;
  Replica& replica = signals->driver->get_replica();
  if (!replica.list_transfer_candidates().empty()) exit_on_error(status, "send a snapshot");
  replica.report_corrupt_store();
  return status;
}

Status SnapshotTransfer::send_checkpoint(const fs::path& directory, const SnapshotSend& request) {
  const std::unique_ptr<rpc::Channel> channel = runner_->open_channel(request.follower);
  if (!channel) return make_error(ErrorCode::kNotFound, "the node has no address");
  ChunkStream stream(*channel, runner_->get_options().node_id, request.message.group(),
                     [&] { return is_leading(request.message); });
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    TRY(stream.send_file(entry.path()));
  }
  if (error) return make_error(ErrorCode::kIo, "list {}: {}", directory.native(), error.message());
  return stream.finish(request.message);
}

void SnapshotTransfer::finish_send(const SnapshotSend& request, const Status& status) {
  const pb::RaftMessage& message = request.message;
  spdlog::log(status ? spdlog::level::info : spdlog::level::warn,
              "raft group {}: snapshot at index {} to node {}: {}", message.group(),
              message.snapshot().index(), request.follower,
              status ? "sent" : status.error().message);
  EngineRunner::Lock lock = runner_->lock_engine();
  if (GroupSignals* signals = runner_->find_signals(message.group())) {
    signals->driver->get_replica().finish_snapshot_send(request.follower, message.term());
    runner_->dispatch(lock);
  }
}

void SnapshotTransfer::handle_chunk(pb::RaftSnapshotChunk chunk, Buffer payload,
                                    rpc::Responder<pb::RaftEmpty> responder) {
  // The server bounds the bytes of unanswered requests, and so this queue.
  receiver_.post([this, chunk = std::move(chunk), payload = std::move(payload),
                  responder = std::move(responder)]() mutable {
    if (is_stopped_) return;
    if (const Status status = receive_chunk(chunk, payload); !status) {
      return responder.respond(std::unexpected(status.error()));
    }
    responder.respond(pb::RaftEmpty());
  });
}

Status SnapshotTransfer::receive_chunk(const pb::RaftSnapshotChunk& chunk, const Buffer& payload) {
  if (chunk.sequence() == 0) TRY(start_reception(chunk));
  auto found = receptions_.find(chunk.group());
  if (found == receptions_.end() || found->second.transfer_id != chunk.transfer_id() ||
      found->second.next_sequence != chunk.sequence()) {
    return make_error(ErrorCode::kConflict, "snapshot chunk {} continues no transfer of group {}",
                      chunk.sequence(), chunk.group());
  }
  Reception& reception = found->second;
  ++reception.next_sequence;
  reception.last_chunk_time = Clock::now();
  Status status = chunk.has_message() ? finish_reception(chunk)
                                      : write_chunk(reception.directory, chunk, payload);
  if (!status || chunk.has_message()) discard_reception(chunk.group());
  return status;
}

Status SnapshotTransfer::start_reception(const pb::RaftSnapshotChunk& chunk) {
  discard_reception(chunk.group());
  const fs::path directory = make_directory_name();
  TRY(exnode::create_directories(directory));
  receptions_[chunk.group()] = {chunk.transfer_id(), 0, Clock::now(), directory};
  return {};
}

Status SnapshotTransfer::verify_reception(GroupId group, Index index) {
  EngineRunner::Lock lock = runner_->lock_engine();
  const GroupSignals* signals = runner_->find_signals(group);
  if (signals == nullptr)
    return make_error(ErrorCode::kNotFound, "group {} has no replica here", group);
  // A repeated or delayed snapshot is not installed.
  const Replica& replica = signals->driver->get_replica();
  if (!replica.can_use_snapshot(index)) return {};
  const bool has_compared_logs = replica.needs_snapshot();
  const std::shared_ptr<StateMachine> machine = signals->machine.lock();
  lock.unlock();
  const fs::path& directory = receptions_.at(group).directory;
  Status status = machine->verify_checkpoint(directory);
  if (status && !has_compared_logs) status = machine->check_checkpoint_lineage(directory);
  if (status) return {};
  spdlog::error("raft group {}: refusing a snapshot: {}", group, status.error());
  if (status.error().code == ErrorCode::kConflict) {
    const EngineRunner::Lock engine_lock = runner_->lock_engine();
    signals = runner_->find_signals(group);
    if (signals != nullptr) {
      signals->driver->get_replica().mark_diverged();
      signals->driver->update();
    }
  }
  return status;
}

Status SnapshotTransfer::finish_reception(const pb::RaftSnapshotChunk& chunk) {
  const pb::RaftMessage& message = chunk.message();
  TRY(sync_directory(receptions_.at(chunk.group()).directory));
  TRY(verify_reception(chunk.group(), message.snapshot().index()));
  EngineRunner::Lock lock = runner_->lock_engine();
  GroupSignals* signals = runner_->find_signals(chunk.group());
  if (signals == nullptr || message.group() != chunk.group() ||
      message.type() != pb::RaftMessage::SNAPSHOT) {
    return make_error(ErrorCode::kNotFound, "no replica of group {} awaits this snapshot",
                      chunk.group());
  }
  if (runner_->get_engine().handle_snapshot(chunk.sender(), message)) {
    signals->install_directory = receptions_.extract(chunk.group()).mapped().directory;
  }
  runner_->dispatch(lock);
  return {};
}

void SnapshotTransfer::discard_reception(GroupId group) {
  if (auto reception = receptions_.extract(group)) remove_directory(reception.mapped().directory);
}

void SnapshotTransfer::expire_receptions() {
  receiver_.post([this] {
    for (const auto& [group, reception] : std::map(receptions_)) {
      if (Clock::now() > reception.last_chunk_time + kChunkTimeout) discard_reception(group);
    }
  });
}

}  // namespace exnode::raft
