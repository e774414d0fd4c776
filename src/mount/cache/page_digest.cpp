#include "mount/cache/page_digest.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "common/buffer.h"
#include "common/random.h"

namespace exnode::mount {
namespace {

/// One for each byte, and then the constant.
const std::vector<uint64_t>& get_weights() {
  static const std::vector<uint64_t> weights = [] {
    std::vector<uint64_t> values(get_page_size() + 1);
    std::ranges::generate(values, generate_random_id);
    return values;
  }();
  return weights;
}

/// Returns `outer` with the range replaced by that of `inner` that gives it `digest`.
std::optional<std::string> splice_range(std::string_view outer, std::string_view inner,
                                        uint64_t digest) {
  const uint64_t difference = digest - compute_page_digest(outer);
  if (difference == 0) return std::string(outer);
  absl::flat_hash_map<uint64_t, size_t> prefix_lengths;  // By what replacing the prefix adds.
  uint64_t sum = 0;
  for (size_t index = 0; index < outer.size(); ++index) {
    if (outer[index] == inner[index]) continue;
    prefix_lengths[sum] = index;
    sum += get_weights()[index] *
           (uint64_t{static_cast<uint8_t>(inner[index])} - static_cast<uint8_t>(outer[index]));
    const auto prefix = prefix_lengths.find(sum - difference);
    if (prefix == prefix_lengths.end()) continue;
    const std::string_view part = inner.substr(prefix->second, index + 1 - prefix->second);
    return std::string(outer).replace(prefix->second, part.size(), part);
  }
  return std::nullopt;
}

}  // namespace

uint64_t compute_page_digest(std::string_view page) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(page.data());
  return std::inner_product(bytes, bytes + page.size(), get_weights().begin(),
                            get_weights().back());
}

std::optional<std::string> find_common_base(std::string_view first, std::string_view second,
                                            uint64_t digest) {
  if (auto base = splice_range(first, second, digest)) return base;
  return splice_range(second, first, digest);
}

}  // namespace exnode::mount
