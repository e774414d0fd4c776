#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/error.h"

namespace exnode {

/// Parses TOML text; an error names `source_name` and the line.
Result<toml::table> parse_toml(std::string_view text, const std::string& source_name);

/// Reads the keys of one table strictly. An absent key leaves its output unchanged. The first error
/// is kept for finish(), so that a caller can list its keys without a check after each.
class TomlReader {
 public:
  explicit TomlReader(const toml::table& table) : table_(table) {}

  void require_keys(std::initializer_list<std::string_view> keys);
  void read_string(std::string_view key, std::string& output);
  /// Accepts one string or an array of strings.
  void read_strings(std::string_view key, std::vector<std::string>& output);
  /// Resolves a relative path against the directory of the file.
  void read_path(std::string_view key, std::filesystem::path& output);
  void read_bool(std::string_view key, bool& output);
  void read_count(std::string_view key, uint32_t& output, uint32_t minimum, uint32_t maximum);
  void read_byte_count(std::string_view key, uint64_t& output);
  void read_byte_rate(std::string_view key, uint64_t& output);
  void read_duration(std::string_view key, Duration& output);
  /// Returns the tables of `[[key]]`.
  std::vector<const toml::table*> read_tables(std::string_view key);

  /// Records an error at the line of `key`, or of the table if the key is absent.
  void reject_key(std::string_view key, std::string_view cause);

  /// Returns the first error; a key that was never read takes precedence, as it is likely a typo.
  Status finish();

 protected:
  /// Also marks `key` as known.
  const toml::node* find_node(std::string_view key);

 private:
  template <typename Value>
  void read_quantity(std::string_view key, Value& output, Result<Value> (*parse)(std::string_view));

  const toml::table& table_;
  std::set<std::string, std::less<>> known_keys_;
  std::optional<Error> error_;
};

}  // namespace exnode
