#pragma once

#include <array>
#include <map>

#include "meta/store/overlay.h"

namespace exnode::meta {

/// A store in memory, for simulation. A copy is a snapshot.
class MemoryStore final : public Transaction {
 public:
  using Records = std::map<std::string, std::string, std::less<>>;

  std::optional<std::string> get(const Key& key) const override {
    const Records& records = get_records(key.get_family());
    const auto record = records.find(key.get_bytes());
    return record == records.end() ? std::nullopt : std::optional(record->second);
  }

  void scan(const Key& prefix, const Key& start, Visitor visitor) const override {
    const Records& records = get_records(prefix.get_family());
    auto record = records.lower_bound(std::max(prefix.get_bytes(), start.get_bytes()));
    while (record != records.end() && record->first.starts_with(prefix.get_bytes()) &&
           visitor(record->first, record->second)) {
      ++record;
    }
  }

  void put(const Key& key, std::string value) override {
    families_[static_cast<size_t>(key.get_family())][std::string(key.get_bytes())] =
        std::move(value);
  }

  void erase(const Key& key) override {
    families_[static_cast<size_t>(key.get_family())].erase(std::string(key.get_bytes()));
  }

  void write_changes(const Overlay& overlay) {
    for (size_t family = 0; family < kFamilyCount; ++family) {
      for (const auto& [key, value] : overlay.get_changes(static_cast<Family>(family))) {
        if (value) {
          families_[family][key] = *value;
        } else {
          families_[family].erase(key);
        }
      }
    }
  }

  const Records& get_records(Family family) const { return families_[static_cast<size_t>(family)]; }

 private:
  std::array<Records, kFamilyCount> families_;
};

}  // namespace exnode::meta
