#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "meta/layout/exnode_trim.h"
#include "meta/layout/keys.h"
#include "support/layout_cluster.h"

namespace exnode::meta {
namespace {

/// Each written byte gets a unique value, and a hole is 0.
using Bytes = std::vector<uint32_t>;

constexpr uint64_t kMaxOffset = 3000;

/// Applies random operations to the real state machine and to plain arrays.
class Model {
 public:
  Model() {
    for (int index = 0; index < 2; ++index) files_[cluster_.create_file()];
  }

  void run_step(uint64_t seed) {
    random_.seed(seed);
    const InodeId inode = std::next(files_.begin(), int(draw(files_.size())))->first;
    const uint64_t choice = draw(100);
    if (choice < 35) {
      write_extents(inode, choice < 8);
    } else if (choice < 50) {
      resize_file(inode);
    } else if (choice < 65) {
      copy_range(inode);
    } else if (choice < 80) {
      swap_copy();
    } else if (choice < 84) {
      cluster_.set_policy(inode, 1 + draw(3));
    } else if (choice < 86) {
      cluster_.delete_file(inode);
      files_.erase(inode);
      files_[cluster_.create_file()];
      std::erase_if(copies_, [&](const auto& copy) { return copy.files(0).inode() == inode; });
    } else if (choice < 89) {
      cluster_.shards.restart_leader(LayoutCluster::kShard);
      cluster_.restart_depot(1 + draw(cluster_.depots.size()));
    } else {
      cluster_.shards.advance_time(100ms * draw(12));
      cluster_.renew_all_depots();
    }
    check_files();
  }

  /// Checks that exactly the referenced allocations remain, and nothing after the files' deletion.
  void check_reclamation() {
    cluster_.run_lease_period();
    size_t referenced_count = 0;
    for (const auto& [id, live_bytes] : check_files()) {
      const pb::Segment segment = find_segment(cluster_.get_store(), id)->segment();
      for (int index = 0; index < segment.fragments_size(); ++index) {
        referenced_count += get_fragment_length(segment, index) > 0 ? 1 : 0;
      }
    }
    RC_ASSERT(cluster_.count_stored_allocations() == referenced_count);
    RC_ASSERT(cluster_.list_index(scan_damaged_segments).empty());
    for (const auto& [inode, bytes] : files_) cluster_.delete_file(inode);
    cluster_.run_lease_period();
    RC_ASSERT(cluster_.count_stored_allocations() == 0U);
    RC_ASSERT(cluster_.is_layout_empty());
  }

 private:
  uint64_t draw(uint64_t bound) { return random_() % bound; }

  bool is_open(SegmentId id) const {
    const auto record = find_segment(cluster_.get_store(), id);
    return record && record->is_open();
  }

  /// Writes through a segment that files share, which may be closed or have an outdated policy.
  void write_extents(InodeId inode, bool is_append) {
    const PolicyId policy = cluster_.get_inode(inode).policy();
    if (!write_segment_ || draw(4) == 0) write_segment_ = cluster_.reserve_segment(policy, true);
    Bytes& stored = segment_bytes_[write_segment_->id()];
    std::vector<Extent> extents;
    const uint64_t max_length = std::array{2, 2, 20, 1500}[draw(4)];
    uint64_t offset = is_append ? 0 : draw(kMaxOffset);
    for (uint64_t count = 1 + draw(1500 / max_length); count > 0; --count) {
      extents.push_back({offset, 1 + draw(max_length), write_segment_->id(), stored.size()});
      for (uint64_t index = 0; index < extents.back().length; ++index)
        stored.push_back(++last_value_);
      offset = extents.back().get_end() + draw(3);
    }
    std::optional<ErrorCode> expected_error;
    if (write_segment_->policy() != policy) expected_error = ErrorCode::kPolicyChanged;
    if (!is_open(write_segment_->id())) expected_error = ErrorCode::kReservationClosed;
    const auto reply = cluster_.commit_extents(
        inode, cluster_.store_bytes(*write_segment_, stored.size()), extents, is_append);
    RC_ASSERT(get_error_code(reply) == expected_error);
    if (!reply) return write_segment_.reset();

    Bytes& file = files_[inode];
    const uint64_t base_offset = is_append ? file.size() : 0;
    file.resize(std::max(file.size(), base_offset + extents.back().get_end()));
    for (const Extent& extent : extents) {
      std::copy_n(&stored[extent.segment_offset], extent.length,
                  &file[base_offset + extent.offset]);
    }
  }

  void resize_file(InodeId inode) {
    Bytes& file = files_[inode];
    const auto mode = pb::ResizeRequest::Mode(draw(3));
    const uint64_t offset = draw(kMaxOffset);
    const uint64_t length = draw(kMaxOffset);
    cluster_.resize_file(inode, mode, offset, length);
    // SnapshotModelTest interleaves other commands with the steps of a trim.
    RC_ASSERT(cluster_.shards.run_until([&] { return !has_trim(cluster_.get_store(), inode); }));
    if (mode == pb::ResizeRequest::MODE_PUNCH_HOLE) {
      for (uint64_t index = offset; index < std::min(offset + length, file.size()); ++index) {
        file[index] = 0;
      }
    } else if (mode == pb::ResizeRequest::MODE_TRUNCATE || offset > file.size()) {
      file.resize(offset);
    }
  }

  /// Copies as a migrator does, and keeps the swap for later steps.
  void copy_range(InodeId inode) {
    ExtentMap extents;
    for (const Extent& extent : cluster_.read_extents(inode)) extents.insert(extent);
    const uint64_t begin = draw(kMaxOffset / 2);
    const std::vector<Extent> sources = extents.query(begin, begin + draw(2 * kMaxOffset));
    if (sources.empty()) return;
    const pb::Segment target = cluster_.reserve_segment(cluster_.get_inode(inode).policy());
    Bytes& stored = segment_bytes_[target.id()];
    pb::SwapRequest& request = copies_.emplace_back();
    for (const Extent& source : sources) {
      add_swap_range(request, inode, source, target.id(), stored.size());
      std::copy_n(&segment_bytes_.at(source.segment)[source.segment_offset], source.length,
                  std::back_inserter(stored));
    }
    *request.add_progress() = cluster_.store_bytes(target, stored.size());
    if (draw(2) == 0) request.add_finished_reservations(target.id());
  }

  /// Sends a stale or repeated swap, which must remap exactly the bytes that are unchanged.
  void swap_copy() {
    if (copies_.empty()) return;
    const pb::SwapRequest& request =
        copies_[copies_.size() - 1 - draw(std::min(copies_.size(), 3UL))];
    const InodeId inode = request.files(0).inode();
    const SegmentId target = request.progress(0).segment();
    const uint64_t unchanged_bytes = count_unchanged_bytes(request.files(0));
    const pb::Inode before = cluster_.get_inode(inode);
    const bool is_allowed =
        is_open(target) &&
        find_segment(cluster_.get_store(), target)->segment().policy() == before.policy();
    cluster_.shards.invalidated.clear();

    const auto reply = cluster_.call(op::kSwap, request);

    RC_ASSERT(reply || (!is_allowed && reply.error().code == ErrorCode::kReservationClosed));
    RC_ASSERT((reply ? reply->files(0).swapped_bytes() : 0) == (is_allowed ? unchanged_bytes : 0));
    RC_ASSERT(count_unchanged_bytes(request.files(0)) == (is_allowed ? 0 : unchanged_bytes));
    RC_ASSERT(cluster_.get_inode(inode).SerializeAsString() == before.SerializeAsString());
    RC_ASSERT(cluster_.shards.invalidated.empty());
  }

  uint64_t count_unchanged_bytes(const pb::FileSwap& file) {
    using Location = std::pair<SegmentId, uint64_t>;
    std::vector<Location> locations(files_[file.inode()].size());
    for (const Extent& extent : cluster_.read_extents(file.inode())) {
      for (uint64_t index = 0; index < extent.length; ++index) {
        locations.at(extent.offset + index) = {extent.segment, extent.segment_offset + index};
      }
    }
    uint64_t count = 0;
    for (const pb::SwapRange& range : file.ranges()) {
      const Extent source = from_proto(range.source());
      for (uint64_t index = 0; index < source.length && source.offset + index < locations.size();
           ++index) {
        const Location copied{source.segment, source.segment_offset + index};
        count += locations[source.offset + index] == copied ? 1 : 0;
      }
    }
    return count;
  }

  /// Returns the live bytes of each referenced segment.
  std::map<SegmentId, uint64_t> check_files() {
    std::map<SegmentId, uint64_t> live_bytes;
    for (const auto& [id, expected] : files_) {
      const pb::Inode inode = cluster_.get_inode(id);
      Bytes actual(inode.size());
      std::set<SegmentId> segments;
      for (const Extent& extent : cluster_.read_extents(id)) {
        RC_ASSERT(extent.get_end() <= inode.size());
        std::copy_n(&segment_bytes_.at(extent.segment)[extent.segment_offset], extent.length,
                    &actual[extent.offset]);
        live_bytes[extent.segment] += extent.length;
        segments.insert(extent.segment);
      }
      RC_ASSERT(std::ranges::equal(actual, expected));
      RC_ASSERT(inode.mapped_bytes() == expected.size() - std::ranges::count(expected, 0U));
      for (const SegmentId segment : segments) check_referenced_segment(segment, id);
    }
    // The extents of a deleted file count as live until they are purged.
    if (has_pending_purge()) return live_bytes;
    std::vector<SegmentId> sparse_segments;
    scan_segments(cluster_.get_store(), 0, [&](const pb::SegmentRecord& record) {
      const auto entry = live_bytes.find(record.segment().id());
      RC_ASSERT(record.live_bytes() == (entry == live_bytes.end() ? 0 : entry->second));
      RC_ASSERT(record.uncommitted_bytes() == 0U ||
                segment_bytes_[record.segment().id()].size() > record.segment().length());
      if (!record.is_open() && record.live_bytes() > 0 &&
          2 * record.live_bytes() < get_written_length(record)) {
        sparse_segments.push_back(record.segment().id());
      }
      return true;
    });
    RC_ASSERT(cluster_.list_index(scan_sparse_segments) == sparse_segments);
    return live_bytes;
  }

  bool has_pending_purge() const {
    bool is_found = false;
    const Key table = make_layout_key(LayoutTable::kDeletedExnodes);
    cluster_.get_store().scan(table, table, [&](auto, auto) { return !(is_found = true); });
    return is_found;
  }

  /// Checks P5 and the segment's list of inodes.
  void check_referenced_segment(SegmentId id, InodeId inode) {
    const auto record = find_segment(cluster_.get_store(), id);
    RC_ASSERT(record.has_value());
    RC_ASSERT(std::ranges::count(list_segment_inodes(cluster_.get_store(), *record), inode) == 1);
    const pb::Segment& segment = record->segment();
    for (int index = 0; index < segment.fragments_size(); ++index) {
      const pb::Fragment& fragment = segment.fragments(index);
      const auto stored = cluster_.depots[fragment.depot()].find_allocation(fragment.allocation());
      RC_ASSERT((stored ? stored->length : 0) >= get_fragment_length(segment, index));
    }
  }

  LayoutCluster cluster_;
  std::mt19937_64 random_;
  std::map<InodeId, Bytes> files_;
  std::map<SegmentId, Bytes> segment_bytes_;
  std::optional<pb::Segment> write_segment_;
  std::vector<pb::SwapRequest> copies_;
  uint32_t last_value_ = 0;
};

TEST(LayoutModelTest, MatchesByteArraysUnderWritesResizesAndStaleSwaps) {
  EXPECT_TRUE(rc::check([] {
    const auto seed_generator =
        rc::gen::noShrink(rc::gen::resize(100, rc::gen::arbitrary<uint64_t>()));
    const auto seeds =
        *rc::gen::scale(3.0, rc::gen::container<std::vector<uint64_t>>(seed_generator));
    Model model;
    for (const uint64_t seed : seeds) model.run_step(seed);
    model.check_reclamation();
  }));
}

}  // namespace
}  // namespace exnode::meta
