#include "mount/process/system_call.h"

#include <sys/syscall.h>

#include <cstdlib>
#include <cstring>

#include "common/file.h"
#include "mount/process/i386_calls.h"

namespace exnode::mount {
namespace {

/// The auxiliary vector starts with a small type and a nonzero value, each as wide as a pointer.
std::optional<bool> is_32_bit_program(pid_t thread) {
  const auto vector = read_file(fmt::format("/proc/{}/auxv", thread));
  uint64_t first_word = 0;
  if (!vector || vector->size() < sizeof first_word) return std::nullopt;
  std::memcpy(&first_word, vector->data(), sizeof first_word);
  return first_word > UINT32_MAX;
}

}  // namespace

bool SystemCall::submits_asynchronous_io() const {
  return is_kernel_worker || number == SYS_io_submit || number == SYS_io_uring_enter;
}

std::optional<SystemCall> read_system_call(pid_t thread) {
  auto text = read_file(fmt::format("/proc/{}/syscall", thread));
  if (!text || text->empty()) return std::nullopt;
  SystemCall call;
  if (text->starts_with("running")) return call;
  char* cursor = text->data();
  call.number = std::strtoll(cursor, &cursor, 10);
  if (call.number < 0) return SystemCall{.number = -1};  // Such as in a page fault.
  for (uint64_t& argument : call.arguments) argument = std::strtoull(cursor, &cursor, 16);
  const uint64_t stack_pointer = std::strtoull(cursor, &cursor, 16);
  call.return_address = std::strtoull(cursor, &cursor, 16);
  call.is_kernel_worker = stack_pointer == 0;
  if (call.is_kernel_worker || (stack_pointer | call.return_address) > UINT32_MAX) return call;
  const auto is_32_bit = is_32_bit_program(thread);
  if (!is_32_bit) return std::nullopt;
  return *is_32_bit ? translate_i386_call(call) : call;
}

}  // namespace exnode::mount
