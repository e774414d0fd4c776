#include "client/data/segment_writer.h"

#include "client/data/append_window.h"
#include "client/data/stripe_encoder.h"
#include "common/sleep.h"

namespace exnode::client {
namespace {

constexpr Duration kStripePollInterval = 1ms;

}  // namespace

SegmentWriter::SegmentWriter(DepotPool& depots, pb::Segment segment, pb::Priority priority,
                             Transfer transfer)
    : segment_(std::move(segment)),
      geometry_(get_geometry(segment_)),
      window_(std::make_shared<AppendWindow>(depots, segment_, priority, transfer)),
      encoder_(std::make_unique<StripeEncoder>(geometry_)) {
  CHECK(static_cast<uint32_t>(segment_.fragments_size()) == geometry_.get_fragment_count());
}

SegmentWriter::~SegmentWriter() = default;

bool SegmentWriter::has_failed() const { return !window_->get_status(); }

uint64_t SegmentWriter::get_batch_length() const {
  const size_t append_size = window_->get_append_size();
  if (geometry_.is_mirror()) return append_size;
  // An append that spans two groups would cost its depot two device requests.
  const uint64_t offset = (length_ - encoder_->get_pending_length()) / geometry_.data_count;
  const uint64_t size = std::min(append_size, kChecksumGroupSize - offset % kChecksumGroupSize);
  return std::max<uint64_t>(1, size / geometry_.cell_size) * geometry_.get_stripe_size();
}

Result<uint64_t> SegmentWriter::append(const BufferList& bytes, const std::stop_token& stop_token) {
  const std::lock_guard lock(mutex_);
  CHECK(!is_finished_);
  TRY(window_->get_status());
  encoder_->add_bytes(bytes);
  const uint64_t offset = length_.fetch_add(get_total_size(bytes));
  // The last batch is held back, so that a sync can travel with it.
  for (uint64_t batch_length = get_batch_length(); encoder_->get_pending_length() > batch_length;
       batch_length = get_batch_length()) {
    TRY(send_pending(batch_length, false, stop_token));
  }
  return offset;
}

Status SegmentWriter::send_stripes(const std::stop_token& stop_token) {
  const std::lock_guard lock(mutex_);
  const uint64_t stripe_size = geometry_.get_stripe_size();
  const uint64_t length = encoder_->get_pending_length() / stripe_size * stripe_size;
  return length == 0 ? Status() : send_pending(length, false, stop_token);
}

Status SegmentWriter::send_pending(uint64_t length, bool is_sync,
                                   const std::stop_token& stop_token) {
  TRY(window_->wait_for_capacity(stop_token));
  auto appends = encoder_->encode_pending(length);
  std::optional<pb::SegmentProgress> progress;
  if (is_sync) {
    progress = encoder_->get_progress(segment_.id());
    sync_length_ = progress->length();
  }
  window_->send_batch(std::move(appends), std::move(progress));
  return {};
}

Result<uint64_t> SegmentWriter::send_sync(bool is_final, const std::stop_token& stop_token) {
  const auto get_syncable_length = [&, is_any_length = is_final || geometry_.is_mirror()] {
    const uint64_t length = length_;
    return is_any_length ? length : length - length % geometry_.get_stripe_size();
  };
  const uint64_t required_length = get_syncable_length();
  // Waiting without the mutex lets other threads add their bytes to this sync.
  if (sync_length_ < required_length) TRY(window_->wait_for_capacity(stop_token));

  const std::lock_guard lock(mutex_);
  is_finished_ |= is_final;
  while (sync_length_ < required_length) {
    const uint64_t length = encoder_->get_pending_length() - (length_ - get_syncable_length());
    const uint64_t batch_length = get_batch_length();
    TRY(send_pending(std::min(length, batch_length), length <= batch_length, stop_token));
  }
  return required_length;
}

Result<uint64_t> SegmentWriter::start_sync(const std::stop_token& stop_token) {
  return send_sync(false, stop_token);
}

Result<pb::SegmentProgress> SegmentWriter::wait_for_sync(uint64_t length,
                                                         const std::stop_token& stop_token) {
  // Another thread may have yet to complete the last stripe, and may be cancelled before its sync.
  while (sync_length_ < length && TRY(start_sync(stop_token)) < length) {
    TRY(window_->get_status());
    if (!sleep_unless_stopped(kStripePollInterval, stop_token))
      return make_error(ErrorCode::kCancelled, "write cancelled");
  }
  return window_->wait_for_progress(length, stop_token);
}

Result<pb::SegmentProgress> SegmentWriter::sync(const std::stop_token& stop_token) {
  return wait_for_sync(TRY(send_sync(false, stop_token)), stop_token);
}

Result<pb::SegmentProgress> SegmentWriter::finish(const std::stop_token& stop_token) {
  return wait_for_sync(TRY(send_sync(true, stop_token)), stop_token);
}

}  // namespace exnode::client
