#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

namespace exnode::rpc {

class Connection;

/// Defers this thread's writes until destruction, so that frames share system calls. Batches must
/// not nest, and the thread must not wait for a reply meanwhile.
class SendBatch {
 public:
  SendBatch() { current_ = this; }
  ~SendBatch();

 private:
  friend class Connection;

  static inline thread_local SendBatch* current_ = nullptr;
  absl::InlinedVector<std::shared_ptr<Connection>, 8> connections_;
};

}  // namespace exnode::rpc
