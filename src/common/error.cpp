#include "common/error.h"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace exnode {

std::unexpected<Error> make_posix_error(int posix_errno, std::string message) {
  if (message.empty()) message = std::generic_category().message(posix_errno);
  return std::unexpected(Error{ErrorCode::kPosix, std::move(message), posix_errno});
}

std::unexpected<Error> make_system_error(std::string_view operation, std::string_view subject) {
  const int system_errno = errno;
  ErrorCode code = ErrorCode::kIo;
  if (system_errno == ENOSPC || system_errno == EDQUOT) code = ErrorCode::kNoSpace;
  if (system_errno == ENOENT) code = ErrorCode::kNotFound;
  return make_error(code, "cannot {} {}: {}", operation, subject,
                    std::generic_category().message(system_errno));
}

int get_errno(const Error& error) {
  switch (error.code) {
    case ErrorCode::kPosix:
      return error.posix_errno;
    case ErrorCode::kInvalidArgument:
      return EINVAL;
    case ErrorCode::kNoSpace:
      return ENOSPC;
    case ErrorCode::kSessionExpired:
      return ESTALE;
    case ErrorCode::kCancelled:
      return EINTR;
    default:
      return EIO;
  }
}

void exit_on_storage_failure(std::string_view message) {
  spdlog::critical("stopping, because data_dir has failed: {}", message);
  spdlog::default_logger()->flush();
  // log_file may be on the same disk. Unlike fmt::print, fputs does not throw if it fails too.
  std::fputs(fmt::format("exnode: data_dir has failed: {}\n", message).c_str(), stderr);
  std::_Exit(EXIT_FAILURE);
}

void fail_check(const char* expression, const char* file, int line) {
  spdlog::critical("CHECK({}) failed at {}:{}", expression, file, line);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace exnode
