#include "client/namespace/namespace_client.h"

#include <sys/stat.h>

#include <future>

#include "common/random.h"
#include "exnode/posix_acl.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/quota.h"
#include "protocol/session_error.h"

namespace exnode::client {
namespace {

constexpr int kMaxLookupAttempts = 16;
constexpr Duration kAncestorTimeout = 1s;

Status check_name(std::string_view name) {
  if (name.size() > NamespaceClient::kMaxNameLength) return make_posix_error(ENAMETOOLONG);
  return {};
}

bool is_stale(const Error& error) {
  return error.code == ErrorCode::kPosix && error.posix_errno == ESTALE;
}

bool has_current_ctime(const pb::Inode& record, int64_t now_ns) {
  const std::chrono::nanoseconds age(now_ns - record.ctime_ns());
  return std::chrono::abs(age) < kChangeTimeGranularity;
}

/// Returns the record if `change` needs no commit, or else null.
template <typename Request>
MetadataCache::InodeRecord find_unchanged_record(MetadataCache& cache, const Request& change) {
  const auto cached = cache.find_inode(change.inode());
  if (!cached || cached->has_intent || cached->record->flags() != 0 ||
      Clock::now() - cached->own_change_time >= kChangeTimeGranularity)
    return nullptr;
  return is_redundant(change, *cached->record, get_wall_time_ns()) ? cached->record : nullptr;
}

/// Returns the file whose link count `request` changes in the observed `state`, or 0.
template <typename Request>
InodeId find_link_count_inode(const Request& request, const pb::ObservedState& state) {
  if constexpr (std::is_same_v<Request, pb::LinkRequest>) return request.inode();
  if constexpr (std::is_same_v<Request, pb::RenameRequest>) {
    if (request.flags() != 0 || state.entries(0).inode() == state.entries(1).inode()) return 0;
  }
  if (state.entries().empty()) return 0;
  const InodeId removed_inode = state.entries().rbegin()->inode();
  // The state has no versions of directories.
  return std::ranges::count(state.inodes(), removed_inode, &pb::InodeVersion::inode) > 0
             ? removed_inode
             : 0;
}

template <typename Request>
auto bind_authorizer(const Authorizer<Request>& authorizer, Request& request) {
  return [&] { return authorizer ? authorizer(request) : Status(); };
}

}  // namespace

bool is_redundant(const pb::SetAttributesRequest& change, const pb::Inode& record, int64_t now_ns) {
  // A lease does not cover the access time.
  return has_current_ctime(record, now_ns) && !change.has_atime_ns() && !change.has_flags() &&
         !change.has_trash_period_ms() && (!change.has_uid() || change.uid() == record.uid()) &&
         (!change.has_gid() || change.gid() == record.gid()) &&
         (!change.has_mode() || change.mode() == (record.mode() & ALLPERMS)) &&
         (!change.has_mtime_ns() || change.mtime_ns() == record.mtime_ns());
}

bool is_redundant(const pb::SetXattrRequest& change, const pb::Inode& record, int64_t now_ns) {
  if (change.name() != kAccessAclName || change.clears_setgid() || record.has_xattrs() ||
      !S_ISREG(record.mode()) || !has_current_ctime(record, now_ns)) {
    return false;
  }
  const Result<PosixAcl> acl = PosixAcl::parse(change.value());
  return acl && (acl->is_empty() || (acl->is_equivalent_to_mode() &&
                                     acl->get_permissions() == (record.mode() & ACCESSPERMS)));
}

NamespaceClient::NamespaceClient(MetaClient& meta)
    : meta_(meta),
      cache_([&meta](const Lease& lease) { return meta.get_remaining(lease); }),
      placement_(std::make_shared<DirectoryPlacement>(generate_random_id() >> 1)) {}

Result<pb::Inode> NamespaceClient::get_inode(InodeId inode, std::stop_token stop_token) {
  if (const auto cached = cache_.find_inode(inode); cached && !cached->has_intent)
    return *cached->record;
  return fetch_inode(inode, std::move(stop_token));
}

void NamespaceClient::update_inode(const pb::Inode& inode, const LeaseReceipt& receipt) {
  cache_.store_inode(inode, receipt);
}

void NamespaceClient::update_changed_inode(const pb::Inode& inode, const LeaseReceipt& receipt) {
  cache_.store_inode(inode, receipt, /*is_own_change=*/true);
}

Result<pb::Inode> NamespaceClient::fetch_inode(InodeId inode, std::stop_token stop_token) {
  return fetch_record(inode, {.stop_token = std::move(stop_token)});
}

Result<pb::Inode> NamespaceClient::lease_inode(InodeId inode, std::stop_token stop_token) {
  for (int attempt = 1;; ++attempt) {
    if (const auto cached = cache_.find_inode(inode);
        cached && (!cached->has_intent || attempt > 1))
      return *cached->record;
    Receipt receipt;
    auto record = fetch_record(
        inode, {.stop_token = stop_token, .receipt = &receipt, .requires_leases = true});
    if (!record || attempt == kMaxLeaseAttempts) return record;
    // The shard will revoke this grant, and no further request would make it valid sooner.
    if (meta_.awaits_renewal(get_shard(inode)) && receipt->accept({inode})) return record;
  }
}

Result<pb::Inode> NamespaceClient::fetch_record(InodeId inode, CallOptions options) {
  pb::GetInodesRequest request;
  request.add_inodes(inode);
  request.set_waits_for_intents(true);
  Receipt receipt;
  if (options.receipt == nullptr) options.receipt = &receipt;
  auto reply = TRY(meta_.call(op::kGetInodes, get_shard(inode), request, options));
  if (reply.inodes().empty()) return make_posix_error(ESTALE);
  cache_.store_inode(reply.inodes(0), **options.receipt);
  return std::move(*reply.mutable_inodes(0));
}

bool NamespaceClient::has_grant(InodeId inode, Duration duration) {
  const std::optional<Lease> lease = cache_.find_inode_lease(inode);
  return lease && !meta_.has_ended(*lease) && Clock::now() + duration < lease->expiry;
}

void NamespaceClient::lease_inodes(
    std::span<const InodeId> inodes, Duration timeout, std::stop_token stop_token,
    std::move_only_function<void(const Result<pb::GetInodesReply>&)> done) {
  pb::GetInodesRequest request;
  request.mutable_inodes()->Add(inodes.begin(), inodes.end());
  auto receipt = std::make_unique<Receipt>();
  const CallOptions options{.timeout = timeout,
                            .stop_token = std::move(stop_token),
                            .receipt = receipt.get(),
                            .requires_leases = true};
  meta_.call_async(op::kGetInodes, get_shard(inodes.front()), request, options,
                   [this, receipt = std::move(receipt),
                    done = std::move(done)](Result<pb::GetInodesReply> reply) mutable {
                     if (!reply) return done(reply);
                     for (const auto& record : reply->inodes()) update_inode(record, **receipt);
                     done(reply);
                   });
}

void NamespaceClient::fetch_entry(const LeaseKey& entry,
                                  std::move_only_function<void(const Result<InodeId>&)> done) {
  pb::LookupRequest request;
  request.set_directory(entry.inode);
  request.set_name(entry.name);
  meta_.call_async(op::kLookup, get_shard(entry.inode), request, {.timeout = kCacheLeaseDuration},
                   [done = std::move(done)](const Result<pb::LookupReply>& reply) mutable {
                     if (!reply) return done(std::unexpected(reply.error()));
                     done(reply->entry().inode());
                   });
}

Result<std::optional<pb::Inode>> NamespaceClient::look_up(const LeaseKey& entry,
                                                          std::stop_token stop_token) {
  TRY(check_name(entry.name));
  TRY(pending_entries_.wait_for_abandoned_command(entry, stop_token));
  if (pending_entries_.has_overdue_command(entry)) cache_.erase(entry);
  if (const auto cached = cache_.find_entry(entry)) {
    if (cached->inode == 0) return std::nullopt;
    auto record = get_inode(cached->inode, stop_token);
    if (record || !is_stale(record.error())) return TRY(std::move(record));
  }
  const auto name_state = cache_.get_listings().check_name(entry);
  if (name_state == ListingCache::NameState::kAbsent) return std::nullopt;
  pb::LookupRequest request;
  request.set_requests_listing(name_state == ListingCache::NameState::kNeedsListing);
  request.set_directory(entry.inode);
  request.set_name(entry.name);
  // An inode on another shard can be replaced and deleted between the two calls.
  for (int attempt = 0; attempt < kMaxLookupAttempts; ++attempt) {
    Receipt receipt;
    auto result = meta_.call(op::kLookup, get_shard(entry.inode), request,
                             {.stop_token = stop_token, .receipt = &receipt});
    if (!result && is_stale(result.error())) return std::nullopt;  // The directory is deleted.
    auto reply = TRY(std::move(result));
    cache_.store_entry(entry, reply.entry().inode(), *receipt);
    if (request.requests_listing())
      cache_.get_listings().store_listing(entry.inode, reply, *receipt);
    if (!reply.has_entry()) return std::nullopt;
    if (reply.entry().has_record() && !receipt->may_have_intent(reply.entry().inode())) {
      cache_.store_inode(reply.entry().record(), *receipt);
      return std::move(*reply.mutable_entry()->mutable_record());
    }
    auto record = get_inode(reply.entry().inode(), stop_token);
    if (record || !is_stale(record.error())) return TRY(std::move(record));
  }
  return make_posix_error(ESTALE);
}

Result<pb::ReadDirectoryReply> NamespaceClient::read_directory(
    const pb::ReadDirectoryRequest& request, std::stop_token stop_token) {
  Receipt receipt;  // Also without records, it makes the reply wait for the revocations of renames.
  auto page = TRY(meta_.call(op::kReadDirectory, get_shard(request.directory()), request,
                             {.stop_token = stop_token, .receipt = &receipt}));
  if (!request.include_records()) return page;
  for (const auto& entry : page.entries()) {
    cache_.store_entry({request.directory(), entry.name()}, entry.inode(), *receipt);
    if (entry.has_record()) cache_.store_inode(entry.record(), *receipt);
  }
  fetch_remote_records(page, std::move(stop_token));
  return page;
}

void NamespaceClient::fetch_remote_records(const pb::ReadDirectoryReply& page,
                                           std::stop_token stop_token) {
  absl::flat_hash_map<ShardId, pb::GetInodesRequest> requests;
  for (const auto& entry : page.entries()) {
    if (entry.has_record() || cache_.find_inode(entry.inode())) continue;
    requests[get_shard(entry.inode())].add_inodes(entry.inode());
  }
  std::vector<std::future<void>> completions;
  for (const auto& [shard, request] : requests) {
    auto receipt = std::make_unique<Receipt>();
    // This is a prefetch, so an unavailable shard delays the listing only briefly.
    const CallOptions options{.timeout = 1s, .stop_token = stop_token, .receipt = receipt.get()};
    std::promise<void> completion;
    completions.push_back(completion.get_future());
    meta_.call_async(op::kGetInodes, shard, request, options,
                     [this, receipt = std::move(receipt), completion = std::move(completion)](
                         Result<pb::GetInodesReply> reply) mutable {
                       if (reply) {
                         for (const auto& record : reply->inodes()) update_inode(record, **receipt);
                       }
                       completion.set_value();
                     });
  }
  for (const auto& completion : completions) completion.wait();
}

Result<MetadataCache::Xattrs> NamespaceClient::get_xattrs(InodeId inode,
                                                          std::stop_token stop_token) {
  static const MetadataCache::Xattrs no_xattrs = std::make_shared<pb::GetXattrsReply>();
  if (!TRY(get_inode(inode, stop_token)).has_xattrs()) return no_xattrs;
  if (auto cached = cache_.find_xattrs(inode)) return cached;
  pb::GetXattrsRequest request;
  request.set_inode(inode);
  auto reply =
      TRY(meta_.call(op::kGetXattrs, get_shard(inode), request, {.stop_token = stop_token}));
  auto xattrs = std::make_shared<const pb::GetXattrsReply>(std::move(reply));
  cache_.store_xattrs(inode, xattrs);
  return xattrs;
}

template <typename Request>
Result<pb::MutationReply> NamespaceClient::mutate(
    const op::Operation<Request, pb::MutationReply>& operation, InodeId subject,
    const Request& request, CallOptions options, Receipt& receipt) {
  options.receipt = &receipt;
  auto reply =
      TRY(convert_session_error(meta_.call(operation, get_shard(subject), request, options)));
  if (reply.has_inode()) update_changed_inode(reply.inode(), *receipt);
  for (const auto& record : reply.changed_inodes()) cache_.store_inode(record, *receipt);
  return reply;
}

template <typename Request>
Result<pb::MutationReply> NamespaceClient::mutate_entries(
    const op::Operation<Request, pb::MutationReply>& operation,
    const std::vector<LeaseKey>& entries, Request& request, const Authorizer<Request>& authorizer,
    const std::stop_token& stop_token, Receipt& receipt, const DependencyReader<Request>& reader) {
  const auto observe = [&](bool bypasses_cache) -> Result<CommandScope> {
    CommandScope scope{.keys = entries};
    for (const LeaseKey& entry : entries) {
      TRY(pending_entries_.wait_for_abandoned_command(entry, stop_token));
      if (operation.properties.is_destructive)
        TRY(observe_entry(scope, entry, bypasses_cache, stop_token));
    }
    // Below version 4, a leader may leave the intent of a deciding hop to its timeout.
    if (const InodeId inode = find_link_count_inode(request, scope.state);
        inode != 0 && meta_.get_cluster()->get_map().format_version() >= 4) {
      scope.state.set_link_count_inode(inode);
      scope.keys.push_back({inode});
    }
    return scope;
  };
  pb::MutationReply reply;
  const auto send = [&](const pb::ObservedState& state, CallOptions options) -> Status {
    *request.mutable_preconditions()->mutable_observed_state() = state;
    const auto command = pending_entries_.start_command(entries);
    auto result = mutate(operation, entries.front().inode, request, std::move(options), receipt);
    pending_entries_.finish_command(command, result || result.error().code == ErrorCode::kPosix ||
                                                 is_outdated_command(result.error()));
    reply = TRY(std::move(result));
    return {};
  };
  std::function<Status(const pb::ObservedState&)> read_dependencies;
  if (reader) read_dependencies = std::bind_front(std::cref(reader), std::ref(request));
  TRY(convert_session_error(
      run_command(meta_, {bind_authorizer(authorizer, request), observe, send, read_dependencies},
                  stop_token)));
  return reply;
}

Status NamespaceClient::observe_entry(CommandScope& scope, const LeaseKey& entry,
                                      bool bypasses_cache, const std::stop_token& stop_token) {
  pb::DirectoryEntry found;
  if (const auto cached = cache_.find_entry(entry); cached && !bypasses_cache) {
    found.set_inode(cached->inode);
  } else if (bypasses_cache ||
             cache_.get_listings().check_name(entry) != ListingCache::NameState::kAbsent) {
    pb::LookupRequest request;
    request.set_directory(entry.inode);
    request.set_name(entry.name);
    auto reply =
        meta_.call(op::kLookup, get_shard(entry.inode), request, {.stop_token = stop_token});
    // The command itself reports a deleted directory.
    if (reply || !is_stale(reply.error())) found = TRY(std::move(reply)).entry();
  }
  pb::EntryPrecondition& observed = *scope.state.add_entries();
  observed.set_directory(entry.inode);
  observed.set_name(entry.name);
  observed.set_inode(found.inode());
  if (found.inode() == 0) return {};
  if (!found.has_record()) {
    auto record = bypasses_cache ? fetch_inode(found.inode(), stop_token)
                                 : get_inode(found.inode(), stop_token);
    if (!record && is_stale(record.error())) return {};
    *found.mutable_record() = TRY(std::move(record));
  }
  // A directory is removed or replaced only while it is empty.
  if (!S_ISDIR(found.record().mode())) scope.add_observed_inode(found.record());
  return {};
}

template <typename Request>
Result<pb::Inode> NamespaceClient::mutate_inode(
    const op::Operation<Request, pb::MutationReply>& operation, Request& request,
    const Authorizer<Request>& authorizer, const std::stop_token& stop_token) {
  const InodeId inode = request.inode();
  pb::Inode record;
  const auto observe = [&](bool bypasses_cache) -> Result<CommandScope> {
    if (bypasses_cache) return make_inode_scope(TRY(fetch_inode(inode, stop_token)));
    if (const auto unchanged_record = find_unchanged_record(cache_, request)) {
      record = *unchanged_record;
      return CommandScope();
    }
    return make_inode_scope(TRY(get_inode(inode, stop_token)));
  };
  const auto send = [&](const pb::ObservedState& state, CallOptions options) -> Status {
    *request.mutable_preconditions()->mutable_observed_state() = state;
    Receipt receipt;
    auto reply = TRY(mutate(operation, inode, request, std::move(options), receipt));
    record = std::move(*reply.mutable_inode());
    return {};
  };
  TRY(convert_session_error(
      run_command(meta_, {bind_authorizer(authorizer, request), observe, send}, stop_token)));
  return record;
}

void NamespaceClient::refresh_inode_counts() {
  if (!placement_->claim_inode_count_refresh(Clock::now())) return;
  for (ShardId shard = 0; shard < meta_.get_cluster()->get_shard_count(); ++shard) {
    meta_.call_async(op::kCountInodes, shard, {},
                     {.timeout = DirectoryPlacement::kInodeCountMaxAge},
                     [placement = placement_, shard](const Result<pb::PolicyUsage>& reply) {
                       if (reply) placement->set_inode_count(shard, reply->inodes());
                     });
  }
}

Result<ShardId> NamespaceClient::choose_directory_shard(InodeId parent,
                                                        std::stop_token stop_token) {
  const pb::Inode parent_record = TRY(get_inode(parent, stop_token));
  uint32_t depth = 1;
  InodeId ancestor = parent;
  while (ancestor != kRootInode && ++depth <= DirectoryPlacement::kSpreadDepth) {
    const auto cached = cache_.find_inode(ancestor);
    if (!cached && !meta_.has_leader(get_shard(ancestor))) break;
    const auto record =
        cached ? Result<pb::Inode>(*cached->record)
               : fetch_record(ancestor, {.timeout = kAncestorTimeout, .stop_token = stop_token});
    ancestor = record ? record->parent() : kRootInode;
  }
  refresh_inode_counts();
  const ShardId shard =
      placement_->choose_shard(parent_record, depth, meta_.get_cluster()->get_shard_count());
  return meta_.has_leader(shard) ? shard : get_shard(parent);
}

Result<pb::Inode> NamespaceClient::create(pb::CreateRequest request,
                                          const std::stop_token& stop_token,
                                          const Authorizer<pb::CreateRequest>& authorizer) {
  TRY(check_name(request.name()));
  ShardId shard = get_shard(request.directory());
  if (S_ISDIR(request.mode())) {
    auto chosen_shard = choose_directory_shard(request.directory(), stop_token);
    if (!chosen_shard && is_stale(chosen_shard.error())) return make_posix_error(ENOENT);
    shard = TRY(std::move(chosen_shard));
  }
  request.set_target_shard(shard);
  const LeaseKey entry{request.directory(), request.name()};
  Receipt receipt;
  const TimePoint start_time = Clock::now();
  bool is_repetition = false;
  const Authorizer<pb::CreateRequest> prepare_attempt = [&](pb::CreateRequest& command) {
    // The chosen shard may not have answered; see op::kAbandonMkdir.
    if (std::exchange(is_repetition, true)) command.set_target_shard(get_shard(entry.inode));
    return bind_authorizer(authorizer, command)();
  };
  auto reply = mutate_entries(op::kCreate, {entry}, request, prepare_attempt, stop_token, receipt);
  if (!reply) {
    // After EEXIST, the revocation of a cached absence may still be on its way.
    cache_.erase(entry);
    return std::unexpected(std::move(reply.error()));
  }
  cache_.store_entry(entry, reply->inode().id(), *receipt);
  placement_->record_creation(request.target_shard());
  if (const TimePoint now = Clock::now(); !S_ISDIR(request.mode()))
    placement_->record_latency(shard, now - start_time, now);
  cache_.get_listings().record_addition(entry.inode);
  if (S_ISDIR(request.mode())) cache_.get_listings().record_addition(reply->inode().id());
  return std::move(*reply->mutable_inode());
}

Result<pb::Inode> NamespaceClient::link(pb::LinkRequest request, const std::stop_token& stop_token,
                                        const Authorizer<pb::LinkRequest>& authorizer) {
  TRY(check_name(request.name()));
  Receipt receipt;
  auto reply = TRY(mutate_entries(op::kLink, {{request.directory(), request.name()}}, request,
                                  authorizer, stop_token, receipt));
  cache_.store_entry({request.directory(), request.name()}, request.inode(), *receipt);
  cache_.get_listings().record_addition(request.directory());
  return std::move(*reply.mutable_inode());
}

Result<pb::MutationReply> NamespaceClient::remove(
    pb::RemoveRequest request, const std::stop_token& stop_token,
    const Authorizer<pb::RemoveRequest>& authorizer,
    const DependencyReader<pb::RemoveRequest>& reader) {
  Receipt receipt;
  auto reply = TRY(mutate_entries(op::kRemove, {{request.directory(), request.name()}}, request,
                                  authorizer, stop_token, receipt, reader));
  cache_.store_entry({request.directory(), request.name()}, 0, *receipt);
  return reply;
}

Result<pb::MutationReply> NamespaceClient::rename(
    pb::RenameRequest request, const std::stop_token& stop_token,
    const Authorizer<pb::RenameRequest>& authorizer,
    const DependencyReader<pb::RenameRequest>& reader) {
  TRY(check_name(request.target_name()));
  Receipt receipt;
  auto reply = TRY(mutate_entries(op::kRename,
                                  {{request.source_directory(), request.source_name()},
                                   {request.target_directory(), request.target_name()}},
                                  request, authorizer, stop_token, receipt, reader));
  if (reply.has_inode()) {
    cache_.store_entry({request.target_directory(), request.target_name()}, reply.inode().id(),
                       *receipt);
  }
  cache_.get_listings().record_addition(request.target_directory());
  return reply;
}

Result<pb::Inode> NamespaceClient::set_attributes(
    pb::SetAttributesRequest request, const std::stop_token& stop_token,
    const Authorizer<pb::SetAttributesRequest>& authorizer) {
  return mutate_inode(op::kSetAttributes, request, authorizer, stop_token);
}

Status NamespaceClient::set_xattr(pb::SetXattrRequest request, const std::stop_token& stop_token,
                                  const Authorizer<pb::SetXattrRequest>& authorizer) {
  TRY(mutate_inode(op::kSetXattr, request, authorizer, stop_token));
  return {};
}

Status NamespaceClient::update_access_times(const pb::UpdateAccessTimesRequest& request,
                                            std::stop_token stop_token) {
  Receipt receipt;
  TRY(mutate(op::kUpdateAccessTimes, request.inodes(0), request,
             {.stop_token = std::move(stop_token)}, receipt));
  return {};
}

}  // namespace exnode::client
