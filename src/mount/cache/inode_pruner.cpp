#include "mount/cache/inode_pruner.h"

#include <linux/fuse.h>
#include <sys/uio.h>

namespace exnode::mount {
namespace {

/// A sweep of all stripes takes 15 s, so an inode is pruned 15 to 30 s after its last use.
constexpr Duration kStripeInterval = 250ms;
constexpr int kNotifyPrune = 9;

/// Of FUSE_NOTIFY_PRUNE, which libfuse lacks. The node IDs follow.
struct PruneHeader {
  fuse_out_header header;
  uint32_t count = 0;
  uint32_t padding = 0;
  uint64_t spare = 0;
};

/// The kernel skips the nodes that are in use, and takes no directory's lock.
bool prune_nodes(int fuse_descriptor, std::vector<NodeId> nodes) {
  const size_t node_bytes = nodes.size() * sizeof(NodeId);
  PruneHeader header{
      {.len = static_cast<uint32_t>(sizeof(PruneHeader) + node_bytes), .error = kNotifyPrune},
      static_cast<uint32_t>(nodes.size())};
  const std::array parts{iovec{&header, sizeof header}, iovec{nodes.data(), node_bytes}};
  return writev(fuse_descriptor, parts.data(), parts.size()) >= 0;
}

}  // namespace

std::jthread start_inode_pruner(int fuse_descriptor, KernelInodes& inodes, DirectoryNodes& nodes,
                                SelfClient& self_client) {
  return std::jthread([&, fuse_descriptor](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "inode-pruner");
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any timer;
    for (size_t stripe_number = 0; !stop_token.stop_requested(); ++stripe_number) {
      timer.wait_for(lock, stop_token, kStripeInterval, [] { return false; });
      std::vector<NodeId> idle_nodes;
      for (const InodeId inode : inodes.sweep_stripe(stripe_number)) {
        std::ranges::copy(nodes.list_nodes(inode), std::back_inserter(idle_nodes));
      }
      if (idle_nodes.empty()) continue;
      self_client.pin_index(stop_token);
      if (!prune_nodes(fuse_descriptor, std::move(idle_nodes)) && errno == EINVAL) return;
    }
  });
}

}  // namespace exnode::mount
