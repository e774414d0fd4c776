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
    bits_.resize(bit_count_);
    for (uint64_t hash_index = 0; hash_index < kHashCount; ++hash_index)
      bits_[get_bit_index(value, hash_index)] = true;
  }

  bool may_contain(uint64_t value) const {
    for (uint64_t hash_index = 0; hash_index < kHashCount; ++hash_index) {
      if (bits_.empty() || !bits_[get_bit_index(value, hash_index)]) return false;
    }
    return true;
  }

 private:
  static constexpr uint64_t kHashCount = 8;

  size_t get_bit_index(uint64_t value, uint64_t hash_index) const {
    return mix_bits(mix_bits(value) + hash_index) % bit_count_;
  }

  size_t bit_count_;
  std::vector<bool> bits_;
};

}  // namespace exnode
