#pragma once

#include <functional>
#include <span>
#include <vector>

#include "common/file.h"
#include "common/ids.h"
#include "depot/allocation_file.h"

namespace exnode::depot {

/// The durable state of one allocation. Length and damage only increase, so of several records for
/// one ID the maximum is current, whatever their order.
struct IndexRecord {
  AllocationId id = 0;
  uint64_t length : 62 = 0;
  uint64_t is_bound : 1 = 0;  ///< See AllocationEnd. Never set in format version 1.
  uint64_t is_damaged : 1 = 0;
  uint32_t tail_checksum = 0;
  uint32_t record_checksum = 0;  ///< Covers the preceding fields; set by IndexLog.

  AllocationEnd get_end() const { return {length, tail_checksum, is_bound != 0}; }
  void merge(const IndexRecord& other);
};
static_assert(sizeof(IndexRecord) == 24);

/// An append-only file of IndexRecords. Each has its own checksum, so a torn or corrupt one affects
/// no other. Not thread-safe.
class IndexLog {
 public:
  explicit IndexLog(std::filesystem::path path) : path_(std::move(path)) {}

  /// Creates the file if it is absent. Returns one record for each ID, in ascending order.
  Result<std::vector<IndexRecord>> load();
  /// Appends durably. The bytes that `records` describe must already be durable in their files.
  Status append(std::span<IndexRecord> records);
  /// Rewrites the file if most of its records are obsolete.
  Status compact(size_t live_count, const std::function<bool(AllocationId)>& is_live);

 private:
  std::filesystem::path path_;
  size_t record_count_ = 0;
};

}  // namespace exnode::depot
