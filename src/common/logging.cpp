#include "common/logging.h"

#include <absl/strings/str_replace.h>
#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "common/buffer.h"
#include "common/text.h"

namespace exnode {
namespace {

/// Keeps a message that holds a file name on one line and inside its quotes.
class EscapedMessageFormatter : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& record, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const std::string_view message(record.payload.data(), record.payload.size());
    output.append(absl::StrReplaceAll(escape_text(message), {{"\"", "\\\""}}));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<EscapedMessageFormatter>();
  }
};

}  // namespace

Status configure_logging(const std::string& process_name, const std::filesystem::path& log_file) {
  try {
    spdlog::set_default_logger(
        log_file.empty() ? spdlog::stderr_logger_mt(process_name)
                         : spdlog::rotating_logger_mt(process_name, log_file, 64 * kMiB, 5));
  } catch (const spdlog::spdlog_ex& error) {
    return make_error(ErrorCode::kIo, "cannot open log_file: {}", error.what());
  }
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<EscapedMessageFormatter>('*').set_pattern(
      R"(time=%Y-%m-%dT%H:%M:%S.%fZ level=%l process=%n message="%*")");
  spdlog::set_formatter(std::move(formatter));
  spdlog::flush_on(spdlog::level::trace);
  spdlog::set_level(spdlog::level::info);
  spdlog::cfg::load_env_levels();
  return {};
}

}  // namespace exnode
