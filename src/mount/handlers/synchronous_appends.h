#pragma once

#include <mutex>

#include "mount/handlers/append_buffer.h"

namespace exnode::mount {

/// The appends of one handle that must be saved before they return. AppendBuffer cannot keep the
/// parts of such a call if it is a blocking one: when its last request fails, or the mount dies,
/// the kernel returns the earlier parts as written. So the first request stores the whole record,
/// from the caller's memory, and the others store nothing. Thread-safe.
class SynchronousAppends {
 public:
  /// Returns whether `write` continues the record that its call has stored, and then skips it.
  bool skip_stored_part(const Request& request, const Transfer& write);
  /// As AppendBuffer::append_part.
  Result<bool> append_record(const Request& request, const OpenFile& file, const Transfer& write,
                             std::string_view bytes, AppendBuffer::Store store);

 private:
  /// The last blocking call of several requests.
  struct Call {
    pid_t thread = 0;
    std::optional<uint64_t> write_count;  ///< Differs for the thread's next call.
    uint64_t next_offset = 0;
    uint64_t end_offset = 0;
    bool is_stored = false;  ///< Otherwise each request stores its own part.

    bool is_continued_by(const Request& request, const Transfer& write) const;
  };

  std::mutex mutex_;
  Call call_;
};

}  // namespace exnode::mount
