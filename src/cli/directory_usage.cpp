#include "cli/directory_usage.h"

#include <sys/stat.h>
#include <sys/xattr.h>

#include "cli/tree_walk.h"
#include "protocol/operations/quota.h"

namespace exnode::cli {
namespace {

Status add_inode(const std::filesystem::path& path, const ClusterView& cluster, pb::Usage& usage) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0)
    return errno == ENOENT || errno == ENOTDIR || errno == ESTALE
               ? Status()
               : make_system_error("stat", path.native());
  pb::PolicyUsage part;
  part.set_inodes(1);
  if (S_ISREG(status.st_mode))
    part.set_bytes(std::min<uint64_t>(status.st_size, status.st_blocks * S_BLKSIZE));
  // Without read permission, the policy stays unknown.
  std::array<char, 256> name{};
  const ssize_t length = lgetxattr(path.c_str(), "user.exnode.policy", name.data(), name.size());
  if (const pb::Policy* policy =
          length > 0 ? cluster.find_policy(std::string_view(name.data(), length)) : nullptr)
    part.set_policy(policy->id());
  add_usage(usage, part);
  return {};
}

}  // namespace

Result<pb::Usage> measure_tree_usage(const std::filesystem::path& directory,
                                     const ClusterView& cluster) {
  pb::Usage usage;
  TRY(add_inode(directory / ".", cluster, usage));
  TRY(walk_tree(directory, [&](InodeId, bool, const std::filesystem::path& path) {
    return add_inode(path, cluster, usage);
  }));
  return usage;
}

}  // namespace exnode::cli
