#pragma once

#include <google/protobuf/message_lite.h>

#include <array>
#include <bit>
#include <optional>
#include <span>
#include <string>

#include "common/buffer.h"
#include "common/error.h"

namespace exnode::rpc {

static_assert(std::endian::native == std::endian::little);

inline constexpr uint32_t kHelloMagic = 0x43505258;  // "XRPC"
inline constexpr uint16_t kProtocolVersion = 1;

/// The first TLS record in each direction; the client's comes first.
struct Hello {
  uint32_t magic = kHelloMagic;
  uint16_t version = kProtocolVersion;
  uint8_t allows_plaintext = 0;  ///< If both sides set it, the frames follow outside TLS.
  uint8_t is_revoked = 0;        ///< The server refuses the client's certificate.
};

enum class FrameType : uint16_t { kRequest = 1, kReply = 2, kError = 3, kPing = 4, kPong = 5 };

/// Followed by a protobuf message (pb::Error for kError) and the payload.
struct FrameHeader {
  FrameType type{};
  uint16_t method = 0;
  uint32_t message_size = 0;
  uint32_t payload_size = 0;
  uint16_t is_zero_copy = 0;        ///< The sender keeps the payload until it is acknowledged.
  uint16_t acknowledged_count = 0;  ///< Zero-copy frames that the sender has received, modulo 2^16.
  uint64_t call_id = 0;             ///< 0 marks a one-way request.
};
static_assert(sizeof(Hello) == 8 && sizeof(FrameHeader) == 24);

struct OutgoingFrame {
  std::string prefix;  ///< The header and the message.
  BufferList payload;
  size_t size = 0;
  bool is_zero_copy = false;

  /// Completes the header just before the frame is written.
  void set_zero_copy_fields(bool uses_zero_copy, uint16_t acknowledged_count);
};

/// Fails with kInvalidArgument if `message` or `payload` exceeds its limit.
Result<OutgoingFrame> encode_frame(FrameHeader header, const google::protobuf::MessageLite& message,
                                   BufferList payload);
OutgoingFrame encode_empty_frame(FrameType type);

struct IncomingFrame {
  FrameHeader header;
  std::string_view message;  ///< Valid until the next call on the decoder, or while its input is.
  Buffer payload;
};

/// Splits a byte stream into frames.
class FrameDecoder {
 public:
  /// Consumes a prefix of `input`, and returns a frame if one is complete.
  Result<std::optional<IncomingFrame>> decode(std::string_view& input);

  /// Returns the part of the current frame's message or payload that is yet to be received. The
  /// caller may fill it directly and then call advance().
  std::span<char> get_missing_bytes() const;
  void advance(size_t size) { body_offset_ += size; }
  /// Maps the pages of each large payload with one call instead of a fault for each. Only for a
  /// client, since it lets the peer claim memory by announcing a payload.
  void enable_page_population() { populates_pages_ = true; }

 private:
  std::array<char, sizeof(FrameHeader)> header_bytes_{};
  size_t header_offset_ = 0;
  Buffer message_;
  Buffer payload_;
  size_t body_offset_ = 0;
  bool populates_pages_ = false;
};

}  // namespace exnode::rpc
