#include "exnode/posix_acl.h"

#include <linux/posix_acl.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>

namespace exnode {
namespace {

static_assert(std::endian::native == std::endian::little, "ACL fields are little-endian");

constexpr size_t kHeaderSize = sizeof(posix_acl_xattr_header);
constexpr size_t kEntrySize = sizeof(posix_acl_xattr_entry);

/// Entries are sorted by tag, so the owner's comes first and the others' last. The one before the
/// last is the mask or, without a mask, the group's: the entry that the group bits mirror.
bool is_valid(const std::vector<posix_acl_xattr_entry>& entries) {
  constexpr unsigned kNamedTags = ACL_USER | ACL_GROUP;
  unsigned seen_tags = 0;
  unsigned previous_tag = 0;
  for (const auto& entry : entries) {
    const unsigned tag = entry.e_tag;
    if (!std::has_single_bit(tag) || tag > ACL_OTHER || entry.e_perm > 7) return false;
    if (tag < previous_tag || (tag == previous_tag && !(tag & kNamedTags))) return false;
    seen_tags |= tag;
    previous_tag = tag;
  }
  const unsigned required_tags =
      ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER | (seen_tags & kNamedTags ? ACL_MASK : 0);
  return (seen_tags & required_tags) == required_tags;
}

}  // namespace

Result<PosixAcl> PosixAcl::parse(std::string_view value) {
  PosixAcl acl;
  if (value.empty()) return acl;
  if (value.size() % kEntrySize != kHeaderSize) {
    return make_posix_error(EINVAL, fmt::format("an ACL cannot have {} bytes", value.size()));
  }
  posix_acl_xattr_header header;
  std::memcpy(&header, value.data(), kHeaderSize);
  if (header.a_version != POSIX_ACL_XATTR_VERSION) {
    return make_posix_error(EOPNOTSUPP, fmt::format("unknown ACL version {}", header.a_version));
  }
  acl.entries_.resize(value.size() / kEntrySize);
  if (acl.is_empty()) return acl;
  std::memcpy(acl.entries_.data(), value.data() + kHeaderSize, value.size() - kHeaderSize);
  if (!is_valid(acl.entries_)) {
    return make_posix_error(EINVAL, "the ACL has missing, repeated or unordered entries");
  }
  return acl;
}

PosixAcl PosixAcl::create_minimal(uint32_t mode) {
  PosixAcl acl;
  for (const uint16_t tag : {ACL_USER_OBJ, ACL_GROUP_OBJ, ACL_OTHER})
    acl.entries_.push_back({.e_tag = tag, .e_id = static_cast<uint32_t>(ACL_UNDEFINED_ID)});
  acl.set_permissions(mode);
  return acl;
}

std::string PosixAcl::serialize() const {
  const posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
  std::string value(reinterpret_cast<const char*>(&header), kHeaderSize);
  value.append(reinterpret_cast<const char*>(entries_.data()), entries_.size() * kEntrySize);
  return value;
}

uint32_t PosixAcl::get_permissions() const {
  return entries_.front().e_perm << 6 | entries_[entries_.size() - 2].e_perm << 3 |
         entries_.back().e_perm;
}

bool PosixAcl::grants_access(uint32_t access, uint32_t user, uint32_t file_group,
                             const std::function<bool(uint32_t)>& is_member) const {
  const uint32_t mask = get_permissions() >> 3;
  bool has_group_entry = false;
  for (const auto& entry : entries_) {
    const bool is_granted = (entry.e_perm & mask & access) == access;
    if (entry.e_tag == ACL_USER && entry.e_id == user) return is_granted;
    if (entry.e_tag != ACL_GROUP_OBJ && entry.e_tag != ACL_GROUP) continue;
    if (!is_member(entry.e_tag == ACL_GROUP ? entry.e_id : file_group)) continue;
    if (is_granted) return true;
    has_group_entry = true;
  }
  return !has_group_entry && (entries_.back().e_perm & access) == access;
}

bool PosixAcl::always_grants_access(uint32_t access, uint32_t user, uint32_t file_group,
                                    uint32_t group) const {
  // Once one group has an entry, further groups can only add rights.
  return std::ranges::all_of(entries_, [&](const auto& entry) {
    const uint32_t other_group = entry.e_tag == ACL_GROUP       ? entry.e_id
                                 : entry.e_tag == ACL_GROUP_OBJ ? file_group
                                                                : group;
    return grants_access(access, user, file_group,
                         [&](uint32_t id) { return id == group || id == other_group; });
  });
}

void PosixAcl::set_permissions(uint32_t mode) {
  entries_.front().e_perm = mode >> 6 & 7;
  entries_[entries_.size() - 2].e_perm = mode >> 3 & 7;
  entries_.back().e_perm = mode & 7;
}

}  // namespace exnode
