#include "meta/load/module.h"

#include "meta/load/load_table.h"
#include "meta/store/system_keys.h"

namespace exnode::meta {
namespace {

/// A new leader knows no demand, and would give every mount a user's whole limit.
constexpr Duration kWarmUpDuration = 2 * op::kLoadReportInterval;

Key make_user_limits_key() { return {Family::kSystem, '\xc8'}; }

pb::UserLimits load_user_limits(const Reader& store) {
  return store.load<pb::UserLimits>(make_user_limits_key()).value_or(pb::UserLimits());
}

Result<pb::Empty> set_user_limit(CommandContext& context, const pb::SetUserLimitRequest& request) {
  if (context.shard != kRootShard)
    return make_error(ErrorCode::kInvalidArgument, "shard {} stores no user limits", context.shard);
  if (request.uid() == 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "user 0 cannot be limited, because the kernel sends its own requests as root");
  }
  pb::UserLimits record = load_user_limits(context.store);
  auto& limits = *record.mutable_limits();
  auto limit = std::find_if(limits.begin(), limits.end(), [&](const pb::UserLimit& other) {
    return other.uid() == request.uid();
  });
  if (limit == limits.end()) {
    limits.Add()->set_uid(request.uid());
    limit = limits.end() - 1;
  }
  if (request.has_operations_per_second())
    limit->set_operations_per_second(static_cast<double>(request.operations_per_second()));
  if (request.has_bytes_per_second())
    limit->set_bytes_per_second(static_cast<double>(request.bytes_per_second()));
  if (limit->operations_per_second() == 0 && limit->bytes_per_second() == 0) limits.erase(limit);
  if (limits.size() > op::kMaxUserLimitCount)
    return make_error(ErrorCode::kConflict, "at most {} users can have a limit",
                      op::kMaxUserLimitCount);
  context.store.store(make_user_limits_key(), record);
  return pb::Empty();
}

Result<pb::UserLimits> list_user_limits(QueryContext& context, const pb::Empty& /*request*/) {
  const pb::UserLimits record = load_user_limits(context.store);
  pb::UserLimits reply;
  for (const pb::UserLimit& limit : record.limits()) {
    if (context.caller.can_access(limit.uid())) *reply.add_limits() = limit;
  }
  return reply;
}

/// Nothing here is replicated: the mounts' next reports fill a new leader's table.
class LoadService final : public LeaderService {
 public:
  explicit LoadService(LeaderContext& context)
      : context_(context), start_time_(context.get_time()) {}

  void tick() override {
    const TimePoint now = context_.get_time();
    if (context_.get_shard_id() != kRootShard || now < next_update_time_) return;
    next_update_time_ = now + op::kLoadReportInterval / 2;
    table_.expire_reports(now);
    pb::UserLimits limits = load_user_limits(*context_.get_snapshot());
    if (limits.limits().empty() || reply_.has_mount_limits() ||
        now - start_time_ >= kWarmUpDuration)
      *reply_.mutable_mount_limits() = table_.compute_mount_limits(std::move(limits));
  }

  void report_load(const Caller& caller, pb::ReportLoadRequest request,
                   ReplyCallback<pb::ReportLoadReply> callback) {
    const Status status =
        table_.add_report(caller.session, caller.name, std::move(request), context_.get_time());
    if (!status) return callback(std::unexpected(status.error()));
    callback(reply_);
  }

  void get_load(const Caller&, pb::GetLoadRequest request,
                ReplyCallback<pb::GetLoadReply> callback) {
    if (request.row_count() > op::kMaxLoadRowCount) {
      return callback(make_error(ErrorCode::kInvalidArgument, "row_count={} exceeds {}",
                                 request.row_count(), op::kMaxLoadRowCount));
    }
    if (context_.get_time() - start_time_ < kWarmUpDuration)
      return callback(make_error(ErrorCode::kBusy, "the new leader awaits the mounts' reports"));
    callback(table_.compute_load(request));
  }

  void list_mounts(const Caller&, pb::Empty, ReplyCallback<pb::ListMountsReply> callback) {
    const auto snapshot = context_.get_snapshot();
    pb::ListMountsReply reply;
    for (const SessionId session : list_mount_sessions(*snapshot)) {
      pb::ListMountsReply::Mount& row = *reply.add_mounts();
      row.set_name(snapshot->load<pb::Session>(system_keys::make_session_key(session))
                       .value()
                       .client_name());
      if (const LoadTable::Mount* mount = table_.find_mount(session)) {
        *row.mutable_description() = mount->description;
        row.set_report_age_ms((context_.get_time() - mount->report_time) / 1ms);
      }
    }
    callback(std::move(reply));
  }

 private:
  LeaderContext& context_;
  const TimePoint start_time_;
  TimePoint next_update_time_;
  LoadTable table_;
  pb::ReportLoadReply reply_;  ///< The same for every mount.
};

}  // namespace

void register_load(Registry& registry) {
  registry.add_command(op::kSetUserLimit, set_user_limit);
  registry.add_query(op::kListUserLimits, list_user_limits);
  registry.add_service<LoadService>();
  registry.add_leader_call(op::kReportLoad, &LoadService::report_load);
  registry.add_leader_call(op::kGetLoad, &LoadService::get_load);
  registry.add_leader_call(op::kListMounts, &LoadService::list_mounts);
}

}  // namespace exnode::meta
