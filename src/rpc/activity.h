#pragma once

#include "common/clock.h"

namespace exnode::rpc {

/// Evidence that a connection works. A time is the epoch if the event has not occurred.
struct Activity {
  TimePoint contact_time;  ///< When a byte last arrived, also of a pong.
  TimePoint payload_time;  ///< When an incomplete frame last advanced, in either direction.
  /// When the peer's kernel last acknowledged bytes; the current time if none are outstanding.
  TimePoint acknowledgment_time;
  TimePoint connect_time;  ///< When TCP connected, unless the connection has closed since.
};

}  // namespace exnode::rpc
