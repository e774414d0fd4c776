#include "depot/expected_fragments.h"

#include "client/operations/layout.h"

namespace exnode::depot {
namespace {

constexpr size_t kMaxCacheSize = 16384;
constexpr Duration kFetchTimeout = 10s;

}  // namespace

void ExpectedFragments::set_meta_client(client::MetaClient* meta, DepotId depot) {
  const std::lock_guard lock(client_mutex_);
  meta_ = meta;
  depot_ = depot;
}

void ExpectedFragments::stop_fetching() {
  const std::lock_guard lock(client_mutex_);
  is_stopped_ = true;
}

std::optional<ExpectedFragment> ExpectedFragments::find_fragment(AllocationId id,
                                                                 uint64_t min_length) {
  const std::lock_guard lock(cache_mutex_);
  const auto entry = cache_.find(id);
  if (entry == cache_.end() || entry->second.length < min_length) return std::nullopt;
  return entry->second;
}

void ExpectedFragments::add_fragment(AllocationId id, ExpectedFragment fragment) {
  const std::lock_guard lock(cache_mutex_);
  if (cache_.size() >= kMaxCacheSize) cache_.clear();
  cache_[id] = fragment;
}

void ExpectedFragments::fetch_fragment(AllocationId id, pb::Priority priority, Callback callback) {
  std::unique_lock lock(client_mutex_);
  if (is_stopped_) {
    lock.unlock();
    return callback(make_error(ErrorCode::kUnavailable, "the depot is stopping"));
  }
  if (meta_ == nullptr || meta_->get_cluster()->get_map().format_version() < 3) {
    lock.unlock();
    return callback(ExpectedFragment());
  }
  pb::GetExpectedFragmentRequest request;
  request.set_depot(depot_);
  request.set_allocation(id);
  auto handle_reply = [this, id, callback = std::move(callback)](
                          const Result<pb::GetExpectedFragmentReply>& reply) mutable {
    if (!reply) {
      const bool is_released = reply.error().code == ErrorCode::kNotFound;
      return callback(make_error(is_released ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                                 "cannot verify allocation {:#x}: {}", id, reply.error()));
    }
    const ExpectedFragment fragment{reply->length(), reply->checksum()};
    add_fragment(id, fragment);
    callback(fragment);
  };
  meta_->call_async(op::kGetExpectedFragment, get_shard(id), request,
                    {.priority = priority, .timeout = kFetchTimeout}, std::move(handle_reply));
}

}  // namespace exnode::depot
