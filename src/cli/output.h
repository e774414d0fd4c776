#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace exnode::cli {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

/// Prints one line to standard output. Pass users' bytes through escape_text first.
void print_json(const Json& document);

/// Prints rows in aligned columns.
void print_table(const std::vector<Row>& rows);

}  // namespace exnode::cli
