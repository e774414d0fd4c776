#include "rpc/frame.h"

#include <sys/mman.h>

#include <cstring>

#include "rpc/method.h"

namespace exnode::rpc {
namespace {

Status check_sizes(size_t message_size, size_t payload_size) {
  if (message_size <= kMaxMessageSize && payload_size <= kMaxPayloadSize) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "frame has a message of {} bytes (limit {}) and a payload of {} (limit {})",
                    message_size, kMaxMessageSize, payload_size, kMaxPayloadSize);
}

size_t consume_bytes(std::string_view& input, std::span<char> output) {
  const size_t size = input.copy(output.data(), output.size());
  input.remove_prefix(size);
  return size;
}

}  // namespace

void OutgoingFrame::set_zero_copy_fields(bool uses_zero_copy, uint16_t acknowledged_count) {
  FrameHeader header;
  std::memcpy(&header, prefix.data(), sizeof header);
  header.is_zero_copy = is_zero_copy = uses_zero_copy;
  header.acknowledged_count = acknowledged_count;
  std::memcpy(prefix.data(), &header, sizeof header);
}

Result<OutgoingFrame> encode_frame(FrameHeader header, const google::protobuf::MessageLite& message,
                                   BufferList payload) {
  const size_t message_size = message.ByteSizeLong();
  const size_t payload_size = get_total_size(payload);
  TRY(check_sizes(message_size, payload_size));
  header.message_size = message_size;
  header.payload_size = payload_size;
  std::string prefix(sizeof header + message_size, '\0');
  std::memcpy(prefix.data(), &header, sizeof header);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(&prefix[sizeof header]));
  const size_t size = prefix.size() + header.payload_size;
  return OutgoingFrame{std::move(prefix), std::move(payload), size};
}

OutgoingFrame encode_empty_frame(FrameType type) {
  const FrameHeader header{.type = type};
  return {std::string(reinterpret_cast<const char*>(&header), sizeof header), {}, sizeof header};
}

Result<std::optional<IncomingFrame>> FrameDecoder::decode(std::string_view& input) {
  const bool is_new_frame = header_offset_ < header_bytes_.size();
  if (is_new_frame) {
    message_ = {};
    body_offset_ = 0;
    header_offset_ += consume_bytes(input, std::span(header_bytes_).subspan(header_offset_));
    if (header_offset_ < header_bytes_.size()) return std::nullopt;
  }
  const auto header = std::bit_cast<FrameHeader>(header_bytes_);
  if (is_new_frame) {
    TRY(check_sizes(header.message_size, header.payload_size));
    if (header.type < FrameType::kRequest || header.type > FrameType::kPong) {
      return make_error(ErrorCode::kInvalidArgument, "unknown frame type {}",
                        static_cast<int>(header.type));
    }
    if (input.size() >= header.message_size + header.payload_size) {
      IncomingFrame frame{
          header, input.substr(0, header.message_size),
          Buffer::copy_from(input.substr(header.message_size, header.payload_size))};
      input.remove_prefix(header.message_size + header.payload_size);
      header_offset_ = 0;
      return frame;
    }
    message_ = Buffer::allocate(header.message_size);
    payload_ = Buffer::allocate(header.payload_size);
    if (populates_pages_ && payload_.has_own_pages()) {
      madvise(payload_.data(), payload_.size(), MADV_POPULATE_WRITE);
    }
  }
  while (!get_missing_bytes().empty()) {
    if (input.empty()) return std::nullopt;
    advance(consume_bytes(input, get_missing_bytes()));
  }
  header_offset_ = 0;
  return IncomingFrame{header, message_.get_view(), std::exchange(payload_, {})};
}

std::span<char> FrameDecoder::get_missing_bytes() const {
  if (header_offset_ < header_bytes_.size()) return {};
  if (body_offset_ < message_.size()) return message_.get_span().subspan(body_offset_);
  return payload_.get_span().subspan(body_offset_ - message_.size());
}

}  // namespace exnode::rpc
