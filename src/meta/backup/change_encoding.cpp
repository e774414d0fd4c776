#include "meta/backup/change_encoding.h"

#include <cstring>

namespace exnode::meta {
namespace {

constexpr uint32_t kErasedSize = UINT32_MAX;

struct [[gnu::packed]] ChangeHeader {
  Family family;
  uint32_t key_size;
  uint32_t value_size;
};

}  // namespace

void append_change(std::string& changes, Family family, const KeyChange& change) {
  const ChangeHeader header{family, htole32(change.key.size()),
                            htole32(change.value ? change.value->size() : kErasedSize)};
  changes.append(reinterpret_cast<const char*>(&header), sizeof header).append(change.key);
  if (change.value) changes.append(*change.value);
}

Status apply_next_change(std::string_view& changes, Transaction& store) {
  ChangeHeader header{};
  std::memcpy(&header, changes.data(), std::min(sizeof header, changes.size()));
  const bool is_erased = le32toh(header.value_size) == kErasedSize;
  const size_t key_size = le32toh(header.key_size);
  const size_t value_size = is_erased ? 0 : le32toh(header.value_size);
  if (static_cast<size_t>(header.family) >= kFamilyCount || key_size == 0 ||
      sizeof header + key_size + value_size > changes.size()) {
    return make_error(ErrorCode::kCorrupt,
                      "malformed change: family {}, key_size {} and value_size {} in {} bytes",
                      static_cast<int>(header.family), key_size, value_size, changes.size());
  }
  changes.remove_prefix(sizeof header);
  const Key key = Key(header.family, changes[0]).add_bytes(changes.substr(1, key_size - 1));
  is_erased ? store.erase(key) : store.put(key, std::string(changes.substr(key_size, value_size)));
  changes.remove_prefix(key_size + value_size);
  return {};
}

}  // namespace exnode::meta
