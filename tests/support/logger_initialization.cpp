// Linked into every unit test. ThreadSanitizer does not see the guard of the lazy initialization in
// the system's spdlog, so it would report the first two threads that log.
#include <spdlog/spdlog.h>

namespace {

[[maybe_unused]] const spdlog::logger* const kDefaultLogger = spdlog::default_logger_raw();

}  // namespace
