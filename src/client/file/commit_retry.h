#pragma once

#include <functional>
#include <optional>

#include "client/meta/meta_client.h"
#include "proto/inode.pb.h"
#include "proto/namespace.pb.h"

namespace exnode::client {

/// Prepares the repetition of a file's commit that another client's change has outdated. After
/// several refusals it declares an intent, for which other clients' changes of the file wait, so
/// that a faster client cannot starve this one. Serves one commit at a time.
class CommitRetry {
 public:
  using Callback = std::move_only_function<void(Result<pb::Inode>)>;

  CommitRetry(MetaClient& meta, InodeId inode, CallOptions options)
      : meta_(meta), inode_(inode), options_(std::move(options)) {}

  /// Follows a refusal with kOutdatedState. `callback` receives the current record on an I/O
  /// thread, and must keep this object alive.
  void prepare_attempt(bool is_append, Callback callback);
  /// Follows any other outcome.
  void finish_commit();

 private:
  void fetch_record(Callback callback);
  void cancel_intent();

  MetaClient& meta_;
  const InodeId inode_;
  const CallOptions options_;
  uint32_t refusal_count_ = 0;
  std::optional<pb::Intent> intent_;
  Duration intent_timeout_{};
  TimePoint intent_expiry_;
};

}  // namespace exnode::client
