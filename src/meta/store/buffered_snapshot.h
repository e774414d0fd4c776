#pragma once

#include "meta/store/rocks_store.h"
#include "meta/store/write_buffer.h"

namespace exnode::meta {

/// One version of a write buffer above an older snapshot.
class BufferedSnapshot final : public StoreSnapshot {
 public:
  BufferedSnapshot(std::shared_ptr<const StoreSnapshot> base,
                   std::shared_ptr<const WriteBuffer> buffer, uint64_t version, uint64_t index)
      : base_(std::move(base)), buffer_(std::move(buffer)), version_(version), index_(index) {}

  uint64_t get_index() const override { return index_; }

  std::shared_ptr<const StoreSnapshot> create_batch_reader() const override {
    return std::make_shared<BufferedSnapshot>(base_->create_batch_reader(), buffer_, version_,
                                              index_);
  }

  std::optional<std::string> get(const Key& key) const override {
    const auto change = buffer_->find_change(key, version_);
    return change ? std::optional<std::string>(*change) : base_->get(key);
  }

  void scan(const Key& prefix, const Key& start, Visitor visitor) const override {
    buffer_->scan(
        prefix, start, version_, [&](Visitor merge) { base_->scan(prefix, start, merge); },
        visitor);
  }

  void scan_uncached(const Key& prefix, const Key& start, Visitor visitor) const override {
    buffer_->scan(
        prefix, start, version_, [&](Visitor merge) { base_->scan_uncached(prefix, start, merge); },
        visitor);
  }

  bool is_unchanged_since(const Key& key, uint64_t index) const override {
    return buffer_->get_change_index_bound(key) <= index && base_->is_unchanged_since(key, index);
  }

 private:
  const std::shared_ptr<const StoreSnapshot> base_;
  const std::shared_ptr<const WriteBuffer> buffer_;
  const uint64_t version_;
  const uint64_t index_;
};

}  // namespace exnode::meta
