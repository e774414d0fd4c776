#include "cli/output.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

namespace exnode::cli {

void print_json(const Json& document) {
  fmt::print("{}\n", document.dump(-1, ' ', false, Json::error_handler_t::replace));
}

std::string format_time(int64_t time_ns) {
  return fmt::format("{:%F %T}", fmt::localtime(time_ns / 1'000'000'000));
}

void print_table(const std::vector<Row>& rows) {
  std::vector<size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  for (const Row& row : rows) {
    std::string line;
    for (size_t index = 0; index < row.size(); ++index) {
      line += fmt::format("{:{}}", row[index], widths[index] + 2);
    }
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

}  // namespace exnode::cli
