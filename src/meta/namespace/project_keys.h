#pragma once

#include "meta/store/store.h"

namespace exnode::meta {

/// The tables of projects, in the namespace column family, with their key fields.
enum class ProjectTable : uint8_t {
  kState = 0xc9,               ///< (), on shard 0
  kProjects = 0xca,            ///< (project), on shard 0
  kProgress = 0xcb,            ///< ()
  kScans = 0xcc,               ///< (assignment, directory)
  kForwards = 0xcd,            ///< (assignment, inode of another shard)
  kDeletedProjects = 0xce,     ///< (project)
  kRoots = 0xcf,               ///< (directory), on its shard
  kGrantLedgers = 0xd3,        ///< (quota subject), on shard 0
  kRetainedCharges = 0xd4,     ///< (inode)
  kHasRetainedCharges = 0xd5,  ///< ()
};

inline Key make_project_key(ProjectTable table, std::initializer_list<uint64_t> numbers = {}) {
  Key key(Family::kNamespace, static_cast<char>(table));
  for (const uint64_t number : numbers) key = Key(key).add_number(number);
  return key;
}

/// A deletion does not reach a file whose remaining names are outside the tree, so such a file
/// keeps the project's ID.
inline bool is_deleted_project(const Reader& store, uint32_t project) {
  return project != 0 && store.get(make_project_key(ProjectTable::kDeletedProjects, {project}));
}

}  // namespace exnode::meta
