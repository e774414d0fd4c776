#pragma once

#include <algorithm>
#include <functional>

#include "absl/container/inlined_vector.h"
#include "common/recovery_rank.h"
#include "proto/raft.pb.h"
#include "raft/types.h"

namespace exnode::raft {

using Configuration = pb::RaftConfiguration;

/// The identity of every replica that Host::bootstrap() creates.
inline constexpr uint64_t kInitialIncarnation = 1;

inline bool is_voter(const pb::RaftMember& member) {
  return member.state() == pb::RaftMember::VOTER;
}

inline const pb::RaftMember* find_member(const Configuration& configuration, NodeId node) {
  auto member = std::ranges::find(configuration.members(), node, &pb::RaftMember::node);
  return member == configuration.members().end() ? nullptr : &*member;
}

inline bool has_voter(const Configuration& configuration, NodeId node, uint64_t incarnation) {
  const pb::RaftMember* member = find_member(configuration, node);
  return member != nullptr && is_voter(*member) && member->incarnation() == incarnation;
}

/// Changes the member `node`, or appends it.
inline void set_member(Configuration& configuration, NodeId node, pb::RaftMember::State state,
                       uint64_t incarnation = 0) {
  auto& members = *configuration.mutable_members();
  auto existing = std::ranges::find(members, node, &pb::RaftMember::node);
  pb::RaftMember& member = existing == members.end() ? *members.Add() : *existing;
  member.set_node(node);
  member.set_state(state);
  member.set_incarnation(incarnation);
}

/// Returns the highest value that `get_value(member)` reaches for a majority of the voters.
template <typename GetValue>
auto get_quorum_value(const Configuration& configuration, GetValue get_value) {
  using Value = std::invoke_result_t<GetValue, const pb::RaftMember&>;
  absl::InlinedVector<Value, 8> values;
  for (const pb::RaftMember& member : configuration.members()) {
    if (is_voter(member)) values.push_back(get_value(member));
  }
  if (values.empty()) return Value{};
  std::ranges::sort(values, std::greater{});
  return values[values.size() / 2];
}

}  // namespace exnode::raft
