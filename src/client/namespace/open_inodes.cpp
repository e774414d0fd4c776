#include "client/namespace/open_inodes.h"

#include <spdlog/spdlog.h>

#include "client/operations/namespace.h"

namespace exnode::client {
namespace {

constexpr Duration kCloseCheckInterval = 200ms;
constexpr Duration kReportTimeout = 1s;

}  // namespace

OpenInodes::OpenInodes(MetaClient& meta, NamespaceClient& names, FileIo& file_io)
    : meta_(meta),
      names_(names),
      file_io_(file_io),
      thread_([this](std::stop_token stop_token) { run(stop_token); }) {
  meta_.set_signal_handler([this](ShardId shard, op::Signal signal) {
    if (signal != op::Signal::kUnlinkedInodes) return;
    const std::lock_guard lock(mutex_);
    signalled_shards_.insert(shard);
    signalled_.notify_one();
  });
}

OpenInodes::~OpenInodes() { meta_.set_signal_handler({}); }

Result<pb::Inode> OpenInodes::acquire(InodeId inode, std::stop_token stop_token) {
  // The count precedes the read of the record, and report() drops the cached record before it reads
  // the count. So either the report lists the inode, or this call sees that it was unlinked.
  std::unique_lock lock(mutex_);
  ++open_inodes_[inode].reference_count;
  lock.unlock();
  auto record = names_.get_inode(inode, std::move(stop_token));
  if (record) {
    lock.lock();
    bool& is_verified = open_inodes_[inode].is_verified;
    is_verified = is_verified || record->link_count() > 0;
    if (is_verified) return record;
    lock.unlock();
    record = make_posix_error(ESTALE);
  }
  release(inode);
  return record;
}

void OpenInodes::release(InodeId inode) {
  const std::lock_guard lock(mutex_);
  const auto entry = open_inodes_.find(inode);
  CHECK(entry != open_inodes_.end());
  if (--entry->second.reference_count == 0) open_inodes_.erase(entry);
}

void OpenInodes::run(std::stop_token stop_token) {
  while (!stop_token.stop_requested()) {
    {
      std::unique_lock lock(mutex_);
      signalled_.wait_for(lock, stop_token, kCloseCheckInterval,
                          [&] { return !signalled_shards_.empty(); });
      for (const ShardId shard : signalled_shards_) shards_[shard].needs_report = true;
      signalled_shards_.clear();
    }
    for (auto& [shard, state] : shards_) {
      if (!remove_closed_inodes(state) && !state.needs_report) continue;
      const Status status = report(shard, stop_token);
      state.needs_report = !status;
      if (!status)
        spdlog::debug("cannot report open inodes to shard {}: {}", shard, status.error());
    }
  }
}

Status OpenInodes::report(ShardId shard, std::stop_token stop_token) {
  ShardState& state = shards_.at(shard);
  CallOptions options{.timeout = kReportTimeout, .stop_token = std::move(stop_token)};
  options.required_session = TRY(meta_.get_session(shard, options));
  if (state.session != options.required_session) state = {.session = options.required_session};
  while (true) {
    pb::ReportUnlinkedRequest request;
    request.set_cursor(state.cursor);
    request.mutable_open_inodes()->Add(state.held_inodes.begin(), state.held_inodes.end());
    const auto reply = TRY(meta_.call(op::kReportUnlinked, shard, request, options));
    for (const InodeId inode : reply.inodes()) {
      names_.get_cache().erase({inode});
      state.held_inodes.insert(inode);
    }
    remove_closed_inodes(state);
    state.cursor = reply.cursor();
    if (reply.inodes().empty()) return {};
  }
}

bool OpenInodes::remove_closed_inodes(ShardState& state) {
  const size_t previous_count = state.held_inodes.size();
  absl::erase_if(state.held_inodes, [&](InodeId inode) {
    std::unique_lock lock(mutex_);
    if (open_inodes_.contains(inode)) return false;
    lock.unlock();
    return !file_io_.has_dirty_bytes(inode);
  });
  return state.held_inodes.size() != previous_count;
}

}  // namespace exnode::client
