#include "depot/expected_fragments.h"

#include "protocol/operations/layout.h"

namespace exnode::depot {
namespace {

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
  auto handle_reply = [id, callback = std::move(callback)](
                          const Result<pb::GetExpectedFragmentReply>& reply) mutable {
    if (!reply) {
      const bool is_released = reply.error().code == ErrorCode::kNotFound;
      return callback(make_error(is_released ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                                 "cannot verify allocation {:#x}: {}", id, reply.error()));
    }
    callback(ExpectedFragment{reply->length(), reply->checksum()});
  };
  meta_->call_async(op::kGetExpectedFragment, get_shard(id), request,
                    {.priority = priority, .timeout = kFetchTimeout}, std::move(handle_reply));
}

}  // namespace exnode::depot
