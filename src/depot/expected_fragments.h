#pragma once

#include <mutex>

#include "client/meta/meta_client.h"
#include "depot/allocation_file.h"

namespace exnode::depot {

/// Fetches the committed length and checksum of allocations from their shards. Thread-safe.
class ExpectedFragments {
 public:
  using Callback = std::move_only_function<void(Result<ExpectedFragment>)>;

  /// `meta` must be destroyed after stop_fetching(), and before this object.
  void set_meta_client(client::MetaClient* meta, DepotId depot);
  /// Makes later fetches fail with kUnavailable.
  void stop_fetching();

  /// Yields length 0 without a client, and before metadata version 3. Fails with kNotFound if no
  /// segment names `id`, and with kUnavailable if its shard does not answer. Does not block.
  void fetch_fragment(AllocationId id, pb::Priority priority, Callback callback);

 private:
  std::mutex client_mutex_;
  client::MetaClient* meta_ = nullptr;
  DepotId depot_ = 0;
  bool is_stopped_ = false;
};

}  // namespace exnode::depot
