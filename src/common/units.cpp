#include "common/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>

namespace exnode {
namespace {

struct Quantity {
  long double number = 0;
  std::string_view unit;
};

std::string normalize_text(std::string_view text) {
  std::string normalized(text);
  absl::AsciiStrToLower(&normalized);
  absl::StripAsciiWhitespace(&normalized);
  return normalized;
}

/// Removes one non-negative number and the letters after it from the start of `text`.
std::optional<Quantity> consume_quantity(std::string_view& text) {
  if (text.empty() || !(absl::ascii_isdigit(text[0]) || text[0] == '.')) return std::nullopt;
  Quantity quantity;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), quantity.number, std::chars_format::fixed);
  if (error != std::errc()) return std::nullopt;
  text.remove_prefix(end - text.begin());
  while (text.starts_with(' ')) text.remove_prefix(1);
  quantity.unit = {text.begin(), std::ranges::find_if_not(text, absl::ascii_isalpha)};
  text.remove_prefix(quantity.unit.size());
  while (text.starts_with(' ')) text.remove_prefix(1);
  return quantity;
}

std::optional<long double> find_byte_multiplier(std::string_view unit) {
  if (unit.empty() || unit == "b" || unit == "byte" || unit == "bytes") return 1;
  const size_t prefix_index = std::string_view("kmgtpe").find(unit[0]);
  if (prefix_index == std::string_view::npos) return std::nullopt;
  unit.remove_prefix(1);
  if (unit == "b") return std::pow(1000.0L, prefix_index + 1);
  if (unit.empty() || unit == "i" || unit == "ib") return std::pow(1024.0L, prefix_index + 1);
  return std::nullopt;
}

std::optional<Duration> find_time_unit(std::string_view unit) {
  static constexpr auto kUnits = std::to_array<std::pair<std::string_view, Duration>>(
      {{"ns", 1ns},      {"us", 1us},    {"ms", 1ms},       {"msec", 1ms},    {"millisecond", 1ms},
       {"s", 1s},        {"sec", 1s},    {"second", 1s},    {"m", 1min},      {"min", 1min},
       {"minute", 1min}, {"h", 1h},      {"hr", 1h},        {"hour", 1h},     {"d", 24h},
       {"day", 24h},     {"w", 7 * 24h}, {"week", 7 * 24h}, {"y", 365 * 24h}, {"year", 365 * 24h}});
  if (unit.size() > 2 && unit.ends_with('s')) unit.remove_suffix(1);
  for (const auto& [name, duration] : kUnits) {
    if (name == unit) return duration;
  }
  return std::nullopt;
}

}  // namespace

Result<uint64_t> parse_byte_count(std::string_view text) {
  const std::string normalized = normalize_text(text);
  std::string_view rest = normalized;
  const auto quantity = consume_quantity(rest);
  const auto multiplier = quantity ? find_byte_multiplier(quantity->unit) : std::nullopt;
  if (!multiplier || !rest.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not a size; expected a number and a unit, such as 500MB or 1.5GiB",
                      text);
  }
  const long double byte_count = std::round(quantity->number * *multiplier);
  if (byte_count > INT64_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "size '{}' exceeds the limit of 8 EiB", text);
  }
  return static_cast<uint64_t>(byte_count);
}

Result<uint64_t> parse_byte_rate(std::string_view text) {
  auto rate =
      parse_byte_count(absl::StrReplaceAll(normalize_text(text), {{"/sec", ""}, {"/s", ""}}));
  if (rate) return rate;
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not a rate in bytes per second, such as 250MB/s or 1GiB/s", text);
}

Result<Duration> parse_duration(std::string_view text) {
  const std::string normalized = normalize_text(text);
  if (normalized == "0") return Duration::zero();
  std::string_view rest = normalized;
  long double tick_count = 0;
  Duration previous_unit{};
  do {
    const auto quantity = consume_quantity(rest);
    const auto unit = quantity ? find_time_unit(quantity->unit) : std::nullopt;
    if (!unit) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'{}' is not a duration; expected a number and one of the units ms, s, m "
                        "(minutes), h, d, w or y, such as 20s",
                        text);
    }
    // Other tools read the last unit of "6M" and of "1y6m" as months.
    const size_t unit_offset =
        text.find_first_not_of(" \t\n\v\f\r") + (quantity->unit.data() - normalized.data());
    if (quantity->unit == "m" && previous_unit != 1h &&
        (text[unit_offset] == 'M' || previous_unit == 365 * 24h)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'{}' is ambiguous; write minutes as min, and months as days, such as 180d",
                        text);
    }
    previous_unit = *unit;
    tick_count += quantity->number * unit->count();
  } while (!rest.empty());
  if (tick_count > Duration(100 * 365 * 24h).count()) {
    return make_error(ErrorCode::kInvalidArgument, "duration '{}' exceeds 100 years", text);
  }
  return Duration(std::llround(tick_count));
}

std::string format_byte_count(uint64_t byte_count) {
  if (byte_count < 1000) return fmt::format("{} B", byte_count);
  double value = byte_count / 1e3;
  const char* prefix = "kMGTPE";
  for (; value >= 999.95; ++prefix) value /= 1000;
  return fmt::format("{:.1f} {}B", value, *prefix);
}

std::string format_duration(Duration duration) {
  if (duration < 1s) return fmt::format("{}ms", duration / 1ms);
  if (duration < 1min) return fmt::format("{:.3g}s", get_seconds(duration));
  if (duration < 1h) return fmt::format("{}m {}s", duration / 1min, duration % 1min / 1s);
  if (duration < 24h) return fmt::format("{}h {}m", duration / 1h, duration % 1h / 1min);
  return fmt::format("{}d {}h", duration / 24h, duration % 24h / 1h);
}

}  // namespace exnode
