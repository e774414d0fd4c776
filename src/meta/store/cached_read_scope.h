#pragma once

namespace exnode::meta {

/// Thrown by a read that would have to wait for a table file.
struct UncachedRead {};

/// While one exists, this thread's gets and scans of a RocksStore use only memory, and otherwise
/// throw UncachedRead. Batch readers must not be used meanwhile.
class CachedReadScope {
 public:
  CachedReadScope() { ++depth_; }
  ~CachedReadScope() { --depth_; }
  CachedReadScope(const CachedReadScope&) = delete;
  CachedReadScope& operator=(const CachedReadScope&) = delete;

  static bool is_active() { return depth_ > 0; }

 private:
  static inline thread_local int depth_ = 0;
};

}  // namespace exnode::meta
