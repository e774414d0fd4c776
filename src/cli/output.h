#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace exnode::cli {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

/// Prints one line to standard output. Pass users' bytes through escape_text first.
void print_json(const Json& document);

/// Returns the local time, such as "2027-01-09 22:10:05".
std::string format_time(int64_t time_ns);

/// Prints rows in aligned columns.
void print_table(const std::vector<Row>& rows);

}  // namespace exnode::cli
