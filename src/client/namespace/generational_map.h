#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

namespace exnode::client {

/// A map that forgets every key not used during the last two generations, which approximates LRU
/// with no per-entry list. A returned pointer is valid until the next call. Not thread-safe.
template <typename Key, typename Value>
class GenerationalMap {
 public:
  /// Returns null if `key` is absent.
  Value* find(const Key& key) {
    if (const auto entry = young_.find(key); entry != young_.end()) return &entry->second;
    auto node = old_.extract(key);
    return node ? &young_.insert(std::move(node)).position->second : nullptr;
  }

  Value& find_or_insert(const Key& key) {
    Value* value = find(key);
    return value != nullptr ? *value : young_[key];
  }

  void erase(const Key& key) {
    if (young_.erase(key) == 0) old_.erase(key);
  }

  /// Forgets the keys that were not used since the previous call.
  void start_generation() { old_ = std::exchange(young_, {}); }
  size_t get_generation_size() const { return young_.size(); }

 private:
  absl::flat_hash_map<Key, Value> young_;
  absl::flat_hash_map<Key, Value> old_;
};

}  // namespace exnode::client
