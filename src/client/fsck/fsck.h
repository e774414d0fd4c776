#pragma once

#include <stop_token>

#include "client/meta/meta_client.h"
#include "proto/layout.pb.h"
#include "rpc/credentials.h"
#include "rpc/runtime.h"

namespace exnode::client {

struct FsckOptions {
  bool encrypt_remote_data = true;
  std::stop_token stop_token;
};

/// Compares the metadata with what the depots hold and checks the namespace, while the file system
/// is in use. Changes no metadata. Blocks, so it must not run on an I/O thread.
Result<pb::FsckReport> run_fsck(MetaClient& meta, rpc::Runtime& runtime,
                                const rpc::Credentials& credentials,
                                const FsckOptions& options = {});

}  // namespace exnode::client
