#pragma once

#include "client/operations/operation.h"
#include "proto/exnode.pb.h"
#include "proto/work.pb.h"

namespace exnode::op {

inline constexpr int kMaxJobRoots = 4096;

inline constexpr Operation<pb::SetPolicyRequest, pb::Empty> kSetPolicy{
    {300, "set_policy", Kind::kCommand, kUser}};
inline constexpr Operation<pb::StartJobRequest, pb::Job> kStartJob{
    {301, "start_job", Kind::kCommand, kUser}};
inline constexpr Operation<pb::GetJobRequest, pb::Job> kGetJob{
    {302, "get_job", Kind::kLeaderCall, kUser}};
inline constexpr Operation<pb::Empty, pb::ListJobsReply> kListJobs{
    {303, "list_jobs", Kind::kLeaderCall, kUser}};
inline constexpr Operation<pb::UpdateJobRequest, pb::Job> kUpdateJob{
    {304, "update_job", Kind::kCommand, kUser}};

}  // namespace exnode::op
