#include "meta/store/batch_reader.h"

namespace exnode::meta {
namespace {

/// About the cost of one lookup.
constexpr int kMaxStepCount = 12;
constexpr int kMaxRequiredRunLength = 256;

/// Returns whether `iterator` has reached a record at or after `key`.
bool step_to_key(rocksdb::Iterator& iterator, std::string_view key) {
  for (int step_count = 0; iterator.Valid(); iterator.Next()) {
    if (iterator.key().ToStringView() >= key) return true;
    if (++step_count > kMaxStepCount) break;
  }
  return false;
}

}  // namespace

std::optional<std::string> BatchReader::get(const Key& key) const {
  Cursor& cursor = cursors_[{key.get_family(), key.get_bytes().front()}];
  cursor.is_positioned = advance_cursor(cursor, key);
  cursor.last_key = key.get_bytes();
  // This also covers an iterator's errors, which the lookup then reports.
  if (!cursor.is_positioned) return base_->get(key);
  if (cursor.iterator->key().ToStringView() != key.get_bytes()) return std::nullopt;
  return cursor.iterator->value().ToString();
}

bool BatchReader::advance_cursor(Cursor& cursor, const Key& key) const {
  if (key.get_bytes() < cursor.last_key) {
    cursor.run_length = 0;
    return false;
  }
  if (cursor.is_positioned && step_to_key(*cursor.iterator, key.get_bytes())) {
    cursor.required_run_length = kMinRunLength;
    return true;
  }
  if (key.get_bytes() == cursor.last_key || ++cursor.run_length <= cursor.required_run_length) {
    return false;
  }
  cursor.run_length = 0;
  cursor.required_run_length = std::min(4 * cursor.required_run_length, kMaxRequiredRunLength);
  if (!cursor.iterator) cursor.iterator = create_iterator_(key.get_family());
  cursor.iterator->Seek(key.get_bytes());
  return cursor.iterator->Valid();
}

}  // namespace exnode::meta
