#pragma once

#include <google/protobuf/wrappers.pb.h>

#include "meta/store/store.h"

// A record that is one number, and that is absent while the number is 0.
namespace exnode::meta {

using NumberRecord = google::protobuf::UInt64Value;

inline uint64_t load_number(const Reader& store, const Key& key) {
  const auto record = store.load<NumberRecord>(key);
  return record ? record->value() : 0;
}

inline void store_number(Transaction& store, const Key& key, uint64_t number) {
  if (number == 0) return store.erase(key);
  NumberRecord record;
  record.set_value(number);
  store.store(key, record);
}

}  // namespace exnode::meta
