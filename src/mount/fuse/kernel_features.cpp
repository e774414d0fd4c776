#include "mount/fuse/kernel_features.h"

#include <linux/fuse.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace exnode::mount {
namespace {

// From include/uapi/linux/fuse.h of Linux 6.9.
constexpr uint64_t kHasExpireOnly = uint64_t{1} << 35;
constexpr uint64_t kHasResend = uint64_t{1} << 39;

/// Without the first, ending an entry's timeout detaches the paths that are in use below it. The
/// second stands for Linux commit 7d875e66859a of the same release, 6.6. Before it, a cached entry
/// outlives the EEXIST or ENOENT that contradicts it, and no notification can precede that reply.
constexpr uint64_t kEntryCacheFlags = kHasExpireOnly | kDirectIoAllowMmap;

constexpr auto kRequiredFlags = std::to_array<std::pair<uint64_t, const char*>>({
    {FUSE_POSIX_LOCKS, "FUSE_POSIX_LOCKS"},
    {FUSE_FLOCK_LOCKS, "FUSE_FLOCK_LOCKS"},
    {FUSE_DONT_MASK, "FUSE_DONT_MASK"},
    {FUSE_PARALLEL_DIROPS, "FUSE_PARALLEL_DIROPS"},
    {FUSE_POSIX_ACL, "FUSE_POSIX_ACL"},
    {FUSE_MAX_PAGES, "FUSE_MAX_PAGES"},
    {FUSE_EXPLICIT_INVAL_DATA, "FUSE_EXPLICIT_INVAL_DATA"},
});

/// Before Linux commit 9511176bbaee, fuse_file_mmap does not register a direct handle for the
/// write-back of pages, so msync fails with EIO and the stores are lost. Linux 6.9 brought both
/// that commit and FUSE_HAS_RESEND; three stable series got the commit alone.
bool writes_back_direct_mappings(uint64_t init_flags, const std::string& release) {
  constexpr std::array kFirstFixedReleases{"6.6.24", "6.7.12", "6.8.3"};
  return (init_flags & kHasResend) != 0 ||
         std::ranges::any_of(kFirstFixedReleases, [&](const char* fixed_release) {
           const std::string_view series(fixed_release, std::strrchr(fixed_release, '.') + 1);
           return release.starts_with(series) && strverscmp(release.c_str(), fixed_release) >= 0;
         });
}

}  // namespace

KernelFeatures KernelFeatures::detect(uint64_t init_flags, const std::string& release) {
  return {.init_flags = init_flags,
          .has_shared_mappings = (init_flags & kDirectIoAllowMmap) != 0 &&
                                 writes_back_direct_mappings(init_flags, release),
          .can_cache_entries = (init_flags & kEntryCacheFlags) == kEntryCacheFlags};
}

Status KernelFeatures::check_requirements() const {
  for (const auto& [flag, name] : kRequiredFlags) {
    if ((init_flags & flag) != 0) continue;
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the kernel does not offer {}, which a mount needs; use Linux 6.1 or later",
                      name);
  }
  return {};
}

}  // namespace exnode::mount
