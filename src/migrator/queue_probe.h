#pragma once

#include <memory>

#include "common/ids.h"
#include "rpc/channel.h"

namespace exnode::migrator {

/// Measures the delay that jobs' packets meet while this migrator copies, by small requests without
/// the background mark. If they wait in a queue, the network has no priorities, and the host's link
/// is paced (docs/internals/link-pacing.md). Thread-safe.
class QueueProbe {
 public:
  /// `runtime` must have one thread, of normal priority.
  QueueProbe(rpc::Runtime& runtime, rpc::Credentials credentials, bool encrypt_remote_data);

  /// Reports that a copy has waited for `depot`, whose path is therefore worth probing.
  void add_candidate(DepotId depot, const std::string& address);

 private:
  struct State;

  const std::shared_ptr<State> state_;
};

}  // namespace exnode::migrator
