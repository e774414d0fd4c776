#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>

#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

constexpr const char* kAccessAcl = "system.posix_acl_access";
constexpr const char* kDefaultAcl = "system.posix_acl_default";

std::string encode_acl(std::vector<posix_acl_xattr_entry> entries) {
  return std::string("\2\0\0\0", 4)
      .append(reinterpret_cast<char*>(entries.data()), entries.size() * 8);
}

/// Returns an ACL that grants user 1000 everything, within the mask.
std::string encode_named_acl(uint16_t owner, uint16_t mask, uint16_t other) {
  return encode_acl({{ACL_USER_OBJ, owner},
                     {ACL_USER, 7, 1000},
                     {ACL_GROUP_OBJ, 5},
                     {ACL_MASK, mask},
                     {ACL_OTHER, other}});
}

class XattrsTest : public NamespaceFixture {
 protected:
  int set_xattr(InodeId inode, const std::string& name, std::optional<std::string> value,
                uint32_t flags = 0) {
    pb::SetXattrRequest request;
    request.set_inode(inode);
    request.set_name(name);
    if (value) request.set_value(*value);
    request.set_flags(flags);
    return get_outcome(call(op::kSetXattr, inode, request));
  }

  std::optional<std::string> find_xattr(InodeId inode, const std::string& name) {
    pb::GetXattrsRequest request;
    request.set_inode(inode);
    const auto reply = call(op::kGetXattrs, inode, request).value();
    for (const auto& xattr : reply.xattrs()) {
      if (xattr.name() == name) return xattr.value();
    }
    return std::nullopt;
  }

  const InodeId file = create_file(kRootInode, "file");
};

TEST_F(XattrsTest, HonorsFlags) {
  EXPECT_EQ(set_xattr(file, "user.a", "1", XATTR_REPLACE), ENODATA);
  EXPECT_EQ(set_xattr(file, "user.a", "", XATTR_CREATE), 0);
  EXPECT_EQ(find_xattr(file, "user.a"), "");
  EXPECT_EQ(set_xattr(file, "user.a", "2", XATTR_CREATE), EEXIST);
  EXPECT_EQ(set_xattr(file, "user.a", "3", XATTR_REPLACE), 0);
  EXPECT_EQ(find_xattr(file, "user.a"), "3");
  EXPECT_EQ(set_xattr(file, "user.a", std::nullopt), 0);
  EXPECT_EQ(set_xattr(file, "user.a", std::nullopt), ENODATA);
  EXPECT_FALSE(get_inode(file).has_xattrs());
}

TEST_F(XattrsTest, EnforcesLimits) {
  EXPECT_EQ(set_xattr(file, "unknown.a", ""), EOPNOTSUPP);
  EXPECT_EQ(set_xattr(file, "user.", ""), EINVAL);
  EXPECT_EQ(set_xattr(file, "user." + std::string(251, 'x'), ""), ERANGE);
  EXPECT_EQ(set_xattr(file, "user.a", std::string(65537, 'x')), E2BIG);
  EXPECT_EQ(set_xattr(file, "user.a", std::string(65536, 'x')), 0);
  EXPECT_EQ(set_xattr(file, "user.b", std::string(65536, 'x')), ENOSPC);
}

TEST_F(XattrsTest, KeepsAccessAclAndModeConsistent) {
  ASSERT_EQ(set_xattr(file, kAccessAcl, encode_named_acl(7, 6, 1)), 0);
  EXPECT_EQ(get_inode(file).mode(), S_IFREG | 0761);
  pb::SetAttributesRequest request;
  request.set_inode(file);
  request.set_mode(04420);
  ASSERT_TRUE(call(op::kSetAttributes, file, request));
  EXPECT_EQ(find_xattr(file, kAccessAcl), encode_named_acl(4, 2, 0));

  const std::string minimal = encode_acl({{ACL_USER_OBJ, 6}, {ACL_GROUP_OBJ, 4}, {ACL_OTHER, 0}});
  ASSERT_EQ(set_xattr(file, kAccessAcl, minimal), 0);
  EXPECT_EQ(get_inode(file).mode(), S_IFREG | 04640);
  EXPECT_EQ(find_xattr(file, kAccessAcl), std::nullopt);
}

TEST_F(XattrsTest, RejectsInvalidAcls) {
  const std::string without_mask =
      encode_acl({{ACL_USER_OBJ, 6}, {ACL_USER, 7, 1}, {ACL_GROUP_OBJ, 4}, {ACL_OTHER, 0}});
  EXPECT_EQ(set_xattr(file, kAccessAcl, without_mask), EINVAL);
  EXPECT_EQ(set_xattr(file, kAccessAcl, "short"), EINVAL);
  EXPECT_EQ(set_xattr(file, kDefaultAcl, encode_named_acl(7, 7, 7)), EACCES);
}

TEST_F(XattrsTest, DefaultAclReplacesUmaskAcrossShards) {
  ASSERT_EQ(set_xattr(kRootInode, kDefaultAcl, encode_named_acl(7, 7, 5)), 0);
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  EXPECT_EQ(find_xattr(directory, kDefaultAcl), encode_named_acl(7, 7, 5));
  EXPECT_EQ(find_xattr(directory, kAccessAcl), encode_named_acl(7, 5, 5));
  auto request = make_create_request(directory, "file", S_IFREG | 0666);
  request.set_umask(077);
  const pb::Inode child = create(request).value();
  EXPECT_EQ(child.mode(), S_IFREG | 0664);
  EXPECT_EQ(find_xattr(child.id(), kAccessAcl), encode_named_acl(6, 6, 4));
  EXPECT_EQ(find_xattr(child.id(), kDefaultAcl), std::nullopt);
}

}  // namespace
}  // namespace exnode::meta
