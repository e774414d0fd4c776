#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/clock.h"
#include "common/error.h"

namespace exnode {

// The parsers accept a decimal fraction, a space before the unit and any letter case.

/// Parses "4096", "10 MB" (10^6), "1.5GiB" or "2T" (a bare prefix is binary, as in coreutils).
Result<uint64_t> parse_byte_count(std::string_view text);

/// As parse_byte_count, with an optional "/s".
Result<uint64_t> parse_byte_rate(std::string_view text);

/// Parses "250ms", "20 s", "30 days" or "1h30m". Only "0" needs no unit.
Result<Duration> parse_duration(std::string_view text);

/// Returns text such as "1.5 GB", in decimal units.
std::string format_byte_count(uint64_t byte_count);

/// Returns text such as "250ms", "20s" or "3h 20m".
std::string format_duration(Duration duration);

}  // namespace exnode
