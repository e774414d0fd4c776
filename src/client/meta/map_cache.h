#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

#include "exnode/cluster_view.h"

namespace exnode::client {

/// Holds the newest cluster map that a process has seen. Thread-safe.
class MapCache {
 public:
  /// Returns null before the first map.
  std::shared_ptr<const ClusterView> get_view() const {
    const std::lock_guard lock(mutex_);
    return view_;
  }
  /// These return 0 before the first map.
  uint64_t get_version() const { return version_; }
  uint64_t get_cluster_id() const { return cluster_id_; }

  /// Keeps `map` if it is newer and of the same cluster.
  void offer_map(pb::ClusterMap map) {
    offer_view(std::make_shared<const ClusterView>(std::move(map)));
  }
  void offer_view(std::shared_ptr<const ClusterView> view) {
    const pb::ClusterMap& offered = view->get_map();
    const std::lock_guard lock(mutex_);
    if (offered.version() <= version_ || (view_ && offered.cluster_id() != cluster_id_)) return;
    view_.swap(view);
    cluster_id_ = offered.cluster_id();
    version_ = offered.version();
    changed_.notify_all();
  }

  /// Returns false if the version is still below `version` at `deadline`.
  bool wait_for_version(uint64_t version, TimePoint deadline) const {
    std::unique_lock lock(mutex_);
    return changed_.wait_until(lock, deadline, [&] { return version_ >= version; });
  }

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::shared_ptr<const ClusterView> view_;
  std::atomic<uint64_t> version_ = 0;
  std::atomic<uint64_t> cluster_id_ = 0;
};

}  // namespace exnode::client
