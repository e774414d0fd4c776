#include "client/file/segment_uploader.h"

#include "client/data/buffer_queue.h"
#include "exnode/placement.h"

namespace exnode::client {
namespace {

/// Uploads of this size would delay the syncs of small files in a shared segment.
constexpr uint64_t kMinUnsharedLength = 4 * kMiB;
constexpr uint64_t kMaxFragmentLength = 64 * kMiB;
// An open segment keeps the space of deleted bytes, and its capabilities expire.
constexpr Duration kMaxIdleTime = 3s;
constexpr Duration kMaxSegmentAge = 60s;
constexpr Duration kClusterRefreshTimeout = 5s;
/// A full tier rarely recovers within seconds, so kNoSpace gets this fraction of the timeout.
constexpr int kNoSpaceTimeoutDivisor = 4;
/// An overloaded cluster still stores bytes, so kBusy gets this multiple of the timeout.
constexpr int kOverloadTimeoutFactor = 15;

}  // namespace

SegmentUploader::SegmentUploader(MetaClient& meta, DepotPool& depots, rpc::Runtime& runtime,
                                 Duration write_timeout)
    : meta_(meta),
      depots_(depots),
      write_timeout_(write_timeout),
      reservations_(meta, depots, runtime) {}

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

Result<Upload> SegmentUploader::start_upload(StreamId stream, PolicyId policy_id,
                                             const ByteMap& bytes,
                                             const std::stop_token& stop_token) {
  const pb::Policy policy = TRY(get_placeable_policy(policy_id));
  const SegmentGeometry geometry{policy.data_count(), policy.parity_count(), policy.cell_size()};
  const uint64_t staged_length =
      geometry.is_mirror() ? 0 : bytes.get_byte_count() % geometry.get_stripe_size();
  BufferQueue queue;
  for (const auto& [offset, buffer] : bytes.get_pieces()) queue.add_buffers({buffer});

  Upload upload;
  for (const bool is_staged : {false, true}) {
    const uint64_t length = is_staged ? staged_length : queue.get_size() - staged_length;
    if (length == 0) continue;
    const SlotKey key{is_staged ? kSharedOwner : stream,
                      {get_shard(stream.inode), policy_id, is_staged}};
    auto segment = TRY(get_segment(key, length, stop_token));
    const uint64_t offset = TRY(segment->writer.append(queue.take_bytes(length), stop_token));
    TRY(segment->writer.start_sync(stop_token));
    upload.push_back({std::move(segment), offset, length});
  }
  const std::lock_guard lock(mutex_);
  outages_.erase(policy_id);
  return upload;
}

Status SegmentUploader::wait_for_upload(Upload& upload, const std::stop_token& stop_token) {
  for (UploadPart& part : upload) {
    auto progress =
        part.segment->writer.wait_for_sync(part.segment_offset + part.length, stop_token);
    if (!progress && progress.error().code == ErrorCode::kCapabilityExpired) {
      abandon_segments(upload);
    }
    part.progress = TRY(std::move(progress));
  }
  return {};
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
  return segment.writer.get_length() < kMaxFragmentLength * record.data_count() &&
         Clock::now() - segment.creation_time < max_age && !segment.is_abandoned &&
         !segment.writer.has_failed() && !segment.reservation->is_closed() &&
         !depots_.should_avoid(record);
}

Result<std::shared_ptr<OpenSegment>> SegmentUploader::get_segment(
    SlotKey key, uint64_t length, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (length < kMinUnsharedLength && !slots_.contains(key)) key.first = kSharedOwner;
  const auto is_settled = [&] {
    const auto slot = slots_.find(key);
    return slot == slots_.end() || slot->second.segment != nullptr;
  };
  if (!segment_opened_.wait(lock, stop_token, is_settled)) {
    return make_error(ErrorCode::kCancelled, "write cancelled");
  }
  Slot& slot = slots_[key];
  if (!slot.segment || !is_usable(*slot.segment)) {
    slot.segment = nullptr;
    lock.unlock();
    auto reservation = reservations_.acquire(key.second, stop_token);
    lock.lock();
    segment_opened_.notify_all();
    if (!reservation) {
      slots_.erase(key);
      return std::unexpected(std::move(reservation.error()));
    }
    slot.segment = std::make_shared<OpenSegment>(
        depots_, std::move(*reservation),
        key.first == kSharedOwner ? Transfer::kSmallAppend : Transfer::kAppend);
  }
  slot.last_use_time = Clock::now();
  return slot.segment;
}

bool SegmentUploader::should_retry(PolicyId policy, const Error& error,
                                   TimePoint first_failure_time) {
  const TimePoint now = Clock::now();
  if (error.code == ErrorCode::kBusy) {
    return now - first_failure_time < kOverloadTimeoutFactor * write_timeout_;
  }
  const bool is_full = error.code == ErrorCode::kNoSpace;
  if (is_full || error.code == ErrorCode::kPolicyUnsatisfiable) {
    const std::lock_guard lock(mutex_);
    Outage& outage = outages_.try_emplace(policy, Outage{now, now}).first->second;
    if (now - outage.last_failure_time > write_timeout_) outage.start_time = now;
    outage.last_failure_time = now;
    first_failure_time = std::min(first_failure_time, outage.start_time);
  }
  return now - first_failure_time < write_timeout_ / (is_full ? kNoSpaceTimeoutDivisor : 1);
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
