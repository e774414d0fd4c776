// The types that describe stores in a shared mapping, from their page's WRITE to their commit.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/file/byte_map.h"

namespace exnode::client {

/// The position of a page's stores among the file's changes. They replace the changes up to
/// `data_version`, and other clients' later changes replace them, whichever is committed first.
struct StoreOrder {
  /// What shows that no change after `data_version` was acknowledged before the stores.
  enum class Evidence : uint8_t {
    kLease,
    kShardReply,
    kNone,  ///< A store that a later change replaces is then reported as a lost write.
  };

  uint64_t data_version = 0;
  Evidence evidence = Evidence::kLease;
};

/// What a page of a mapping held before its stores.
struct PageBase {
  Buffer bytes;  ///< If empty, every byte of the page counts as stored.
  /// Set if the file had those bytes at this data version, with this client's earlier writes.
  std::optional<uint64_t> data_version;
  StoreOrder order;  ///< Its data version is raised to the newest one that this client has seen.
};

/// The uncommitted stores in one page.
struct PageStores {
  FileRange range;  ///< From the first store to the end of the last.
  std::vector<FileRange> stores;
  std::string base;  ///< What `range` held before them.
  StoreOrder order;
};

/// The input of a merge, which follows a commit that has conflicted with another client's change.
struct StoreMerge {
  std::vector<PageStores> pages;  ///< Sorted, and not empty.
  bool is_repeated = false;       ///< The result of an earlier merge has conflicted too.
};

/// The result of a merge.
struct OverwrittenStores {
  std::vector<FileRange> ranges;
  uint64_t data_version = 0;       ///< `ranges` cover all changes up to this one.
  bool has_unknown_order = false;  ///< Some of these stores may be later than their change.
};

}  // namespace exnode::client
