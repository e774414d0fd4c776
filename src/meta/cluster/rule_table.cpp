#include "meta/cluster/rule_table.h"

#include "common/hash.h"
#include "exnode/rules.h"
#include "meta/cluster/map_table.h"
#include "meta/store/system_keys.h"
#include "protocol/operations/rule_history.h"
#include "protocol/operations/rules.h"

namespace exnode::meta {
namespace {

/// Rules are not restored after a rollback that loses this many revisions.
constexpr int kMaxRevisionCount = 1024;

Key make_history_key() { return {Family::kSystem, '\x88'}; }

pb::RuleHistory load_history(const Reader& store) {
  auto history = store.load<pb::RuleHistory>(make_history_key()).value_or(pb::RuleHistory());
  if (history.revisions().empty()) history.add_revisions(0);
  return history;
}

void add_revision(CommandContext& context) {
  pb::RuleHistory history = load_history(context.store);
  auto& revisions = *history.mutable_revisions();
  if (revisions.size() == kMaxRevisionCount) revisions.erase(revisions.begin());
  // A restored shard repeats log indexes, but not their times.
  revisions.Add(mix_bits(context.index) ^ static_cast<uint64_t>(context.time_ns));
  context.store.store(make_history_key(), history);
}

pb::RuleSet store_rules(CommandContext& context, pb::ClusterMap map, pb::RulesDocument document) {
  document.mutable_rule_set()->set_version(context.index);
  context.store.store(system_keys::make_rules_key(), document);
  *map.mutable_rule_set() = document.rule_set();
  store_map(context, std::move(map));
  return document.rule_set();
}

Result<pb::RuleSet> set_rules(CommandContext& context, const pb::RulesDocument& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  if (request.has_rule_set()) TRY(validate_rule_set(request.rule_set(), ClusterView(map)));
  if (request.text().size() > kMaxRulesTextBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the rules have {} bytes; the limit is {}",
                      request.text().size(), kMaxRulesTextBytes);
  }
  if (context.format_version >= op::kRestoreRules.format_version) add_revision(context);
  return store_rules(context, std::move(map), request);
}

Result<pb::RulesDocument> get_rules(QueryContext& context, const pb::Empty& /*request*/) {
  return context.store.load<pb::RulesDocument>(system_keys::make_rules_key())
      .value_or(pb::RulesDocument());
}

Result<pb::RuleHistory> restore_rules(CommandContext& context, const pb::RuleHistory& saved) {
  pb::ClusterMap map = TRY(load_map(context.store));
  pb::RuleHistory history = load_history(context.store);
  const uint64_t revision = *history.revisions().rbegin();
  history.set_cluster_id(map.cluster_id());
  // Rules that were set since a rollback are no ancestor of the lost ones, and so they stay.
  const bool is_lost =
      saved.cluster_id() == map.cluster_id() && op::descends_from_revision(saved, revision);
  pb::RuleSet rules = saved.document().rule_set();
  rules.clear_version();  // That is all that `rules clear` leaves.
  if (is_lost && (rules.ByteSizeLong() == 0 || validate_rule_set(rules, ClusterView(map)))) {
    *history.mutable_revisions() = saved.revisions();
    context.store.store(make_history_key(), history);
    store_rules(context, std::move(map), saved.document());
  }
  if (auto document = context.store.load<pb::RulesDocument>(system_keys::make_rules_key()))
    *history.mutable_document() = std::move(*document);
  return history;
}

}  // namespace

Status renew_rule_version(CommandContext& context) {
  if (auto document = context.store.load<pb::RulesDocument>(system_keys::make_rules_key())) {
    store_rules(context, TRY(load_map(context.store)), std::move(*document));
  }
  return {};
}

void register_rule_table(Registry& registry) {
  registry.add_command(op::kSetRules, set_rules);
  registry.add_command(op::kRestoreRules, restore_rules);
  registry.add_query(op::kGetRules, get_rules);
}

}  // namespace exnode::meta
