#pragma once

#include <filesystem>
#include <string>

#include "common/error.h"

namespace exnode {

/// Sends spdlog's default logger to `log_file`, rotated at 64 MiB with 5 old files, or to standard
/// error if it is empty. Each record is one logfmt line: time, level, process and an escaped
/// message. The SPDLOG_LEVEL environment variable sets the level.
Status configure_logging(const std::string& process_name, const std::filesystem::path& log_file);

}  // namespace exnode
