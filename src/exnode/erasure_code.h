#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace exnode {

/// Computes some fragments of a systematic Reed-Solomon code (ISA-L's Cauchy matrix over GF(2^8))
/// from any `data_count` others. The matrix is part of the stored format. Immutable.
class ErasureCoder {
 public:
  /// `sources` holds `data_count` distinct fragment indexes; `targets` any fragment indexes.
  ErasureCoder(uint32_t data_count, uint32_t parity_count, std::span<const uint32_t> sources,
               std::span<const uint32_t> targets);

  /// Returns the coder whose sources are the data fragments and whose targets are the parities.
  static ErasureCoder create_encoder(uint32_t data_count, uint32_t parity_count);

  /// Fills `length` bytes of each target from `length` bytes of each source, in constructor order.
  void compute_targets(std::span<char* const> sources, std::span<char* const> targets,
                       size_t length) const;

 private:
  size_t source_count_;
  size_t target_count_;
  std::vector<unsigned char> tables_;
};

}  // namespace exnode
