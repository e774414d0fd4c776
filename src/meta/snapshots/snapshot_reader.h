#pragma once

#include <vector>

#include "meta/namespace/old_records.h"

namespace exnode::meta {

/// The inodes, directory entries and extended attributes of a shard, as they were in a snapshot.
/// Other tables are live. The prefix of a scan of entries must name a directory.
class SnapshotReader final : public Reader {
 public:
  /// Fails with kIo unless the shard has the snapshot. `live` must outlive the result.
  static Result<SnapshotReader> open(const Reader& live, uint64_t snapshot);

  std::optional<std::string> get(const Key& key) const override;
  void scan(const Key& prefix, const Key& start, Visitor visitor) const override;

  /// Returns the IDs of the snapshot and of all later ones, in ascending order.
  const std::vector<uint64_t>& get_snapshot_ids() const { return snapshot_ids_; }

 private:
  explicit SnapshotReader(const Reader& live) : live_(live) {}

  const Reader& live_;
  InodeId first_new_inode_ = 0;
  std::vector<uint64_t> snapshot_ids_;
};

}  // namespace exnode::meta
