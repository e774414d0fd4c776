#pragma once

#include <memory>

#include "client/file/file_io.h"
#include "common/config.h"
#include "rpc/credentials.h"
#include "rpc/runtime.h"

namespace exnode::client {

/// `meta`, `inodes` and `runtime` must outlive the result, which must outlive its handles. Depot
/// replies are checksummed on the threads of `runtime`, so give it about four. Destruction, which
/// must not happen on an I/O thread, tries for up to `config.write_timeout` to save dirty bytes.
/// `is_disconnected` must return true from before the moment at which applications' calls fail
/// without this object's knowledge. Their unsaved writes are then lost, since they may run again.
std::unique_ptr<FileIo> create_file_io(MetaClient& meta, InodeSource& inodes,
                                       const MountConfig& config, rpc::Runtime& runtime,
                                       const rpc::Credentials& credentials,
                                       std::function<bool()> is_disconnected = {});

}  // namespace exnode::client
