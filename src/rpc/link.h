#pragma once

#include <asio/ip/address.hpp>

#include "rpc/link_controller.h"

namespace exnode::rpc {

/// The state of one network address of a host, which its depots and migrators share.
struct Link {
  /// Background traffic is unlimited once jobs have been quiet for this long.
  static constexpr Duration kContentionTimeout = 1s;

  /// Returns the link of the local `address`, which stays valid for the life of the process.
  static Link& open(const asio::ip::address& address);

  bool has_foreground(TimePoint now) const { return now < foreground_end_time.load(); }
  /// A peer's jobs count too, as they follow the files that move here.
  bool is_contended(TimePoint now) const {
    return has_foreground(now) || now < peer_foreground_end_time.load();
  }

  LinkController outgoing;
  LinkController incoming;
  std::atomic<TimePoint> foreground_end_time;
  std::atomic<TimePoint> peer_foreground_end_time;
};

}  // namespace exnode::rpc
