#include "client/file/commit_retry.h"

#include "client/file/write_back.h"
#include "client/meta/command_runner.h"
#include "protocol/lease_key_conversion.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::client {
namespace {

/// The first refusal only shows that the file has another writer.
constexpr uint32_t kRefusalCountForIntent = 2;
/// Appends do not outdate each other, but beside other changes a shard accepts only about 1,000
/// from one data version. A few attempts for each of thousands cost far less than a turn for each.
constexpr uint32_t kAppendRefusalCountForIntent = 5;

}  // namespace

void CommitRetry::prepare_attempt(bool is_append, Callback callback) {
  if (++refusal_count_ < (is_append ? kAppendRefusalCountForIntent : kRefusalCountForIntent) ||
      (intent_ && Clock::now() < intent_expiry_))
    return fetch_record(std::move(callback));
  intent_timeout_ = intent_ ? extend_intent_timeout(intent_timeout_) : kFirstIntentTimeout;
  pb::DeclareIntentRequest request;
  append_lease_key(make_commit_key(inode_), *request.mutable_entries());
  request.set_timeout_ms(intent_timeout_ / 1ms);
  meta_.call_async(op::kDeclareIntent, get_shard(inode_), request, options_,
                   [this, callback = std::move(callback)](Result<pb::Intent> intent) mutable {
                     if (!intent) return callback(std::unexpected(std::move(intent.error())));
                     cancel_intent();
                     intent_ = std::move(*intent);
                     intent_expiry_ = Clock::now() + intent_timeout_;
                     fetch_record(std::move(callback));
                   });
}

void CommitRetry::finish_commit() {
  refusal_count_ = 0;
  cancel_intent();
}

void CommitRetry::fetch_record(Callback callback) {
  meta_.call_async(op::kGetLayout, get_shard(inode_), make_record_request(inode_), options_,
                   [callback = std::move(callback)](Result<pb::GetLayoutReply> reply) mutable {
                     if (!reply) return callback(std::unexpected(std::move(reply.error())));
                     callback(std::move(*reply->mutable_inode()));
                   });
}

void CommitRetry::cancel_intent() {
  if (const auto intent = std::exchange(intent_, std::nullopt)) {
    meta_.call_async(op::kCancelIntent, get_shard(inode_), *intent, {.timeout = intent_timeout_},
                     [](const auto&) {});
  }
}

}  // namespace exnode::client
