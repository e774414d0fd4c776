#pragma once

#include <absl/container/flat_hash_map.h>
#include <rocksdb/iterator.h>

#include <functional>
#include <memory>

#include "meta/store/rocks_store.h"

namespace exnode::meta {

/// Answers runs of ascending gets in a table by stepping an iterator, which costs a fraction of a
/// lookup (journal/swap-throughput.md). Not thread-safe.
class BatchReader final : public StoreSnapshot {
 public:
  /// An iterator must fail rather than step over more deletion markers and old versions.
  static constexpr uint64_t kMaxSkippedVersionCount = 64;
  using IteratorFactory = std::function<std::unique_ptr<rocksdb::Iterator>(Family)>;

  /// `create_iterator` iterates over the same view as `base`.
  BatchReader(std::shared_ptr<const StoreSnapshot> base, IteratorFactory create_iterator)
      : base_(std::move(base)), create_iterator_(std::move(create_iterator)) {}

  uint64_t get_index() const override { return base_->get_index(); }
  std::shared_ptr<const StoreSnapshot> create_batch_reader() const override {
    return base_->create_batch_reader();
  }
  std::optional<std::string> get(const Key& key) const override;
  void scan(const Key& prefix, const Key& start, Visitor visitor) const override {
    base_->scan(prefix, start, visitor);
  }
  void scan_uncached(const Key& prefix, const Key& start, Visitor visitor) const override {
    base_->scan_uncached(prefix, start, visitor);
  }
  bool is_unchanged_since(const Key& key, uint64_t index) const override {
    return base_->is_unchanged_since(key, index);
  }

 private:
  static constexpr int kMinRunLength = 4;

  /// The recent gets in one table.
  struct Cursor {
    std::string last_key;
    int run_length = 0;                       ///< Ascending gets that the iterator did not answer.
    int required_run_length = kMinRunLength;  ///< Before a seek; grows while seeks are wasted.
    std::unique_ptr<rocksdb::Iterator> iterator;
    bool is_positioned = false;  ///< `iterator` is at the first record from `last_key` on.
  };

  /// Returns whether the iterator of `cursor` is now at the first record from `key` on.
  bool advance_cursor(Cursor& cursor, const Key& key) const;

  const std::shared_ptr<const StoreSnapshot> base_;
  const IteratorFactory create_iterator_;
  mutable absl::flat_hash_map<std::pair<Family, char>, Cursor> cursors_;
};

}  // namespace exnode::meta
