#pragma once

#include <memory>
#include <vector>

#include "proto/layout.pb.h"

namespace exnode::client {

struct OpenSegment;

/// Consecutive bytes of an upload in one segment.
struct UploadPart {
  std::shared_ptr<OpenSegment> segment;  ///< Keeps the reservation open.
  uint64_t segment_offset = 0;
  uint64_t length = 0;
  pb::SegmentProgress progress;        ///< Set once the bytes are durable.
  std::shared_ptr<void> registration;  ///< Counts a short upload as pending until it is durable.
};

/// Where the pieces of a ByteMap went, concatenated in offset order.
using Upload = std::vector<UploadPart>;

inline constexpr size_t kMaxUploadParts = 128;

}  // namespace exnode::client
