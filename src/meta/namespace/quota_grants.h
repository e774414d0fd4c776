#pragma once

#include "meta/context.h"
#include "protocol/operations/quota.h"

/// A shard lets a project grow only within its grant. See docs/internals/projects.md.
namespace exnode::meta {

using ResourceAmountList = google::protobuf::RepeatedPtrField<pb::ResourceAmount>;

inline constexpr const char* kByteResource = "bytes";
inline constexpr const char* kInodeResource = "inodes";
inline std::string make_tier_resource(const std::string& tier) { return "tier:" + tier; }

/// Returns 0 if `amounts` lacks `resource`.
uint64_t get_amount(const ResourceAmountList& amounts, std::string_view resource);
void set_amount(ResourceAmountList& amounts, const std::string& resource, uint64_t amount);

struct UsageGrowth {
  PolicyId old_policy = 0;  ///< Set if the bytes exist already, and only their policy changes.
  PolicyId policy = 0;
  uint64_t byte_count = 0;
  uint64_t inode_count = 0;
};

/// Fails with kBusy, and demands a larger grant, unless the grant in the project's `usage` covers
/// `growth`. Requires that the shard limit covers it.
Status check_grant(CommandContext& context, const pb::Usage& usage, const UsageGrowth& growth);

}  // namespace exnode::meta
