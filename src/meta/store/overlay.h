#pragma once

#include <array>
#include <map>
#include <vector>

#include "meta/store/merge_changes.h"

namespace exnode::meta {

/// Buffers writes in memory above a base view, so that a batch of commands reaches the store as one
/// sorted write and a failed command can be undone.
class Overlay final : public Transaction {
 public:
  /// A missing value marks an erased key.
  using Changes = std::map<std::string, std::optional<std::string>, std::less<>>;

  explicit Overlay(const Reader& base) : base_(base) {}

  std::optional<std::string> get(const Key& key) const override;
  void scan(const Key& prefix, const Key& start, Visitor visitor) const override;
  bool is_unchanged_since(const Key& key, uint64_t index) const override;
  void put(const Key& key, std::string value) override { set_value(key, std::move(value)); }
  void erase(const Key& key) override { set_value(key, std::nullopt); }

  /// Sets a savepoint, and forgets which keys were written before it.
  void begin_command() {
    undo_log_.clear();
    savepoint_ = 0;
  }
  /// Visits the current value of each key that was written since begin_command(), once for each
  /// write.
  void visit_command_changes(absl::FunctionRef<void(Family, const KeyChange&)> visitor) const;

  void set_savepoint() { savepoint_ = undo_log_.size(); }
  /// Undoes the writes since the last savepoint.
  void roll_back();

  const Changes& get_changes(Family family) const { return changes_[static_cast<size_t>(family)]; }

 private:
  struct Undo {
    Changes* changes;
    Changes::iterator entry;
    bool was_inserted;
    std::optional<std::string> old_value;
  };

  void set_value(const Key& key, std::optional<std::string> value);

  const Reader& base_;
  std::array<Changes, kFamilyCount> changes_;
  std::vector<Undo> undo_log_;
  size_t savepoint_ = 0;  ///< An index of `undo_log_`.
};

}  // namespace exnode::meta
