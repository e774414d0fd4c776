#include "exnode/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <climits>
#include <numeric>

#include "common/error.h"

namespace exnode {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

unsigned char** get_pointer_array(std::span<char* const> pointers) {
  return reinterpret_cast<unsigned char**>(const_cast<char**>(pointers.data()));
}

}  // namespace

ErasureCoder::ErasureCoder(uint32_t data_count, uint32_t parity_count,
                           std::span<const uint32_t> sources, std::span<const uint32_t> targets)
    : source_count_(data_count),
      target_count_(targets.size()),
      tables_(kTableBytesPerCoefficient * data_count * targets.size()) {
  CHECK(sources.size() == data_count);
  const size_t width = data_count;
  std::vector<unsigned char> generator((width + parity_count) * width);
  gf_gen_cauchy1_matrix(generator.data(), data_count + parity_count, data_count);

  std::vector<unsigned char> source_rows(width * width);
  for (size_t row = 0; row < width; ++row) {
    std::copy_n(&generator.at(sources[row] * width), width, &source_rows[row * width]);
  }
  std::vector<unsigned char> inverse(width * width);
  CHECK(gf_invert_matrix(source_rows.data(), inverse.data(), data_count) == 0);

  // target = generator row * data, and data = inverse * sources.
  std::vector<unsigned char> coefficients(targets.size() * width);
  for (size_t row = 0; row < targets.size(); ++row) {
    for (size_t column = 0; column < width; ++column) {
      for (size_t term = 0; term < width; ++term) {
        coefficients[row * width + column] ^=
            gf_mul(generator.at(targets[row] * width + term), inverse[term * width + column]);
      }
    }
  }
  ec_init_tables(data_count, targets.size(), coefficients.data(), tables_.data());
}

ErasureCoder ErasureCoder::create_encoder(uint32_t data_count, uint32_t parity_count) {
  std::vector<uint32_t> indexes(data_count + parity_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  const std::span<const uint32_t> all_indexes(indexes);
  return {data_count, parity_count, all_indexes.first(data_count), all_indexes.last(parity_count)};
}

void ErasureCoder::compute_targets(std::span<char* const> sources, std::span<char* const> targets,
                                   size_t length) const {
  CHECK(sources.size() == source_count_ && targets.size() == target_count_ && length <= INT_MAX);
  if (length == 0 || targets.empty()) return;
  ec_encode_data(length, source_count_, target_count_, const_cast<unsigned char*>(tables_.data()),
                 get_pointer_array(sources), get_pointer_array(targets));
}

}  // namespace exnode
