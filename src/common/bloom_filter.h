#pragma once

#include <cstddef>
#include <vector>

#include "common/hash.h"

namespace exnode {

/// A set of integers in `bit_count` bits, which it allocates at the first insertion. With 64 bits
/// for each value, its rate of false positives is 4e-8; with 16, 6e-4. Not thread-safe.
class BloomFilter {
 public:
  explicit BloomFilter(size_t bit_count) : bit_count_(bit_count) {}

  void add_value(uint64_t value) {
    for (uint64_t hash_index = 0; hash_index < kHashCount; ++hash_index) {
      const size_t index = get_bit_index(value, hash_index);
      merge_word(index / kWordSize, uint64_t{1} << index % kWordSize);
    }
  }

  bool may_contain(uint64_t value) const {
    for (uint64_t hash_index = 0; hash_index < kHashCount; ++hash_index) {
      const size_t index = get_bit_index(value, hash_index);
      if (words_.empty() || (words_[index / kWordSize] >> index % kWordSize & 1) == 0) return false;
    }
    return true;
  }

  /// Passing these to merge_word of a filter with the same `bit_count` adds all values to it.
  const std::vector<uint64_t>& get_words() const { return words_; }
  /// Ignores an `index` beyond the filter.
  void merge_word(size_t index, uint64_t bits) {
    words_.resize((bit_count_ + kWordSize - 1) / kWordSize);
    if (index < words_.size()) words_[index] |= bits;
  }

 private:
  static constexpr uint64_t kHashCount = 8;
  static constexpr size_t kWordSize = 64;

  size_t get_bit_index(uint64_t value, uint64_t hash_index) const {
    return mix_bits(mix_bits(value) + hash_index) % bit_count_;
  }

  size_t bit_count_;
  std::vector<uint64_t> words_;
};

}  // namespace exnode
