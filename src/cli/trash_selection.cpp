#include "cli/trash_selection.h"

#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include <map>
#include <ranges>
#include <set>

#include "cli/output.h"
#include "common/text.h"

namespace exnode::cli {
namespace {

using Entries = std::vector<const pb::TrashEntry*>;

bool is_content(const pb::TrashEntry& entry) {
  return entry.relation() == pb::TrashEntry::RELATION_CONTENT;
}

class EntrySelector {
 public:
  explicit EntrySelector(const TrashListing& listing) : entries_(listing.entries) {
    for (const pb::TrashEntry& entry : entries_) {
      if (S_ISDIR(entry.mode())) directories_[entry.inode()] = &entry;
    }
  }

  template <typename Predicate>
  Entries find_entries(Predicate predicate) const {
    Entries found;
    for (const pb::TrashEntry& entry : entries_) {
      if (predicate(entry)) found.push_back(&entry);
    }
    return found;
  }

  /// Returns whether the listing has no entry for the directory of `entry`.
  bool is_top_entry(const pb::TrashEntry& entry) const {
    return !directories_.contains(entry.directory());
  }

  /// Adds the contents of the directories in `roots`, and then the directories above all of them.
  TrashEntrySet complete_selection(const Entries& roots) const {
    TrashEntrySet selected(roots.begin(), roots.end());
    for (const pb::TrashEntry& entry : entries_) {
      if (is_content(entry) && !is_top_entry(entry) &&
          selected.contains(directories_.at(entry.directory())))
        selected.insert(&entry);
    }
    for (const pb::TrashEntry& entry : std::views::reverse(entries_)) {
      if (selected.contains(&entry) && !is_top_entry(entry))
        selected.insert(directories_.at(entry.directory()));
    }
    return selected;
  }

 private:
  const std::vector<pb::TrashEntry>& entries_;
  absl::flat_hash_map<InodeId, const pb::TrashEntry*> directories_;
};

/// Returns whether `entries`, which are ordered by path, are one state of their directories.
bool is_one_removal(const Entries& entries) {
  const auto differs = [](const pb::TrashEntry* left, const pb::TrashEntry* right) {
    return left->removal().id() != right->removal().id() || left->path() == right->path();
  };
  return entries.front()->removal().id() != 0 &&
         std::ranges::adjacent_find(entries, differs) == entries.end();
}

/// Returns whether a live directory has since lost a name that `selected` would bring back.
bool has_later_version(const TrashListing& listing, const EntrySelector& selector,
                       const TrashEntrySet& selected) {
  absl::flat_hash_set<std::string_view> paths;
  for (const pb::TrashEntry* entry : selected) {
    if (is_content(*entry) && !selector.is_top_entry(*entry)) paths.insert(entry->path());
  }
  return std::ranges::any_of(listing.entries, [&](const pb::TrashEntry& entry) {
    return entry.relation() == pb::TrashEntry::RELATION_LATER && paths.contains(entry.path());
  });
}

}  // namespace

Result<TrashEntrySet> select_entries(const MountPath& path, const TrashListing& listing,
                                     const TrashFilter& filter,
                                     const std::optional<pb::DirectoryRemoval>& live) {
  const std::string path_text = escape_text(path.get_absolute_path().native());
  const EntrySelector selector(listing);
  const Entries recent =
      selector.find_entries([&](const pb::TrashEntry& entry) { return filter.matches_age(entry); });
  const pb::TrashEntry* top = nullptr;
  for (const pb::TrashEntry* entry : recent) {
    if (entry->path() == path.relative_path &&
        (filter.id.empty() ? top == nullptr || listing.is_removed_later(*entry, *top)
                           : format_trash_id(*entry) == filter.id))
      top = entry;
  }
  if (!filter.id.empty() && top == nullptr) {
    return make_error(ErrorCode::kNotFound, "the trash has no entry with ID '{}' for {}",
                      escape_text(filter.id), path_text);
  }
  if (recent.empty())
    return make_error(ErrorCode::kNotFound, "your trash has nothing at or below {}", path_text);

  if (!filter.removals.empty()) {
    std::set<std::string> unused_ids(filter.removals.begin(), filter.removals.end());
    const std::set<std::string> ids = unused_ids;
    const bool selects_all = unused_ids.erase("all") != 0;
    Entries named = recent;
    std::erase_if(named, [&](const pb::TrashEntry* entry) {
      unused_ids.erase(format_removal_id(*entry));
      return !selects_all && !ids.contains(format_removal_id(*entry));
    });
    if (!unused_ids.empty()) {
      return make_error(ErrorCode::kNotFound, "your trash has no removal '{}' at or below {}:{}",
                        escape_text(*unused_ids.begin()), path_text,
                        describe_removals(path, recent));
    }
    TrashEntrySet selected = selector.complete_selection(named);
    absl::erase_if(selected, [&](const pb::TrashEntry* entry) {
      return !filter.id.empty() && entry->path() == path.relative_path && entry != top;
    });
    return selected;
  }

  // A directory that has been restored receives another version only if the user selects that.
  if (top != nullptr && filter.id.empty() && live && (!S_ISDIR(top->mode()) || live->index() != 0))
    top = nullptr;
  if (top != nullptr && (!S_ISDIR(top->mode()) || listing.entries.size() == 1))
    return TrashEntrySet{top};
  // The command may repeat the restore of this directory, in which programs have run since.
  const bool is_repetition = live && live->index() != 0 && filter.max_age == Duration::max();
  Entries candidates = selector.find_entries([&](const pb::TrashEntry& entry) {
    if (&entry == top) return true;
    if (!selector.is_top_entry(entry) || entry.path() == path.relative_path) return false;
    // An interrupted restore may have brought back some directories of `top`.
    if (top != nullptr) return is_content(entry) && entry.removal().id() == top->removal().id();
    if (is_repetition) return is_content(entry);
    return filter.matches_age(entry) && entry.relation() != pb::TrashEntry::RELATION_EARLIER;
  });
  if (!candidates.empty() && is_one_removal(candidates)) {
    TrashEntrySet selected = selector.complete_selection(candidates);
    if (top == nullptr || !filter.id.empty() || !has_later_version(listing, selector, selected))
      return selected;
  }
  return make_error(ErrorCode::kConflict,
                    "nothing was restored, since it is not certain which removal at or below {} "
                    "is meant; select one:{}",
                    path_text, describe_removals(path, recent));
}

TrashEntrySet select_unfinished_entries(const TrashListing& listing) {
  const EntrySelector selector(listing);
  return selector.complete_selection(selector.find_entries([&](const pb::TrashEntry& entry) {
    return is_content(entry) && selector.is_top_entry(entry);
  }));
}

std::string describe_removals(const MountPath& path, const Entries& entries) {
  constexpr size_t kMaxLineCount = 20;
  struct Summary {
    const pb::TrashEntry* first_entry = nullptr;
    int64_t time_ns = 0;
    size_t entry_count = 0;
  };
  std::map<uint64_t, Summary> summaries_by_id;
  for (const pb::TrashEntry* entry : entries) {
    Summary& summary = summaries_by_id[entry->removal().id()];
    if (summary.entry_count++ == 0) summary.first_entry = entry;
    summary.time_ns = std::max(summary.time_ns, entry->removal_time_ns());
  }
  std::vector<Summary> summaries;
  summaries.reserve(summaries_by_id.size());
  for (const auto& [id, summary] : summaries_by_id) summaries.push_back(summary);
  std::ranges::sort(summaries, std::greater(), &Summary::time_ns);
  std::string text;
  for (const auto& [entry, time_ns, entry_count] : summaries | std::views::take(kMaxLineCount)) {
    const std::string& program = entry->removal().program();
    text += fmt::format("\n  --removal {:12}  {}  {}: {}{}", format_removal_id(*entry),
                        format_time(time_ns), program.empty() ? "-" : escape_text(program),
                        escape_text(path.get_absolute_path(entry->path()).native()),
                        entry_count > 1 ? fmt::format(" and {} more", entry_count - 1) : "");
  }
  if (summaries.size() <= kMaxLineCount) return text;
  return text + fmt::format("\n  and {} earlier removals; see `exnode trash list`",
                            summaries.size() - kMaxLineCount);
}

}  // namespace exnode::cli
