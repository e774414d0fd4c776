#pragma once

#include <shared_mutex>

#include "client/meta/meta_client.h"

namespace exnode::client {

/// Waits until a change would survive the restore of one metadata node while another is down: until
/// every replica of the shard has it, or a depot has stored the shard's position. Thread-safe.
class ChangeConfirmer {
 public:
  explicit ChangeConfirmer(MetaClient& meta) : meta_(meta) {}

  void set_witness_handler(const MetaClient::WitnessHandler& handler);

  /// Returns whether the caller of `operation` is an application or an administrator that changes
  /// something lasting.
  static bool needs_confirmation(const op::Descriptor& operation, const CallOptions& options);
  /// `reply` is the one that `shard` has just given to `operation`. Confirms nothing without a
  /// witness handler. Uses only the timeout and the stop token of `options`.
  Status confirm_change(const op::Descriptor& operation, ShardId shard, const std::string& reply,
                        const CallOptions& options);

 private:
  /// Without `index`, confirms all that the shard has applied.
  Status confirm_index(ShardId shard, std::optional<uint64_t> index, TimePoint deadline,
                       const std::stop_token& stop_token);
  bool has_witness_handler();
  bool store_position(ShardId shard, int attempt_index);

  MetaClient& meta_;
  std::shared_mutex mutex_;
  MetaClient::WitnessHandler witness_handler_;
};

}  // namespace exnode::client
