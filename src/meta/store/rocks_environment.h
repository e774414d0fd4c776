#pragma once

#include <rocksdb/options.h>

namespace exnode::meta {

/// Makes the first failed write of a database end the process with exit code 1, and sends its
/// warnings to this process's log. RocksDB reuses a file's writer after a failure, which aborts in
/// a build with assertions, such as Debian's.
void set_rocks_environment(rocksdb::DBOptions& options);

}  // namespace exnode::meta
