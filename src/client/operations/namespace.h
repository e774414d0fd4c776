#pragma once

#include <cerrno>

#include "client/operations/operation.h"
#include "proto/exnode.pb.h"
#include "proto/namespace.pb.h"

namespace exnode::op {

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
inline constexpr uint32_t kMaxLinkCount = 65000;  ///< Directories have no limit.
/// Bounds GetInodesRequest and UpdateAccessTimesRequest.
inline constexpr int kMaxInodeBatch = 4096;
/// The error of a command whose pb::Preconditions do not hold. No application receives it.
inline constexpr int kPreconditionErrno = ERESTART;
/// Likewise for a command whose pb::ObservedState is outdated.
inline constexpr int kOutdatedStateErrno = ETIME;
/// Likewise for a command whose pb::Intent has ended.
inline constexpr int kExpiredIntentErrno = EKEYEXPIRED;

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
    {103, "create", Kind::kCommand, kMount}};
inline constexpr Operation<pb::LinkRequest, pb::MutationReply> kLink{
    {104, "link", Kind::kCommand, kMount}};
inline constexpr Operation<pb::RemoveRequest, pb::MutationReply> kRemove{
    {105, "remove", Kind::kCommand, kMount}};
inline constexpr Operation<pb::RenameRequest, pb::MutationReply> kRename{
    {106, "rename", Kind::kCommand, kMount}};
inline constexpr Operation<pb::SetAttributesRequest, pb::MutationReply> kSetAttributes{
    {107, "set_attributes", Kind::kCommand, kMount}};
inline constexpr Operation<pb::UpdateAccessTimesRequest, pb::MutationReply> kUpdateAccessTimes{
    {108, "update_access_times", Kind::kCommand, kMount}};
inline constexpr Operation<pb::GetXattrsRequest, pb::GetXattrsReply> kGetXattrs{
    {109, "get_xattrs", Kind::kQuery, kMount}};
inline constexpr Operation<pb::SetXattrRequest, pb::MutationReply> kSetXattr{
    {110, "set_xattr", Kind::kCommand, kMount}};
inline constexpr Operation<pb::LockRequest, pb::LockReply> kSetLock{
    {111, "set_lock", Kind::kCommand, kMount}};
inline constexpr Operation<pb::LockRequest, pb::LockReply> kTestLock{
    {112, "test_lock", Kind::kQuery, kMount}};
inline constexpr Operation<pb::LockRequest, pb::Empty> kWaitForLock{
    {113, "wait_for_lock", Kind::kLeaderCall, kMount}};
inline constexpr Operation<pb::ReportUnlinkedRequest, pb::ReportUnlinkedReply> kReportUnlinked{
    {114, "report_unlinked", Kind::kLeaderCall, kMount}};
inline constexpr Operation<pb::LockDelegation, pb::LockDelegation> kDelegateLocks{
    {115, "delegate_locks", Kind::kCommand, kMount}};
inline constexpr Operation<pb::LockDelegation, pb::Empty> kRecallLocks{
    {116, "recall_locks", Kind::kCommand, kMount}};
inline constexpr Operation<pb::LockDelegation, pb::Empty> kReturnLocks{
    {117, "return_locks", Kind::kCommand, kMount}};
inline constexpr Operation<pb::LockWaitReport, pb::Empty> kReportLockWait{
    {124, "report_lock_wait", Kind::kLeaderCall, kMount}};
/// As kGetInodes, but offers leases on make_permissions_key instead of the records.
inline constexpr Operation<pb::GetInodesRequest, pb::GetInodesReply> kLeasePermissions{
    {118, "lease_permissions", Kind::kQuery, kMount}};

}  // namespace exnode::op
