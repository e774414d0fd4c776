#include "mount/process/thread_status.h"

#include <charconv>
#include <csignal>
#include <cstdint>
#include <initializer_list>

namespace exnode::mount {
namespace {

constexpr uint64_t make_signal_mask(std::initializer_list<int> signals) {
  uint64_t mask = 0;
  for (const int signal : signals) mask |= uint64_t{1} << (signal - 1);
  return mask;
}

/// The default action of these signals is to ignore them, or to stop or continue the process.
constexpr uint64_t kNonfatalSignals =
    make_signal_mask({SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH});

/// Returns the hexadecimal number that follows `label`, or 0 if `status` lacks it.
uint64_t parse_field(std::string_view status, std::string_view label) {
  uint64_t value = 0;
  if (const size_t index = status.find(label); index != std::string_view::npos) {
    std::from_chars(status.begin() + index + label.size(), status.end(), value, 16);
  }
  return value;
}

uint64_t parse_pending_signals(std::string_view status) {
  return parse_field(status, "\nSigPnd:\t") | parse_field(status, "\nShdPnd:\t");
}

}  // namespace

bool is_being_killed(std::string_view status) {
  return (parse_pending_signals(status) & make_signal_mask({SIGKILL})) != 0 ||
         parse_field(status, "\nCoreDumping:\t") != 0;
}

bool has_fatal_signal(std::string_view status) {
  if (is_being_killed(status)) return true;
  if (parse_field(status, "\nTracerPid:\t") != 0) return false;  // A tracer can discard a signal.
  const uint64_t survivable_signals = kNonfatalSignals | parse_field(status, "\nSigBlk:\t") |
                                      parse_field(status, "\nSigIgn:\t") |
                                      parse_field(status, "\nSigCgt:\t");
  return (parse_pending_signals(status) & ~survivable_signals) != 0;
}

}  // namespace exnode::mount
