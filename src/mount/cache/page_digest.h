#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace exnode::mount {

/// Returns the sum of the bytes of `page` with secret random weights, plus a random constant.
uint64_t compute_page_digest(std::string_view page);

/// Two writers have changed disjoint bytes of a page with `digest`, which gave `first` and
/// `second`. Returns that page if one range holds all changes of one writer and none of the other.
std::optional<std::string> find_common_base(std::string_view first, std::string_view second,
                                            uint64_t digest);

}  // namespace exnode::mount
