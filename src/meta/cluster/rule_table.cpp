#include "meta/cluster/rule_table.h"

#include "exnode/rules.h"
#include "meta/cluster/map_table.h"
#include "meta/store/system_keys.h"
#include "protocol/operations/rules.h"

namespace exnode::meta {
namespace {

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
  return store_rules(context, std::move(map), request);
}

Result<pb::RulesDocument> get_rules(QueryContext& context, const pb::Empty& /*request*/) {
  return context.store.load<pb::RulesDocument>(system_keys::make_rules_key())
      .value_or(pb::RulesDocument());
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
  registry.add_query(op::kGetRules, get_rules);
}

}  // namespace exnode::meta
