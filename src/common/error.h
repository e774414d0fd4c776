#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <utility>

namespace exnode {

/// The numeric values are part of the wire format.
enum class ErrorCode : uint8_t {
  kPosix = 1,  ///< A file system result for the application; see Error::posix_errno.
  kInvalidArgument = 2,
  kNotFound = 3,
  kPermissionDenied = 4,
  kUnavailable = 5,  ///< No connection, or the connection broke: the outcome is unknown.
  kTimeout = 6,      ///< The outcome is unknown.
  kNotLeader = 7,    ///< Retry on another replica; a mutation may still commit.
  kBusy = 8,         ///< Not executed; retry after a delay.
  kCorrupt = 9,
  kIo = 10,
  kNoSpace = 11,
  kPolicyUnsatisfiable = 12,
  kPolicyChanged = 13,
  kReservationClosed = 14,
  kSessionExpired = 15,
  kCapabilityExpired = 16,
  kConflict = 17,  ///< A precondition of the request no longer holds.
  kCancelled = 18,
  kUnsupportedVersion = 19,
  // A shard has refused a command without effect, and its mount prepares the command again.
  kOutdatedPermissions = 20,  ///< The command's pb::Preconditions do not hold.
  kOutdatedState = 21,        ///< Its pb::ObservedState or its commit conditions do not hold.
  kExpiredIntent = 22,        ///< Its pb::Intent has ended.
};

struct Error {
  ErrorCode code = ErrorCode::kIo;
  std::string message;
  int posix_errno = 0;  ///< Set for kPosix, and marks a kNoSpace in exnode/pending_space.h.
};

/// Returns whether `error` asks a mount to prepare its command again.
inline bool is_outdated_command(const Error& error) {
  return error.code == ErrorCode::kOutdatedPermissions || error.code == ErrorCode::kOutdatedState ||
         error.code == ErrorCode::kExpiredIntent;
}

/// std::expected that the compiler does not let a caller ignore.
template <typename T>
class [[nodiscard]] Result : public std::expected<T, Error> {
 public:
  using std::expected<T, Error>::expected;
};
using Status = Result<void>;

template <typename... Arguments>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                  Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

/// Returns an error that reaches the application as `posix_errno`.
std::unexpected<Error> make_posix_error(int posix_errno, std::string message = {});

/// Describes a failed local system call from `errno`: kNoSpace, kNotFound or kIo.
std::unexpected<Error> make_system_error(std::string_view operation, std::string_view subject);

/// Returns the errno that an application sees for `error`.
int get_errno(const Error& error);

[[noreturn]] void fail_check(const char* expression, const char* file, int line);

/// Logs `message` and exits with code 1 at once. For a failed disk, which is no programming error.
[[noreturn]] void exit_on_storage_failure(std::string_view message);

}  // namespace exnode

template <>
struct fmt::formatter<exnode::Error> : fmt::formatter<std::string_view> {
  auto format(const exnode::Error& error, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(error.message, context);
  }
};

/// Aborts on a programming error, in every build type.
#define CHECK(condition) \
  (static_cast<bool>(condition) ? void() : ::exnode::fail_check(#condition, __FILE__, __LINE__))

/// Evaluates to the value of a Result, or returns its error from the enclosing function.
#define TRY(...)                                                            \
  ({                                                                        \
    auto try_result = (__VA_ARGS__);                                        \
    if (!try_result) return std::unexpected(std::move(try_result.error())); \
    std::move(try_result).value();                                          \
  })
