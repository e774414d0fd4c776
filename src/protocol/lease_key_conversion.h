#pragma once

#include <span>
#include <vector>

#include "proto/meta.pb.h"
#include "protocol/lease_key.h"

namespace exnode::client {

using EncodedLeaseKeys = google::protobuf::RepeatedPtrField<pb::LeaseKey>;

inline void append_lease_key(const LeaseKey& key, EncodedLeaseKeys& output) {
  pb::LeaseKey& encoded = *output.Add();
  encoded.set_inode(key.inode);
  if (!key.name.empty()) encoded.set_name(key.name);
}

inline void append_lease_keys(std::span<const LeaseKey> keys, EncodedLeaseKeys& output) {
  for (const LeaseKey& key : keys) append_lease_key(key, output);
}

inline LeaseKey decode_lease_key(const pb::LeaseKey& key) {
  return {.inode = key.inode(), .name = key.name(), .origin_session = key.origin_session()};
}

inline std::vector<LeaseKey> decode_lease_keys(const EncodedLeaseKeys& encoded) {
  std::vector<LeaseKey> keys;
  keys.reserve(encoded.size());
  for (const pb::LeaseKey& key : encoded) keys.push_back(decode_lease_key(key));
  return keys;
}

}  // namespace exnode::client
