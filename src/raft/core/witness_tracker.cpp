#include "raft/core/witness_tracker.h"

#include <ranges>

namespace exnode::raft {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 400ms;

}  // namespace

void WitnessTracker::reset() {
  round_ = 0;
  record_.Clear();
  links_.clear();
}

uint64_t WitnessTracker::start_round(const pb::WitnessRecord& record) {
  record_ = record;
  return round_ = ++context_.last_witness_round;
}

void WitnessTracker::send_requests(const Configuration& configuration,
                                   const pb::WitnessSet& prepared_set) {
  const std::array sets{&configuration.witnesses(), &configuration.next_witnesses(), &prepared_set};
  std::erase_if(links_, [&](const auto& item) {
    return std::ranges::count(sets, item.first.first, &pb::WitnessSet::id) == 0;
  });
  for (const pb::WitnessSet* set : sets) {
    for (const WitnessId witness : set->members()) {
      Link& link = links_[{set->id(), witness}];
      if (link.open_round != 0 || link.answered_round >= round_ || context_.now < link.retry_time)
        continue;
      link.open_round = round_;
      if (!link.first_unanswered_time) link.first_unanswered_time = context_.now;
      pb::WitnessRequest& request = context_.witness_requests.emplace_back();
      request.set_witness(witness);
      request.set_group(group_);
      request.set_set_id(set->id());
      *request.mutable_record() = record_;
      request.set_creates_record(set == &prepared_set);
      request.set_round(round_);
    }
  }
}

void WitnessTracker::handle_reply(const pb::WitnessRequest& request,
                                  const Result<pb::WitnessRecord>& reply) {
  const auto found = links_.find({request.set_id(), request.witness()});
  if (found == links_.end() || found->second.open_round != request.round()) return;
  Link& link = found->second;
  link.open_round = 0;
  if (reply) {
    link = {.answered_round = request.round(),
            .stored_entry = get_entry(request.record()),
            .answer = *reply};
    return;
  }
  link.lacks_record = reply.error().code == ErrorCode::kNotFound;
  link.retry_time =
      context_.now +
      std::clamp((context_.now - link.first_unanswered_time.value_or(context_.now)) / 2,
                 kMinRetryDelay, kMaxRetryDelay);
}

const WitnessTracker::Link& WitnessTracker::get_link(const pb::WitnessSet& set,
                                                     WitnessId witness) const {
  static const Link kUnusedLink;
  const auto found = links_.find({set.id(), witness});
  return found == links_.end() ? kUnusedLink : found->second;
}

EntryId WitnessTracker::get_stored_entry(const Configuration& configuration) const {
  EntryId common_entry = get_sent_entry();
  for (const pb::WitnessSet* set : {&configuration.witnesses(), &configuration.next_witnesses()}) {
    if (set->members().empty()) continue;
    EntryId set_entry;
    for (const WitnessId witness : set->members())
      set_entry = std::max(set_entry, get_link(*set, witness).stored_entry);
    common_entry = std::min(common_entry, set_entry);
  }
  return common_entry;
}

bool WitnessTracker::has_all_answers(const pb::WitnessSet& set, uint64_t round) const {
  return std::ranges::all_of(set.members(), [&](WitnessId witness) {
    return get_link(set, witness).answered_round >= round;
  });
}

bool WitnessTracker::has_read_quorum(const Configuration& configuration, uint64_t round) const {
  return !configuration.witnesses().members().empty() &&
         has_all_answers(configuration.witnesses(), round) &&
         has_all_answers(configuration.next_witnesses(), round);
}

pb::WitnessRecord WitnessTracker::merge_answers() const {
  pb::WitnessRecord record;
  for (const auto& [key, link] : links_) record = merge_records(record, link.answer);
  return record;
}

bool WitnessTracker::has_missing_record() const {
  return std::ranges::any_of(links_ | std::views::values, &Link::lacks_record);
}

std::set<WitnessId> WitnessTracker::list_silent_witnesses(Duration duration) const {
  std::set<WitnessId> witnesses;
  for (const auto& [key, link] : links_) {
    if (link.first_unanswered_time && context_.now >= *link.first_unanswered_time + duration)
      witnesses.insert(key.second);
  }
  return witnesses;
}

}  // namespace exnode::raft
