#pragma once

namespace exnode {

/// A running meta, depot, migrator or mount role. Destruction stops it gracefully. A daemon that
/// ends by itself (a mount after umount) sends SIGTERM to its own process.
class Daemon {
 public:
  virtual ~Daemon() = default;
};

}  // namespace exnode
