#pragma once

#include "common/error.h"
#include "proto/namespace.pb.h"

namespace exnode::cli {

/// Gives a new file, which only its owner can access so far, the owner, group, mode and times of
/// `record`, and `xattrs`. Only root may keep another user as the owner. `descriptor` may be
/// O_PATH.
Status copy_attributes(int descriptor, const pb::Inode& record,
                       const google::protobuf::RepeatedPtrField<pb::Xattr>& xattrs);

/// Returns the error in errno if `result` is negative.
inline Status check_call(long result, const char* action) {
  return result >= 0 ? Status() : make_system_error(action, "the copy");
}

}  // namespace exnode::cli
