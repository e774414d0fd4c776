#include "common/toml_reader.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/text.h"
#include "common/units.h"

namespace exnode {
namespace {

std::string format_location(const toml::source_region& region) {
  return fmt::format("{}:{}", region.path ? *region.path : "", std::max(1U, region.begin.line));
}

/// Returns the index of the last character of the TOML string that starts at `start`.
size_t find_string_end(std::string_view text, size_t start) {
  const char quote = text[start];
  const bool is_multiline = text.substr(start).starts_with(std::string(3, quote));
  const std::string delimiter(is_multiline ? 3 : 1, quote);
  for (size_t index = start + delimiter.size(); index < text.size(); ++index) {
    if (text[index] == '\\' && quote == '"') {
      ++index;
    } else if (text.substr(index).starts_with(delimiter)) {
      return is_multiline ? std::min(text.find_first_not_of(quote, index), text.size()) - 1 : index;
    }
  }
  return text.size();
}

/// toml++ limits the nesting of values, but recurses without limit over the parts of a dotted key.
Status check_key_depth(std::string_view text, const std::string& source_name) {
  constexpr int kMaxKeyPartCount = 16;
  int part_count = 1;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index);
    } else if (character == '#') {
      index = std::min(text.find('\n', index), text.size()) - 1;
    } else if (character == '\n' || character == '=' || character == ',') {
      part_count = 1;
    } else if (character == '.' && ++part_count > kMaxKeyPartCount) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: a dotted key has over {} parts",
                        source_name, std::ranges::count(text.substr(0, index), '\n') + 1,
                        kMaxKeyPartCount);
    }
  }
  return {};
}

}  // namespace

Result<toml::table> parse_toml(std::string_view text, const std::string& source_name) {
  TRY(check_key_depth(text, source_name));
  try {
    return toml::parse(text, source_name);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", format_location(error.source()),
                      error.description());
  }
}

const toml::node* TomlReader::find_node(std::string_view key) {
  known_keys_.emplace(key);
  return table_.get(key);
}

void TomlReader::reject_key(std::string_view key, std::string_view cause) {
  if (error_) return;
  const toml::node* node = table_.get(key);
  const auto location = format_location(node != nullptr ? node->source() : table_.source());
  error_ =
      make_error(ErrorCode::kInvalidArgument, "{}: key '{}': {}", location, key, cause).error();
}

void TomlReader::require_keys(std::initializer_list<std::string_view> keys) {
  for (const auto key : keys) {
    if (!table_.contains(key)) reject_key(key, "is required");
  }
}

void TomlReader::read_string(std::string_view key, std::string& output) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_string()) return reject_key(key, "expected a string in quotes");
  output = node->as_string()->get();
}

void TomlReader::read_strings(std::string_view key, std::vector<std::string>& output) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (node->is_string()) {
    output = {node->as_string()->get()};
    return;
  }
  if (!node->is_array() || !node->is_homogeneous<std::string>()) {
    return reject_key(key, "expected a string or a non-empty array of strings");
  }
  output.clear();
  for (const auto& element : *node->as_array()) output.push_back(element.as_string()->get());
}

void TomlReader::read_path(std::string_view key, std::filesystem::path& output) {
  std::string text;
  read_string(key, text);
  if (!table_.contains(key)) return;
  if (text.empty()) return reject_key(key, "expected a path");
  const auto directory = std::filesystem::absolute(*table_.source().path).parent_path();
  output = (directory / text).lexically_normal();
}

void TomlReader::read_bool(std::string_view key, bool& output) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return reject_key(key, "expected true or false");
  output = node->as_boolean()->get();
}

void TomlReader::read_count(std::string_view key, uint32_t& output, uint32_t minimum,
                            uint32_t maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  const auto value = node->value_exact<int64_t>();
  if (!value || *value < minimum || *value > maximum) {
    return reject_key(key, fmt::format("expected an integer from {} to {}", minimum, maximum));
  }
  output = static_cast<uint32_t>(*value);
}

template <typename Value>
void TomlReader::read_quantity(std::string_view key, Value& output,
                               Result<Value> (*parse)(std::string_view)) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return;
  std::string text;
  if (node->is_integer()) {
    text = std::to_string(node->as_integer()->get());
  } else {
    read_string(key, text);
  }
  const auto value = parse(text);
  if (!value) return reject_key(key, escape_text(value.error().message));
  output = *value;
}

void TomlReader::read_byte_count(std::string_view key, uint64_t& output) {
  read_quantity(key, output, parse_byte_count);
}

void TomlReader::read_byte_rate(std::string_view key, uint64_t& output) {
  read_quantity(key, output, parse_byte_rate);
}

void TomlReader::read_duration(std::string_view key, Duration& output) {
  read_quantity(key, output, parse_duration);
}

std::vector<const toml::table*> TomlReader::read_tables(std::string_view key) {
  std::vector<const toml::table*> tables;
  const toml::node* node = find_node(key);
  if (node == nullptr) return tables;
  if (!node->is_array_of_tables()) {
    reject_key(key, fmt::format("expected tables that start with [[{}]]", key));
    return tables;
  }
  for (const auto& element : *node->as_array()) tables.push_back(element.as_table());
  return tables;
}

Status TomlReader::finish() {
  for (const auto& [key, node] : table_) {
    if (known_keys_.contains(key.str())) continue;
    return make_error(ErrorCode::kInvalidArgument, "{}: unknown key '{}'; valid keys are {}",
                      format_location(key.source()), escape_text(key.str()),
                      fmt::join(known_keys_, ", "));
  }
  if (error_) return std::unexpected(*error_);
  return {};
}

}  // namespace exnode
