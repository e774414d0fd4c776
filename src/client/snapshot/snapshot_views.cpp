#include "client/snapshot/snapshot_views.h"

namespace exnode::client {
namespace {

constexpr size_t kMaxViewCount = 2;
constexpr uint64_t kMaxReadCacheBytes = 32 * kMiB;

}  // namespace

SnapshotViews::View::View(const SnapshotViews& owner, uint64_t id)
    : snapshot(id), meta(create_snapshot_client(owner.live_, id)), owner_(owner) {}

FileIo& SnapshotViews::View::get_file_io() {
  std::call_once(file_io_flag_, [&] {
    file_io_ = create_file_io(*meta, names, owner_.config_, owner_.runtime_, owner_.credentials_);
  });
  return *file_io_;
}

SnapshotViews::SnapshotViews(MetaClient& live, MountConfig config, rpc::Runtime& runtime,
                             const rpc::Credentials& credentials)
    : live_(live), config_(std::move(config)), runtime_(runtime), credentials_(credentials) {
  config_.mount_point.clear();  // Its log of lost writes belongs to the live file system.
  config_.read_cache_bytes = std::min(config_.read_cache_bytes, kMaxReadCacheBytes);
}

std::shared_ptr<SnapshotViews::View> SnapshotViews::get_view(uint64_t snapshot) {
  std::shared_ptr<View>
      evicted_view;  // Its destruction waits for threads, so it outlives the lock.
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(views_, snapshot, &View::snapshot);
  if (found != views_.end()) {
    views_.splice(views_.begin(), views_, found);
  } else {
    views_.push_front(std::make_shared<View>(*this, snapshot));
  }
  if (views_.size() > kMaxViewCount) {
    evicted_view = std::move(views_.back());
    views_.pop_back();
  }
  return views_.front();
}

}  // namespace exnode::client
