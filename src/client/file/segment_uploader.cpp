#include "client/file/segment_uploader.h"

#include "client/data/buffer_queue.h"
#include "exnode/placement.h"
#include "exnode/space.h"

namespace exnode::client {
namespace {

/// Uploads of this size would delay the syncs of small files in a shared segment.
constexpr uint64_t kMinUnsharedLength = 4 * kMiB;
// An open segment keeps the space of deleted bytes, and its capabilities expire.
constexpr Duration kMaxIdleTime = 3s;
constexpr Duration kMaxSegmentAge = 60s;
constexpr Duration kClusterRefreshTimeout = 5s;

}  // namespace

SegmentUploader::SegmentUploader(MetaClient& meta, DepotPool& depots, rpc::Runtime& runtime)
    : meta_(meta), depots_(depots), reservations_(meta, depots, runtime) {}

Result<pb::Policy> SegmentUploader::get_placeable_policy(PolicyId policy_id) {
  auto cluster = meta_.get_cluster();
  if (cluster->find_policy(policy_id) == nullptr) {
    cluster = TRY(meta_.refresh_cluster(kClusterRefreshTimeout));
  }
  const pb::Policy* policy = cluster->find_policy(policy_id);
  if (policy == nullptr) {
    return make_error(ErrorCode::kPolicyUnsatisfiable, "policy {} does not exist", policy_id);
  }
  TRY(check_placeable(*policy, *cluster));
  return *policy;
}

Result<Upload> SegmentUploader::start_upload(StreamId stream, Account account, const ByteMap& bytes,
                                             const std::stop_token& stop_token) {
  const pb::Policy policy = TRY(get_placeable_policy(account.policy));
  const SegmentGeometry geometry{policy.data_count(), policy.parity_count(), policy.cell_size()};
  const uint64_t staged_length =
      geometry.is_mirror() ? 0 : bytes.get_byte_count() % geometry.get_stripe_size();
  BufferQueue queue;
  for (const auto& [offset, buffer] : bytes.get_pieces()) queue.add_buffers({buffer});

  Upload upload;
  for (const bool is_staged : {false, true}) {
    uint64_t length = is_staged ? staged_length : queue.get_size() - staged_length;
    const SlotKey key{is_staged ? kSharedOwner : stream,
                      {get_shard(stream.inode), account.policy, is_staged}};
    // Coded and staged bytes get half of kMaxUploadParts each.
    const uint64_t unit = is_staged || geometry.is_mirror() ? 1 : geometry.get_stripe_size();
    const uint64_t min_length = (length / unit / (kMaxUploadParts / 2) + 1) * unit;
    while (length > 0) {
      UploadPart part =
          TRY(claim_part(key, policy, account, std::min(min_length, length), length, stop_token));
      part.segment_offset =
          TRY(part.segment->writer.append(queue.take_bytes(part.length), stop_token));
      TRY(part.segment->writer.start_sync(stop_token));
      length -= part.length;
      upload.push_back(std::move(part));
    }
  }
  return upload;
}

Result<Upload> SegmentUploader::wait_for_upload(Upload upload, const std::stop_token& stop_token) {
  for (UploadPart& part : upload) {
    auto progress =
        part.segment->writer.wait_for_sync(part.segment_offset + part.length, stop_token);
    if (!progress && progress.error().code == ErrorCode::kCapabilityExpired) {
      abandon_segments(upload);
    }
    part.progress = TRY(std::move(progress));
  }
  return upload;
}

void SegmentUploader::abandon_segments(const Upload& upload) {
  for (const UploadPart& part : upload) {
    if (!part.segment->is_abandoned.exchange(true)) {
      reservations_.discard_prefetched(get_shard(part.segment->writer.get_segment().id()));
    }
  }
}

bool SegmentUploader::is_usable(const OpenSegment& segment) const {
  const pb::Segment& record = segment.writer.get_segment();
  const Duration max_age = std::min(kMaxSegmentAge, meta_.get_cluster()->get_lease_period() / 2);
  return Clock::now() - segment.creation_time < max_age && !segment.is_abandoned &&
         !segment.writer.has_failed() && !segment.reservation->is_closed() &&
         !depots_.should_avoid(record);
}

Result<UploadPart> SegmentUploader::claim_part(SlotKey key, const pb::Policy& policy,
                                               Account account, uint64_t min_length,
                                               uint64_t max_length,
                                               const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!slots_.contains(key) &&
      (max_length < kMinUnsharedLength || !unshared_segments_.has_capacity(account))) {
    key.first = kSharedOwner;
  }
  const auto is_settled = [&] {
    const auto slot = slots_.find(key);
    return slot == slots_.end() || slot->second.segment != nullptr;
  };
  if (!segment_opened_.wait(lock, stop_token, is_settled)) {
    return make_error(ErrorCode::kCancelled, "write cancelled");
  }
  Slot& slot = slots_[key];
  if (key.first != kSharedOwner && !slot.charge)
    slot.charge.emplace(unshared_segments_, account, 1);
  if (!slot.segment || slot.remaining_length < min_length || !is_usable(*slot.segment)) {
    slot.segment = nullptr;
    lock.unlock();
    auto reservation = reservations_.acquire(key.second, stop_token);
    const uint64_t segment_length =
        get_max_segment_length(policy, *meta_.get_cluster(), key.second.is_staged);
    lock.lock();
    segment_opened_.notify_all();
    if (!reservation) {
      slots_.erase(key);
      return std::unexpected(std::move(reservation.error()));
    }
    slot.segment = std::make_shared<OpenSegment>(
        depots_, std::move(*reservation),
        key.first == kSharedOwner ? Transfer::kSmallAppend : Transfer::kAppend);
    slot.remaining_length = std::max(segment_length, min_length);
  }
  slot.last_use_time = Clock::now();
  const uint64_t length = std::min(max_length, slot.remaining_length);
  slot.remaining_length -= length;
  return UploadPart{.segment = slot.segment, .length = length};
}

void SegmentUploader::close_file_segments(InodeId inode) {
  const std::lock_guard lock(mutex_);
  for (auto slot = slots_.lower_bound({{inode}, {}});
       slot != slots_.end() && slot->first.first.inode == inode;) {
    slot = slot->second.segment ? slots_.erase(slot) : std::next(slot);
  }
}

void SegmentUploader::close_idle_segments() {
  const std::lock_guard lock(mutex_);
  std::erase_if(slots_, [now = Clock::now()](const auto& entry) {
    return entry.second.segment && now - entry.second.last_use_time > kMaxIdleTime;
  });
}

}  // namespace exnode::client
