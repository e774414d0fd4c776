#include "meta/leader/lease_manager.h"

#include "common/random.h"
#include "meta/leader/intent_requests.h"
#include "proto/namespace.pb.h"
#include "protocol/lease_key_conversion.h"
#include "protocol/operations/namespace.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::meta {
namespace {

/// A declaration that has waited this long for one intent must be repeated. Mounts that were paused
/// or cut off together would otherwise each stall the file for a timeout.
constexpr Duration kMaxCommitIntentWait = 500ms;

}  // namespace

LeaseManager::LeaseManager(LeaderTerm& term)
    : term_(term),
      leases_(Clock::now(), make_scheduler(), term.node.min_round_size.value_or(kMinRoundSize)),
      intents_(make_scheduler()) {}

std::function<void(LeaseManager::Task)> LeaseManager::make_scheduler() {
  return [this](Task task) { term_.mutex.defer(std::move(task)); };
}

void LeaseManager::stop() {
  term_.mutex.defer(
      [tasks = std::exchange(early_tasks_, {}),
       intents = std::exchange(intents_, IntentTable(make_scheduler())),
       leases = std::exchange(leases_, LeaseTable(Clock::now(), make_scheduler()))] {});
}

void LeaseManager::tick(TimePoint now) {
  leases_.tick(now);
  intents_.tick(now);
}

void LeaseManager::declare_intent(const pb::MetaRequest& request, PendingReply caller) {
  pb::DeclareIntentRequest declaration;
  if (!declaration.ParseFromString(request.body())) {
    auto error = make_error(ErrorCode::kInvalidArgument, "cannot parse a DeclareIntentRequest");
    return term_.mutex.defer(bind_reply(std::move(caller), make_reply(std::move(error))));
  }
  std::vector<LeaseKey> keys = client::decode_lease_keys(declaration.entries());
  const Duration timeout = std::chrono::milliseconds(declaration.timeout_ms());
  if (keys.size() == 1 && keys[0] == client::make_commit_key(keys[0].inode))
    return declare_commit_intent(request.session(), keys[0], timeout, std::move(caller));
  pb::Intent intent;
  intent.set_id(generate_random_id());
  start_declaration(intent.id(), request.session(), std::move(keys), timeout,
                    make_reply(intent.SerializeAsString()), std::move(caller));
}

void LeaseManager::declare_commit_intent(SessionId session, LeaseKey key, Duration timeout,
                                         PendingReply caller) {
  if (term_.is_stopped) return term_.mutex.defer([unanswered = std::move(caller)] {});
  if (intents_.has_conflict(key, session)) {
    auto declare = [this, session, key, timeout, start_time = Clock::now(),
                    caller = std::move(caller)]() mutable {
      if (Clock::now() - start_time < kMaxCommitIntentWait)
        return declare_commit_intent(session, key, timeout, std::move(caller));
      auto error = make_error(ErrorCode::kBusy, "inode {} has had another intent", key.inode);
      term_.mutex.defer(bind_reply(std::move(caller), make_reply(std::move(error))));
    };
    return intents_.wait_for_intents(key, session, term_.make_locked(std::move(declare)));
  }
  pb::Intent intent;
  intent.set_id(generate_random_id());
  const TimePoint expiry = Clock::now() + timeout;
  commit_intent_expiry_ = std::max(commit_intent_expiry_.load(), expiry);
  intents_.add_intent(intent.id(), session, {std::move(key)});
  intents_.activate_intent(intent.id(), expiry);
  term_.mutex.defer(bind_reply(std::move(caller), make_reply(intent.SerializeAsString())));
}

bool LeaseManager::try_defer_change(pb::MetaRequest& request, PendingReply& caller) {
  if (Clock::now() >= commit_intent_expiry_.load()) return false;
  const std::optional<InodeId> inode = find_changed_file(request);
  if (!inode) return false;
  const LeaseKey key = client::make_commit_key(*inode);
  const SessionId session = request.session();
  const std::lock_guard lock(term_.mutex);
  if (!intents_.has_conflict(key, session)) return false;
  auto submit = [this, weak = term_.owner, request = std::move(request),
                 caller = std::move(caller)]() mutable {
    if (const auto strong = weak.lock())
      term_.submit_command(std::move(request), std::move(caller));
  };
  intents_.wait_for_intents(key, session, std::move(submit));
  return true;
}

bool LeaseManager::serve_claim(pb::MetaRequest& request, PendingReply& caller) {
  pb::IntentClaim& claim = *request.mutable_intent_claim();
  if (intents_.is_active(claim.intent())) return true;
  std::vector<LeaseKey> keys = client::decode_lease_keys(claim.keys());
  const Duration timeout = std::chrono::milliseconds(claim.timeout_ms());
  const uint64_t id = generate_random_id();
  if (std::ranges::none_of(keys, [&](const LeaseKey& key) {
        return leases_.may_be_observed(key, request.session(), claim.mark());
      })) {
    intents_.add_intent(id, request.session(), std::move(keys));
    intents_.activate_intent(id, Clock::now() + timeout);
    claim.set_intent(id);
    return true;
  }
  pb::MetaReply reply;
  reply.set_declared_intent(id);
  start_declaration(id, request.session(), std::move(keys), timeout, std::move(reply),
                    std::move(caller));
  return false;
}

void LeaseManager::start_declaration(uint64_t id, SessionId session, std::vector<LeaseKey> keys,
                                     Duration timeout, pb::MetaReply reply, PendingReply caller) {
  intents_.add_intent(id, session, keys);
  for (LeaseKey& key : keys) {
    if (key.name.empty()) key = client::make_intent_key(key.inode);
    if (key == client::make_intent_key(key.inode) ||
        key == client::make_truncation_key(key.inode)) {
      leases_.announce_intent(key, session, Clock::now());
    } else {
      leases_.revoke_entry(key, session, op::kDeclareIntent.id, Clock::now());
    }
  }
  // The timeout includes the revocations, which may wait for the lease of this same mount.
  auto activate = [this, id, expiry = Clock::now() + timeout, reply = std::move(reply),
                   caller = std::move(caller)]() mutable {
    intents_.activate_intent(id, expiry);
    *reply.mutable_observation_mark() = leases_.get_observations().get_mark();
    term_.mutex.defer(bind_reply(std::move(caller), std::move(reply)));
  };
  leases_.wait_for_revocations(keys, term_.make_locked(std::move(activate)));
}

uint64_t LeaseManager::start_proposal_with_intent(SessionId session, LeaseKey key) {
  const uint64_t id = generate_random_id();
  intents_.add_intent(id, session, {std::move(key)});
  intents_.start_proposal(id);
  intents_.expire_intent(id);
  return id;
}

void LeaseManager::cancel_intent(const pb::MetaRequest& request) {
  if (pb::Intent intent; intent.ParseFromString(request.body()))
    intents_.expire_intent(intent.id());
}

void LeaseManager::grant_leases(const pb::MetaRequest& request, std::span<const LeaseKey> offers,
                                TimePoint now, pb::MetaReply& reply) {
  reply.set_term(term_.number);
  for (const LeaseKey& key : offers) {
    const bool has_intent = intents_.has_conflict(key, request.session());
    const bool is_record = key.name.empty();
    if (is_record) leases_.get_observations().record_observation(key, request.session());
    // An intent's command may also have been applied since the reply's snapshot.
    if (is_record && (has_intent || leases_.may_have_changed(key, reply.index())))
      client::append_lease_key(client::make_intent_key(key.inode), *reply.mutable_granted());
    // An open file needs its lease, so that the change waits for its pages to be dropped.
    if ((!has_intent || (is_record && request.requires_leases())) &&
        leases_.grant_lease(request.session(), key, reply.index(), now,
                            request.requires_leases())) {
      client::append_lease_key(key, *reply.mutable_granted());
    }
  }
  *reply.mutable_observation_mark() = leases_.get_observations().get_mark();
}

void LeaseManager::release_query_reply(LeaseKey key, SessionId reader, uint64_t index,
                                       Task respond) {
  run_after_batch(index == publishing_index_,
                  [this, key = std::move(key), reader, respond = std::move(respond)]() mutable {
                    leases_.revoke_from_renamer(key, reader, Clock::now());
                    leases_.wait_for_revocations({&key, 1}, std::move(respond));
                  });
}

void LeaseManager::wait_for_revocations(LeaseKey key, Task task) {
  run_after_batch(publishing_index_ != kNoIndex,
                  [this, key = std::move(key), task = std::move(task)]() mutable {
                    leases_.wait_for_revocations({&key, 1}, std::move(task));
                  });
}

void LeaseManager::wait_for_other_holders(InodeId inode, SessionId session, pb::MetaReply reply,
                                          PendingReply caller) {
  if (term_.is_stopped) return term_.mutex.defer([unanswered = std::move(caller)] {});
  if (leases_.has_earlier_leases() || leases_.expects_late_reports(Clock::now())) {
    auto error = make_error(ErrorCode::kBusy, "shard {} has leases of earlier terms", term_.shard);
    return term_.mutex.defer(bind_reply(std::move(caller), make_reply(std::move(error))));
  }
  leases_.wait_for_other_holders(inode, session, Clock::now(),
                                 bind_reply(std::move(caller), std::move(reply)));
}

void LeaseManager::run_after_batch(bool is_early, Task task) {
  if (term_.is_stopped) return term_.mutex.defer([unanswered = std::move(task)] {});
  is_early ? early_tasks_.push_back(std::move(task)) : task();
}

void LeaseManager::finish_batch() {
  publishing_index_ = kNoIndex;
  for (Task& task : std::exchange(early_tasks_, {})) task();
}

}  // namespace exnode::meta
