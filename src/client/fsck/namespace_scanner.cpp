#include "client/fsck/namespace_scanner.h"

#include <algorithm>
#include <map>
#include <thread>

#include "protocol/operations/namespace.h"

namespace exnode::client {

Status NamespaceScanner::scan_inodes(absl::FunctionRef<Status(const pb::Inode&)> visitor) {
  for (ShardId shard = 0; shard < get_shard_count(); ++shard) {
    pb::ScanInodesRequest request;
    while (true) {
      const auto page = TRY(meta_.call(op::kScanInodes, shard, request, options_));
      if (page.inodes().empty()) break;
      for (const pb::Inode& inode : page.inodes()) TRY(visitor(inode));
      request.set_start(page.inodes().rbegin()->id() + 1);
    }
  }
  return {};
}

Status NamespaceScanner::scan_entries(
    absl::FunctionRef<void(InodeId, const pb::DirectoryEntry&)> visitor) {
  for (ShardId shard = 0; shard < get_shard_count(); ++shard) {
    pb::ScanEntriesRequest request;
    while (true) {
      const auto page = TRY(meta_.call(op::kScanEntries, shard, request, options_));
      if (page.entries().empty()) break;
      for (const auto& scanned : page.entries()) visitor(scanned.directory(), scanned.entry());
      request.set_directory(page.entries().rbegin()->directory());
      request.set_cookie(page.entries().rbegin()->entry().cookie());
    }
  }
  return {};
}

Result<InodeMap> NamespaceScanner::get_inodes(std::span<const InodeId> ids) {
  std::map<ShardId, std::vector<pb::GetInodesRequest>> requests;
  for (const InodeId id : ids) {
    if (get_shard(id) >= get_shard_count()) continue;
    auto& batches = requests[get_shard(id)];
    if (batches.empty() || batches.back().inodes_size() == op::kMaxInodeBatch) {
      batches.emplace_back();
    }
    batches.back().add_inodes(id);
  }
  InodeMap inodes;
  for (const auto& [shard, batches] : requests) {
    for (const auto& request : batches) {
      auto reply = TRY(meta_.call(op::kGetInodes, shard, request, options_));
      for (pb::Inode& inode : *reply.mutable_inodes()) {
        const InodeId id = inode.id();
        inodes.emplace(id, std::move(inode));
      }
    }
  }
  return inodes;
}

Result<std::vector<InodeId>> NamespaceScanner::get_ancestors(InodeId directory) {
  if (get_shard(directory) >= get_shard_count()) return {};
  pb::GetAncestorsRequest request;
  request.set_directory(directory);
  const auto reply = meta_.call(op::kGetAncestors, get_shard(directory), request, options_);
  if (reply) return std::vector<InodeId>(reply->ancestors().begin(), reply->ancestors().end());
  if (reply.error().code == ErrorCode::kPosix) return {};
  return std::unexpected(reply.error());
}

Status NamespaceScanner::wait_for_transactions() {
  const TimePoint deadline = Clock::now() + options_.timeout.value_or(kDefaultCallTimeout);
  for (ShardId shard = 0; shard < get_shard_count(); ++shard) {
    auto pending = TRY(meta_.call(op::kListTransactions, shard, {}, options_));
    if (pending.transactions().empty()) continue;
    const uint64_t newest_id = std::ranges::max(pending.transactions());
    while (!pending.transactions().empty()) {
      const uint64_t oldest_id = std::ranges::min(pending.transactions());
      if (oldest_id > newest_id) break;
      if (Clock::now() > deadline) {
        return make_error(ErrorCode::kTimeout, "transaction {:#x} of shard {} does not finish",
                          oldest_id, shard);
      }
      std::this_thread::sleep_for(2ms);
      pending = TRY(meta_.call(op::kListTransactions, shard, {}, options_));
    }
  }
  return {};
}

}  // namespace exnode::client
