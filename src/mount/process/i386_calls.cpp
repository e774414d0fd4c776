#include "mount/process/i386_calls.h"

#include <sys/syscall.h>

#include <algorithm>
#include <utility>

namespace exnode::mount {

#ifdef __x86_64__
namespace {

using Entry = std::pair<int, int>;

/// The i386 numbers (asm/unistd_32.h) of the calls that any handler tests for, and their
/// equivalents. The header cannot be included together with that of x86-64.
constexpr auto kNumbers = std::to_array<Entry>({
    {3, SYS_read},         {4, SYS_write},         {5, SYS_open},
    {8, SYS_creat},        {9, SYS_link},          {10, SYS_unlink},
    {11, SYS_execve},      {12, SYS_chdir},        {14, SYS_mknod},
    {15, SYS_chmod},       {16, SYS_lchown},       {22, SYS_umount2},
    {33, SYS_access},      {36, SYS_sync},         {38, SYS_rename},
    {39, SYS_mkdir},       {40, SYS_rmdir},        {52, SYS_umount2},
    {61, SYS_chroot},      {63, SYS_dup2},         {83, SYS_symlink},
    {85, SYS_readlink},    {92, SYS_truncate},     {93, SYS_ftruncate},
    {94, SYS_fchmod},      {95, SYS_fchown},       {99, SYS_statfs},
    {106, SYS_stat},       {107, SYS_lstat},       {108, SYS_fstat},
    {133, SYS_fchdir},     {145, SYS_readv},       {146, SYS_writev},
    {180, SYS_pread64},    {181, SYS_pwrite64},    {182, SYS_chown},
    {187, SYS_sendfile},   {193, SYS_truncate},    {194, SYS_ftruncate},
    {195, SYS_stat},       {196, SYS_lstat},       {197, SYS_fstat},
    {198, SYS_lchown},     {207, SYS_fchown},      {212, SYS_chown},
    {226, SYS_setxattr},   {227, SYS_lsetxattr},   {229, SYS_getxattr},
    {230, SYS_lgetxattr},  {231, SYS_fgetxattr},   {232, SYS_listxattr},
    {233, SYS_llistxattr}, {235, SYS_removexattr}, {236, SYS_lremovexattr},
    {239, SYS_sendfile},   {248, SYS_io_submit},   {268, SYS_statfs},
    {295, SYS_openat},     {296, SYS_mkdirat},     {297, SYS_mknodat},
    {298, SYS_fchownat},   {300, SYS_newfstatat},  {301, SYS_unlinkat},
    {302, SYS_renameat},   {303, SYS_linkat},      {304, SYS_symlinkat},
    {305, SYS_readlinkat}, {306, SYS_fchmodat},    {307, SYS_faccessat},
    {313, SYS_splice},     {320, SYS_utimensat},   {330, SYS_dup3},
    {333, SYS_preadv},     {334, SYS_pwritev},     {342, SYS_open_by_handle_at},
    {344, SYS_syncfs},     {345, SYS_sendmmsg},    {353, SYS_renameat2},
    {358, SYS_execveat},   {361, SYS_bind},        {362, SYS_connect},
    {369, SYS_sendto},     {370, SYS_sendmsg},     {377, SYS_copy_file_range},
    {378, SYS_preadv2},    {379, SYS_pwritev2},    {383, SYS_statx},
    {412, SYS_utimensat},
});
/// The i386 calls with a 64-bit argument in two registers, and the index of its lower half.
constexpr auto kSplitArguments = std::to_array<Entry>(
    {{180, 3}, {181, 3}, {193, 1}, {194, 1}, {333, 3}, {334, 3}, {378, 3}, {379, 3}});
/// From pidfd_send_signal on, both ABIs have the same numbers.
constexpr int64_t kFirstCommonNumber = 424;

}  // namespace

std::optional<SystemCall> translate_i386_call(SystemCall call) {
  call.is_32_bit = true;
  for (uint64_t& argument : call.arguments) argument &= UINT32_MAX;
  if (call.number >= kFirstCommonNumber) return call;
  if (const auto* split = std::ranges::find(kSplitArguments, call.number, &Entry::first);
      split != kSplitArguments.end()) {
    call.arguments[split->second] |= call.arguments[split->second + 1] << 32;
  }
  const auto* entry = std::ranges::find(kNumbers, call.number, &Entry::first);
  call.number = entry == kNumbers.end() ? SystemCall::kUnlisted : entry->second;
  return call;
}
#else
std::optional<SystemCall> translate_i386_call(SystemCall /*call*/) { return std::nullopt; }
#endif

}  // namespace exnode::mount
