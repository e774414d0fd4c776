#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <endian.h>
#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/error.h"

namespace exnode::meta {

/// Column families. Each module owns the keys of one; kSystem has sessions and the cluster map.
enum class Family : uint8_t { kSystem, kNamespace, kLayout, kWork };
inline constexpr size_t kFamilyCount = 4;

/// Builds a key from a table byte and big-endian fields, so that keys sort numerically.
class Key {
 public:
  Key(Family family, char table) : family_(family), bytes_(1, table) {}

  Key&& add_number(uint64_t number) && {
    const uint64_t big_endian = htobe64(number);
    return std::move(*this).add_bytes({reinterpret_cast<const char*>(&big_endian), sizeof number});
  }
  Key&& add_bytes(std::string_view bytes) && {
    bytes_.resize(bytes_.size() + bytes.size());
    bytes.copy(bytes_.end() - bytes.size(), bytes.size());
    return std::move(*this);
  }

  Family get_family() const { return family_; }
  std::string_view get_bytes() const { return {bytes_.data(), bytes_.size()}; }

 private:
  Family family_;
  absl::InlinedVector<char, 32> bytes_;  // Three numbers fit without an allocation.
};

/// Returns the number at `field_index` of a key whose earlier fields are all numbers.
inline uint64_t get_key_number(std::string_view key, size_t field_index) {
  CHECK(key.size() >= 9 + 8 * field_index);
  uint64_t number = 0;
  for (char byte : key.substr(1 + 8 * field_index, 8)) number = number << 8 | uint8_t(byte);
  return number;
}

/// Parses a stored record. The store checksums its data, so a failure is a bug.
template <typename Record>
Record parse_record(std::string_view bytes) {
  Record record;
  CHECK(record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  return record;
}

/// A consistent view of one shard. A storage error ends the process, as the replica cannot go on.
class Reader {
 public:
  /// Returns false to stop. Must not modify the store.
  using Visitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  virtual ~Reader() = default;

  virtual std::optional<std::string> get(const Key& key) const = 0;
  /// Visits the keys that begin with `prefix` and are at least `start`, in order. Far slower than
  /// get, and it steps over recently erased keys, so a queue's reader keeps a cursor.
  virtual void scan(const Key& prefix, const Key& start, Visitor visitor) const = 0;
  /// As scan, for a bulk read that must not displace cached records.
  virtual void scan_uncached(const Key& prefix, const Key& start, Visitor visitor) const {
    scan(prefix, start, visitor);
  }
  /// Returns true only if no log entry after `index` has written `key`. Far cheaper than get. It
  /// may return false at any time, so a command's effect must not depend on the result.
  virtual bool is_unchanged_since(const Key& /*key*/, uint64_t /*index*/) const { return false; }

  template <typename Record>
  std::optional<Record> load(const Key& key) const {
    const auto bytes = get(key);
    if (!bytes) return std::nullopt;
    return parse_record<Record>(*bytes);
  }
};

/// The writes of one command, which its own reads see.
class Transaction : public Reader {
 public:
  virtual void put(const Key& key, std::string value) = 0;
  virtual void erase(const Key& key) = 0;

  void store(const Key& key, const google::protobuf::MessageLite& record) {
    put(key, record.SerializeAsString());
  }
};

}  // namespace exnode::meta
