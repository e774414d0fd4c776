#include "common/text.h"

#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <bit>

namespace exnode {

std::string escape_text(std::string_view bytes) {
  const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '\\'; };
  std::string text(bytes.begin(), std::ranges::find_if_not(bytes, is_plain));
  bytes.remove_prefix(text.size());
  while (!bytes.empty()) {
    const auto first = static_cast<unsigned char>(bytes[0]);
    const auto character = bytes.substr(0, std::max(1, std::countl_one(first)));
    const bool is_control =
        first < 0x20 || first == 0x7f || (character >= "\xc2\x80" && character <= "\xc2\x9f");
    if (is_control || !google::protobuf::internal::IsStructurallyValidUTF8(
                          character.data(), static_cast<int>(character.size()))) {
      text += fmt::format("\\x{:02x}", first);
      bytes.remove_prefix(1);
      continue;
    }
    if (first == '\\') text += '\\';
    text += character;
    bytes.remove_prefix(character.size());
  }
  return text;
}

}  // namespace exnode
