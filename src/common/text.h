#pragma once

#include <string>
#include <string_view>

namespace exnode {

/// Makes arbitrary bytes safe for a terminal, log or JSON string: keeps printable UTF-8, doubles
/// each backslash, and writes control characters and invalid bytes as \xNN.
std::string escape_text(std::string_view bytes);

}  // namespace exnode
