#include "client/fsck/namespace_check.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>

#include "client/fsck/namespace_scanner.h"

namespace exnode::client {
namespace {

constexpr size_t kMaxDescriptionCount = 100;
constexpr size_t kSketchSize = 1 << 21;
constexpr size_t kMaxSuspectCount = 1 << 18;
constexpr size_t kMaxReachableCount = 1 << 20;

template <typename... Values>
uint64_t hash_values(Values... values) {
  return absl::Hash<std::tuple<Values...>>()({values...});
}

uint64_t get_expected_name_count(const pb::Inode& inode) {
  if (!S_ISDIR(inode.mode())) return inode.link_count();
  return inode.link_count() != 0 && inode.id() != kRootInode;
}

uint64_t get_expected_subdirectory_count(const pb::Inode& inode) {
  return S_ISDIR(inode.mode()) ? std::max(inode.link_count(), 2U) - 2 : 0;
}

/// A fixed number of sums, to which each inode adds what its record claims and from which each
/// entry subtracts what it shows. An inode whose sum is zero is consistent, but for a hash
/// collision.
class Sketch {
 public:
  void add_inode(const pb::Inode& inode) {
    const InodeId id = inode.id();
    get_sum(id) += get_expected_name_count(inode) * hash_name(id, inode.mode(), inode.parent()) +
                   inode.entry_count() * hash_values(id, 'e') +
                   get_expected_subdirectory_count(inode) * hash_values(id, 'd');
  }
  void add_entry(InodeId directory, const pb::DirectoryEntry& entry) {
    get_sum(entry.inode()) -= hash_name(entry.inode(), entry.type(), directory);
    get_sum(directory) -= hash_values(directory, 'e');
    if (S_ISDIR(entry.type())) get_sum(directory) -= hash_values(directory, 'd');
  }
  bool is_suspect(InodeId id) { return get_sum(id) != 0; }
  bool has_suspects() const {
    return std::ranges::any_of(sums_, [](uint64_t sum) { return sum != 0; });
  }

 private:
  static uint64_t hash_name(InodeId id, uint32_t mode, InodeId directory) {
    return hash_values(id, mode & S_IFMT, S_ISDIR(mode) ? directory : 0);
  }
  uint64_t& get_sum(InodeId id) { return sums_[hash_values(id) % kSketchSize]; }

  std::vector<uint64_t> sums_ = std::vector<uint64_t>(kSketchSize);
};

/// What the directory entries say about one inode.
struct Observation {
  uint64_t name_count = 0;
  uint64_t entry_count = 0;
  uint64_t subdirectory_count = 0;
  InodeId directory = 0;  ///< Of one of its names.
  bool has_wrong_type = false;
};

/// Returns an empty string if `inode`, which is null if it does not exist, agrees with `seen`.
std::string describe_mismatch(const pb::Inode* inode, const Observation& seen) {
  if (!inode) {
    if (seen.name_count != 0) {
      return fmt::format("does not exist, but directory {} has an entry for it", seen.directory);
    }
    if (seen.entry_count == 0) return {};
    return fmt::format("does not exist, but holds {} entries", seen.entry_count);
  }
  if (seen.name_count != get_expected_name_count(*inode)) {
    return fmt::format("has link count {} and {} names{}", inode->link_count(), seen.name_count,
                       seen.name_count == 0 ? ", so it is unreachable" : "");
  }
  if (seen.has_wrong_type) return "has an entry with another file type";
  if (S_ISDIR(inode->mode()) && seen.name_count != 0 && seen.directory != inode->parent()) {
    return fmt::format("has parent {}, but its entry is in {}", inode->parent(), seen.directory);
  }
  if (seen.entry_count != inode->entry_count()) {
    return fmt::format("has entry count {} and {} entries", inode->entry_count(), seen.entry_count);
  }
  if (seen.subdirectory_count != get_expected_subdirectory_count(*inode)) {
    return fmt::format("has link count {} and {} subdirectories", inode->link_count(),
                       seen.subdirectory_count);
  }
  return {};
}

/// Returns true if `id` has the same version in both maps, or is in neither.
bool is_unchanged(InodeId id, const InodeMap& before, const InodeMap& after) {
  if (!before.contains(id) || !after.contains(id)) return before.contains(id) == after.contains(id);
  return before.at(id).version() == after.at(id).version();
}

class NamespaceChecker {
 public:
  NamespaceChecker(MetaClient& meta, const CallOptions& options,
                   const SuspectVisitor* visitor = nullptr)
      : scanner_(meta, options), visitor_(visitor) {}

  Result<NamespaceReport> run() {
    TRY(scanner_.scan_inodes([&](const pb::Inode& inode) -> Status {
      ++report_.inode_count;
      if (visitor_) TRY(visitor_->handle_inode(inode));
      sketch_.add_inode(inode);
      return S_ISDIR(inode.mode()) && inode.link_count() != 0 ? check_ancestors(inode) : Status();
    }));
    TRY(scanner_.scan_entries([&](InodeId directory, const pb::DirectoryEntry& entry) {
      ++report_.entry_count;
      sketch_.add_entry(directory, entry);
    }));
    for (InodeId start = 0; sketch_.has_suspects();) {
      const std::vector<InodeId> suspects = TRY(collect_suspects(start));
      TRY(visitor_ ? visitor_->handle_suspects(suspects) : verify_suspects(suspects));
      if (suspects.size() < kMaxSuspectCount) break;
      start = suspects.back() + 1;
    }
    return std::move(report_);
  }

 private:
  void add_error(InodeId id, std::string_view description) {
    if (report_.error_count++ < kMaxDescriptionCount) {
      report_.errors.push_back(fmt::format("inode {} {}", id, description));
    }
  }

  /// Returns the lowest suspect IDs from `start` on, in order.
  Result<std::vector<InodeId>> collect_suspects(InodeId start) {
    absl::btree_set<InodeId> suspects;
    const auto consider = [&](InodeId id) {
      if (id < start || !sketch_.is_suspect(id)) return;
      suspects.insert(id);
      if (suspects.size() > kMaxSuspectCount) suspects.erase(std::prev(suspects.end()));
    };
    TRY(scanner_.scan_inodes([&](const pb::Inode& inode) {
      consider(inode.id());
      return Status();
    }));
    TRY(scanner_.scan_entries([&](InodeId directory, const pb::DirectoryEntry& entry) {
      consider(directory);
      consider(entry.inode());
    }));
    return std::vector(suspects.begin(), suspects.end());
  }

  /// Every change of an inode's names or entries increases its version. If the version is the same
  /// before and after, each such transaction ended before the scan or began after it.
  Status verify_suspects(const std::vector<InodeId>& suspects) {
    const InodeMap before = TRY(scanner_.get_inodes(suspects));
    TRY(scanner_.wait_for_transactions());
    absl::flat_hash_map<InodeId, Observation> observations;
    for (const InodeId id : suspects) observations[id] = {};
    TRY(scanner_.scan_entries([&](InodeId directory, const pb::DirectoryEntry& entry) {
      if (const auto parent = observations.find(directory); parent != observations.end()) {
        ++parent->second.entry_count;
        parent->second.subdirectory_count += S_ISDIR(entry.type());
      }
      if (const auto child = observations.find(entry.inode()); child != observations.end()) {
        ++child->second.name_count;
        child->second.directory = directory;
        child->second.has_wrong_type |= before.contains(entry.inode()) &&
                                        (before.at(entry.inode()).mode() & S_IFMT) != entry.type();
      }
    }));
    TRY(scanner_.wait_for_transactions());
    const InodeMap after = TRY(scanner_.get_inodes(suspects));
    for (const InodeId id : suspects) {
      if (!is_unchanged(id, before, after)) continue;
      const std::string mismatch =
          describe_mismatch(before.contains(id) ? &before.at(id) : nullptr, observations[id]);
      if (!mismatch.empty()) add_error(id, mismatch);
    }
    return {};
  }

  /// Follows parent links to a directory that was already checked. A cycle is the only way for
  /// directories to be unreachable while all counts agree.
  Status check_ancestors(const pb::Inode& directory) {
    if (checked_directories_.size() > kMaxReachableCount) checked_directories_ = {kRootInode};
    std::vector<InodeId> path;
    absl::flat_hash_set<InodeId> path_members;
    std::vector<InodeId> ancestors = {directory.id(), directory.parent()};
    for (size_t index = 0; index < ancestors.size();) {
      const InodeId id = ancestors[index++];
      if (checked_directories_.contains(id)) break;
      if (!path_members.insert(id).second) {
        TRY(verify_cycle({std::ranges::find(path, id), path.end()}));
        break;
      }
      path.push_back(id);
      if (index < ancestors.size()) continue;
      ancestors = TRY(scanner_.get_ancestors(id));
      index = 0;
    }
    checked_directories_.insert(path.begin(), path.end());
    return {};
  }

  /// Links read at different times can form a false cycle; unchanged records held all at once.
  Status verify_cycle(const std::vector<InodeId>& cycle) {
    const InodeMap before = TRY(scanner_.get_inodes(cycle));
    TRY(scanner_.wait_for_transactions());
    const InodeMap after = TRY(scanner_.get_inodes(cycle));
    for (size_t index = 0; index < cycle.size(); ++index) {
      const InodeId id = cycle[index];
      if (!before.contains(id) || !is_unchanged(id, before, after) ||
          before.at(id).parent() != cycle[(index + 1) % cycle.size()]) {
        return {};
      }
    }
    if (visitor_) visitor_->handle_cycle(cycle[0]);
    add_error(cycle[0], fmt::format("is unreachable, in a cycle of {} directories", cycle.size()));
    return {};
  }

  NamespaceScanner scanner_;
  const SuspectVisitor* visitor_;
  Sketch sketch_;
  absl::flat_hash_set<InodeId> checked_directories_ = {kRootInode};
  NamespaceReport report_;
};

/// The directory and name of one link; directory 0 if none is known.
struct Link {
  InodeId directory = 0;
  std::string name;
};
using LinkMap = absl::flat_hash_map<InodeId, Link>;

/// Fills in the elements of `links` that have no name yet.
Status find_links(NamespaceScanner& scanner, LinkMap& links) {
  return scanner.scan_entries([&](InodeId directory, const pb::DirectoryEntry& entry) {
    const auto link = links.find(entry.inode());
    if (link != links.end() && link->second.directory == 0)
      link->second = {directory, entry.name()};
  });
}

/// Adds an empty element for every ancestor of the links found so far.
Status add_ancestors(NamespaceScanner& scanner, LinkMap& links) {
  std::vector<InodeId> level;
  for (const auto& [id, link] : links) level.push_back(link.directory);
  while (!level.empty()) {
    std::erase_if(level,
                  [&](InodeId id) { return id <= kRootInode || !links.try_emplace(id).second; });
    const InodeMap directories = TRY(scanner.get_inodes(level));
    level.clear();
    for (const auto& [id, directory] : directories) level.push_back(directory.parent());
  }
  return {};
}

std::string build_path(const LinkMap& links, InodeId id) {
  std::vector<std::string_view> names;
  while (id != kRootInode) {
    const auto link = links.find(id);
    if (link == links.end() || names.size() > links.size()) return {};
    names.push_back(link->second.name);
    id = link->second.directory;
  }
  return fmt::format("/{}", fmt::join(names.rbegin(), names.rend(), "/"));
}

}  // namespace

Result<NamespaceReport> check_namespace(MetaClient& meta, const CallOptions& options) {
  return NamespaceChecker(meta, options).run();
}

Status visit_namespace_suspects(MetaClient& meta, const CallOptions& options,
                                const SuspectVisitor& visitor) {
  TRY(NamespaceChecker(meta, options, &visitor).run());
  return {};
}

Result<std::vector<std::string>> resolve_paths(MetaClient& meta, std::span<const InodeId> inodes,
                                               const CallOptions& options) {
  if (inodes.empty()) return {};
  NamespaceScanner scanner(meta, options);
  LinkMap links;
  for (const InodeId id : inodes) links[id] = {};
  TRY(find_links(scanner, links));
  TRY(add_ancestors(scanner, links));
  TRY(find_links(scanner, links));
  std::vector<std::string> paths;
  for (const InodeId id : inodes) paths.push_back(build_path(links, id));
  return paths;
}

}  // namespace exnode::client
