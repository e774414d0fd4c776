#pragma once

#include "work_fixture.h"

namespace exnode::meta {

/// Adds segments that hold many small files of shard 0.
class PackedTest : public WorkTest {
 protected:
  static constexpr uint64_t kFileSize = 1000;
  static constexpr size_t kFileCount = 600;

  struct PackedSegment {
    SegmentId id = 0;
    std::vector<InodeId> files;
  };

  /// Names each file by `prefix` and its index, and spreads the files over `directories`.
  PackedSegment create_packed_files(const std::vector<InodeId>& directories,
                                    size_t file_count = kFileCount, bool is_staged = false,
                                    const std::string& prefix = "f") {
    const pb::Segment segment = reserve_segment(0, get_inode(directories[0]).policy(), is_staged);
    PackedSegment packed{segment.id()};
    for (size_t index = 0; index < file_count; ++index) {
      pb::CommitWriteRequest request;
      request.set_inode(
          create_file(directories[index % directories.size()], prefix + std::to_string(index), 0));
      *request.add_progress() = make_progress(segment, (index + 1) * kFileSize);
      *request.add_extents() = to_proto(Extent{0, kFileSize, segment.id(), index * kFileSize});
      call(op::kCommitWrite, 0, request);
      packed.files.push_back(request.inode());
    }
    close_reservation(segment.id());
    return packed;
  }

  size_t count_migrated(const std::vector<InodeId>& files, PolicyId policy) {
    return std::ranges::count_if(files, [&](InodeId file) { return is_migrated(file, policy); });
  }

  /// Returns the stored keys and values under `prefix`.
  std::map<std::string, std::string> read_records(const Key& prefix) {
    std::map<std::string, std::string> records;
    shards_.get_store(0).scan(prefix, prefix, [&](std::string_view key, std::string_view value) {
      return records.emplace(key, value).second;
    });
    return records;
  }

  InodeId tree_ = create_directory(kRootInode, "tree", 0);
};

}  // namespace exnode::meta
