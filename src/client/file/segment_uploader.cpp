#include "client/file/segment_uploader.h"

#include "client/data/buffer_queue.h"
#include "common/metrics.h"
#include "exnode/placement.h"
#include "exnode/rule_choice.h"
#include "exnode/space.h"

namespace exnode::client {
namespace {

/// Uploads of this size would delay the syncs of small files in a shared segment.
constexpr uint64_t kMinUnsharedLength = 4 * kMiB;
// An open segment keeps the space of deleted bytes, and its capabilities expire.
constexpr Duration kMaxIdleTime = 3s;
constexpr Duration kMaxSegmentAge = 60s;
constexpr Duration kClusterRefreshTimeout = 5s;

/// An upload is short if its length is in this range and it ends within a stripe. Smaller ones are
/// always staged, for their latency; of longer ones, at most a third is.
constexpr uint64_t kMinPackedLength = 64 * kKiB;
constexpr uint64_t kMaxPackedStripes = 2;
/// A short upload is packed if others of this total length are pending. By Little's law, its stripe
/// then fills within half the latency of an upload (journal/packed-stripes.md).
constexpr uint64_t kMinPendingStripes = 2;
constexpr Duration kMinStripeWait = 10ms;
constexpr Duration kMaxStripeWait = 250ms;

/// Excludes the bytes of an incomplete stripe, which have not been sent.
uint64_t get_coded_length(const SegmentWriter& writer) {
  const SegmentGeometry geometry = get_geometry(writer.get_segment());
  const uint64_t length = writer.get_length();
  return geometry.is_mirror() ? length : length - length % geometry.get_stripe_size();
}

}  // namespace

OpenSegment::~OpenSegment() { reservation->set_written_length(get_coded_length(writer)); }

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
  Result<pb::Policy> placeable_policy = get_placeable_policy(account.policy);
  if (!placeable_policy && placeable_policy.error().code == ErrorCode::kNoSpace) {
    // Only the shard knows whether a watermark is freeing space, or has just done so.
    const auto cluster = meta_.get_cluster();
    const pb::Policy* full_policy = cluster->find_policy(account.policy);
    if (full_policy != nullptr &&
        find_watermark(cluster->get_map().rule_set(), *full_policy) >= 0) {
      TRY(reservations_.acquire({get_shard(stream.inode), account.policy, false}, stop_token));
      placeable_policy = *full_policy;
    }
  }
  const pb::Policy policy = TRY(std::move(placeable_policy));
  const SegmentGeometry geometry{policy.data_count(), policy.parity_count(), policy.cell_size()};
  const uint64_t unit = geometry.is_mirror() ? 1 : geometry.get_stripe_size();
  const uint64_t length = bytes.get_byte_count();
  SegmentClass segment_class{get_shard(stream.inode), account.policy, false};
  BufferList buffers;
  for (const auto& [offset, buffer] : bytes.get_pieces()) buffers.push_back(buffer);
  BufferQueue queue;
  queue.add_buffers(buffers);

  uint64_t staged_length = length % unit;
  bool is_packed = false;
  std::shared_ptr<void> registration;
  if (staged_length > 0 && length >= kMinPackedLength && length < kMaxPackedStripes * unit) {
    std::atomic<uint64_t>& pending_bytes = get_pending_bytes(segment_class);
    is_packed = pending_bytes.fetch_add(length) >= kMinPendingStripes * unit;
    registration = {&pending_bytes, [length](auto* counter) { *counter -= length; }};
  }

  Upload upload;
  if (is_packed) {
    TRY(send_parts({kPackedOwner, segment_class}, policy, account, buffers, 1, upload, stop_token));
    staged_length = wait_for_stripe(upload.back(), segment_class, stop_token);
    upload.back().length -= staged_length;
    if (upload.back().length == 0) upload.pop_back();
    queue.take_bytes(length - staged_length);
  } else {
    TRY(send_parts({stream, segment_class}, policy, account,
                   queue.take_bytes(length - staged_length), unit, upload, stop_token));
  }
  segment_class.is_staged = true;
  TRY(send_parts({kSharedOwner, segment_class}, policy, account, queue.take_bytes(staged_length), 1,
                 upload, stop_token));
  static auto& staged_counter = get_counter(
      "exnode_client_staged_bytes_total", "Bytes that were uploaded as copies, to be coded later.");
  staged_counter.Increment(static_cast<double>(staged_length));
  if (registration) upload.back().registration = std::move(registration);
  return upload;
}

Status SegmentUploader::send_parts(SlotKey key, const pb::Policy& policy, Account account,
                                   const BufferList& bytes, uint64_t unit, Upload& upload,
                                   const std::stop_token& stop_token) {
  BufferQueue queue;
  queue.add_buffers(bytes);
  // Coded and staged bytes get half of kMaxUploadParts each. Packed bytes fill a segment to its
  // end, which completes its last stripe.
  const uint64_t min_length =
      key.first == kPackedOwner ? 1 : (queue.get_size() / unit / (kMaxUploadParts / 2) + 1) * unit;
  while (const uint64_t length = queue.get_size()) {
    UploadPart part =
        TRY(claim_part(key, policy, account, std::min(min_length, length), length, stop_token));
    part.segment_offset =
        TRY(part.segment->writer.append(queue.take_bytes(part.length), stop_token));
    TRY(part.segment->writer.start_sync(stop_token));
    upload.push_back(std::move(part));
  }
  return {};
}

std::atomic<uint64_t>& SegmentUploader::get_pending_bytes(const SegmentClass& segment_class) {
  const std::lock_guard lock(mutex_);
  return pending_bytes_[segment_class];
}

uint64_t SegmentUploader::wait_for_stripe(const UploadPart& part, const SegmentClass& segment_class,
                                          const std::stop_token& stop_token) {
  const SegmentWriter& writer = part.segment->writer;
  const uint64_t stripe_size = get_geometry(writer.get_segment()).get_stripe_size();
  const uint64_t end = part.segment_offset + part.length;
  const auto is_complete = [&] { return get_coded_length(writer) >= end; };
  const std::atomic<uint64_t>& pending_bytes = get_pending_bytes(segment_class);
  const TimePoint deadline = Clock::now() + kMaxStripeWait;
  std::unique_lock lock(mutex_);
  bytes_packed_.notify_all();
  for (bool expects_bytes = true; expects_bytes && !stop_token.stop_requested();) {
    expects_bytes = pending_bytes >= stripe_size + part.length && Clock::now() < deadline;
    if (bytes_packed_.wait_for(lock, stop_token, kMinStripeWait, is_complete)) return 0;
  }
  return std::min(part.length, end % stripe_size);
}

Result<Upload> SegmentUploader::wait_for_upload(Upload upload, const std::stop_token& stop_token) {
  for (UploadPart& part : upload) {
    auto progress =
        part.segment->writer.wait_for_sync(part.segment_offset + part.length, stop_token);
    if (!progress && progress.error().code == ErrorCode::kCapabilityExpired) {
      abandon_segments(upload);
    }
    part.progress = TRY(std::move(progress));
    part.registration = nullptr;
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
  if (key.first != kPackedOwner && !slots_.contains(key) &&
      (max_length < kMinUnsharedLength || !unshared_segments_.has_capacity(account))) {
    key.first = kSharedOwner;
  }
  const auto can_proceed = [&] {
    const auto slot = slots_.find(key);
    return slot == slots_.end() || slot->second.segment != nullptr;
  };
  if (!segment_opened_.wait(lock, stop_token, can_proceed)) {
    return make_error(ErrorCode::kCancelled, "write cancelled");
  }
  Slot& slot = slots_[key];
  if (key.first.inode != 0 && !slot.charge) slot.charge.emplace(unshared_segments_, account, 1);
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
