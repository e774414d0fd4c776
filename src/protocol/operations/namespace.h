#pragma once

#include "proto/exnode.pb.h"
#include "proto/namespace.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
inline constexpr uint32_t kMaxLinkCount = 65000;  ///< Directories have no limit.
/// Bounds GetInodesRequest and UpdateAccessTimesRequest.
inline constexpr int kMaxInodeBatch = 4096;

inline constexpr Operation<pb::DeclareIntentRequest, pb::Intent> kDeclareIntent{
    {119, "declare_intent", Kind::kQuery, kMount}};
inline constexpr Operation<pb::Intent, pb::Empty> kCancelIntent{
    {125, "cancel_intent", Kind::kQuery, kMount}};
inline constexpr Operation<pb::Empty, pb::LeaderTime> kGetLeaderTime{
    {139, "get_leader_time", Kind::kQuery, kMount}};
inline constexpr Operation<pb::LookupRequest, pb::LookupReply> kLookup{
    {100, "lookup", Kind::kQuery, kMount}};
inline constexpr Operation<pb::GetInodesRequest, pb::GetInodesReply> kGetInodes{
    {101, "get_inodes", Kind::kQuery, kMount | kMeta | kAdmin | kRootUser}};
inline constexpr Operation<pb::ReadDirectoryRequest, pb::ReadDirectoryReply> kReadDirectory{
    {102, "read_directory", Kind::kQuery, kMount}};
inline constexpr Operation<pb::CreateRequest, pb::MutationReply> kCreate{
    {103, "create", Kind::kCommand, kMount},
    {.intent = Intent::kRequired,
     .confirmation = Confirmation::kTransaction,
     .issues_inode_ids = true}};
inline constexpr Operation<pb::LinkRequest, pb::MutationReply> kLink{
    {104, "link", Kind::kCommand, kMount},
    {.intent = Intent::kRequired, .confirmation = Confirmation::kTransaction}};
inline constexpr Operation<pb::RemoveRequest, pb::MutationReply> kRemove{
    {105, "remove", Kind::kCommand, kMount},
    {.intent = Intent::kRequired,
     .confirmation = Confirmation::kTransaction,
     .is_destructive = true}};
inline constexpr Operation<pb::RenameRequest, pb::MutationReply> kRename{
    {106, "rename", Kind::kCommand, kMount},
    {.intent = Intent::kRequired,
     .confirmation = Confirmation::kTransaction,
     .is_destructive = true,
     .takes_rename_lock = true}};
inline constexpr Operation<pb::SetAttributesRequest, pb::MutationReply> kSetAttributes{
    {107, "set_attributes", Kind::kCommand, kMount},
    {.intent = Intent::kRequired, .confirmation = Confirmation::kShard, .is_destructive = true}};
inline constexpr Operation<pb::UpdateAccessTimesRequest, pb::MutationReply> kUpdateAccessTimes{
    {108, "update_access_times", Kind::kCommand, kMount},
    {.intent = Intent::kNone, .confirmation = Confirmation::kNone}};
inline constexpr Operation<pb::GetXattrsRequest, pb::GetXattrsReply> kGetXattrs{
    {109, "get_xattrs", Kind::kQuery, kMount}};
inline constexpr Operation<pb::SetXattrRequest, pb::MutationReply> kSetXattr{
    {110, "set_xattr", Kind::kCommand, kMount},
    {.intent = Intent::kRequired, .confirmation = Confirmation::kShard, .is_destructive = true}};
inline constexpr Operation<pb::LockRequest, pb::LockReply> kSetLock{
    {111, "set_lock", Kind::kCommand, kMount},
    {.intent = Intent::kNone, .confirmation = Confirmation::kNone}};
inline constexpr Operation<pb::LockRequest, pb::LockReply> kTestLock{
    {112, "test_lock", Kind::kQuery, kMount}};
inline constexpr Operation<pb::LockRequest, pb::LockWaitReply> kWaitForLock{
    {113, "wait_for_lock", Kind::kLeaderCall, kMount}};
inline constexpr Operation<pb::ReportUnlinkedRequest, pb::ReportUnlinkedReply> kReportUnlinked{
    {114, "report_unlinked", Kind::kLeaderCall, kMount}};
inline constexpr Operation<pb::LockWaitReport, pb::Empty> kReportLockWait{
    {124, "report_lock_wait", Kind::kLeaderCall, kMount}};
/// As kGetInodes, but offers leases on make_permissions_key instead of the records.
inline constexpr Operation<pb::GetInodesRequest, pb::GetInodesReply> kLeasePermissions{
    {118, "lease_permissions", Kind::kQuery, kMount}};

}  // namespace exnode::op
