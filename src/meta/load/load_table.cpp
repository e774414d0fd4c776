#include "meta/load/load_table.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "common/latency_histogram.h"

namespace exnode::meta {
namespace {

constexpr Duration kReportLifetime =
    LoadTable::kReportCount * op::kLoadReportInterval + op::kLoadReportInterval / 2;
constexpr Duration kMountLifetime = 10min;

/// Sums samples into rows. Only the selected rows get a histogram, in a second pass.
class RowAggregator {
 public:
  using RowKey = std::pair<std::optional<uint32_t>, std::string>;

  void add_rates(const RowKey& key, const pb::LoadSample& sample, double seconds) {
    Sums& sums = rows_[key];
    sums.operation_rate += static_cast<double>(sample.operations()) / seconds;
    sums.read_rate += static_cast<double>(sample.read_bytes()) / seconds;
    sums.write_rate += static_cast<double>(sample.written_bytes()) / seconds;
    sums.is_throttled |= sample.exceeds_operation_limit() || sample.exceeds_byte_limit();
  }

  void select_rows(const pb::GetLoadRequest& request) {
    for (auto& row : rows_) selected_rows_.push_back(&row);
    const auto get_rank = [&](const Rows::value_type* row) {
      const Sums& sums = row->second;
      const bool uses_bytes = request.order() == pb::GetLoadRequest::ORDER_BYTES;
      return std::tuple(uses_bytes ? -sums.read_rate - sums.write_rate : 0, -sums.operation_rate,
                        row->first.first, std::string_view(row->first.second));
    };
    const auto count = std::min<ptrdiff_t>(std::ssize(selected_rows_), request.row_count());
    std::ranges::partial_sort(selected_rows_, selected_rows_.begin() + count, {}, get_rank);
    selected_rows_.resize(count);
    for (auto* row : selected_rows_) row->second.latencies = std::make_unique<LatencyHistogram>();
  }

  void add_latencies(const RowKey& key, const pb::LoadSample& sample) {
    const auto& latencies = rows_.at(key).latencies;
    for (int index = 0; latencies && index < sample.latency_buckets_size(); ++index)
      latencies->add_samples(sample.latency_buckets(index), sample.latency_counts(index));
  }

  google::protobuf::RepeatedPtrField<pb::LoadRow> build_rows() const {
    google::protobuf::RepeatedPtrField<pb::LoadRow> rows;
    for (const auto* selected_row : selected_rows_) {
      const auto& [key, sums] = *selected_row;
      pb::LoadRow& row = *rows.Add();
      if (key.first) row.set_uid(*key.first);
      row.set_name(key.second);
      row.set_operations_per_second(sums.operation_rate);
      row.set_read_bytes_per_second(sums.read_rate);
      row.set_written_bytes_per_second(sums.write_rate);
      row.set_p99_seconds(get_seconds(sums.latencies->get_quantile(0.99)));
      row.set_is_throttled(sums.is_throttled);
    }
    return rows;
  }

 private:
  struct Sums {
    double operation_rate = 0;
    double read_rate = 0;
    double write_rate = 0;
    bool is_throttled = false;
    std::unique_ptr<LatencyHistogram> latencies;
  };
  using Rows = absl::flat_hash_map<RowKey, Sums>;

  Rows rows_;
  std::vector<Rows::value_type*> selected_rows_;
};

struct UserDemand {
  Demand operations;
  Demand bytes;
};

}  // namespace

double compute_fair_share(double limit, std::vector<Demand> demands) {
  std::ranges::sort(demands, {},
                    [](Demand demand) { return std::pair(demand.is_throttled, demand.rate); });
  // The highest demand may always grow into what the others leave.
  for (size_t index = 0; index + 1 < demands.size(); ++index) {
    const double equal_share = limit / static_cast<double>(demands.size() - index);
    if (demands[index].is_throttled || demands[index].rate >= equal_share) return equal_share;
    limit -= demands[index].rate;
  }
  return limit;
}

Status LoadTable::add_report(SessionId session, const std::string& name,
                             pb::ReportLoadRequest request, TimePoint now) {
  if (request.duration_ms() == 0 || request.samples_size() > op::kMaxLoadSampleCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a load report has duration_ms={} and {} samples; expected a positive "
                      "duration and at most {} samples",
                      request.duration_ms(), request.samples_size(), op::kMaxLoadSampleCount);
  }
  for (const pb::LoadSample& sample : request.samples()) {
    if (sample.latency_buckets_size() == sample.latency_counts_size()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "a load sample has {} latency buckets and {} counts",
                      sample.latency_buckets_size(), sample.latency_counts_size());
  }
  Mount& mount = mounts_[session];
  mount.name = name;
  mount.description = std::move(*request.mutable_mount());
  mount.report_time = now;
  request.clear_mount();
  if (mount.reports.size() == kReportCount) mount.reports.pop_front();
  mount.reports.push_back(
      {now, static_cast<double>(request.duration_ms()) / 1000, request.SerializeAsString()});
  return {};
}

void LoadTable::expire_reports(TimePoint now) {
  absl::erase_if(
      mounts_, [&](const auto& entry) { return now - entry.second.report_time > kMountLifetime; });
  for (auto& [session, mount] : mounts_) {
    std::erase_if(mount.reports,
                  [&](const Report& report) { return now - report.time > kReportLifetime; });
  }
}

const LoadTable::Mount* LoadTable::find_mount(SessionId session) const {
  const auto mount = mounts_.find(session);
  return mount == mounts_.end() ? nullptr : &mount->second;
}

pb::GetLoadReply LoadTable::compute_load(const pb::GetLoadRequest& request) const {
  RowAggregator users;
  RowAggregator clients;
  RowAggregator jobs;
  RowAggregator total;
  const auto visit_rows = [&](const auto& visitor) {
    pb::ReportLoadRequest parsed_report;
    for (const auto& [session, mount] : mounts_) {
      const double seconds =
          std::transform_reduce(mount.reports.begin(), mount.reports.end(), 0.0, std::plus(),
                                std::mem_fn(&Report::duration_seconds));
      const RowAggregator::RowKey client_key{std::nullopt, mount.name};
      for (const Report& report : mount.reports) {
        CHECK(parsed_report.ParseFromString(report.samples));
        for (const pb::LoadSample& sample : parsed_report.samples()) {
          visitor(total, {}, sample, seconds);
          visitor(clients, client_key, sample, seconds);
          if (sample.has_uid()) visitor(users, {sample.uid(), {}}, sample, seconds);
          if (!sample.job().empty()) visitor(jobs, {sample.uid(), sample.job()}, sample, seconds);
        }
      }
    }
  };
  using RowKey = RowAggregator::RowKey;
  visit_rows([](RowAggregator& rows, const RowKey& key, const pb::LoadSample& sample,
                double seconds) { rows.add_rates(key, sample, seconds); });
  for (RowAggregator* rows : {&users, &clients, &jobs, &total}) rows->select_rows(request);
  visit_rows([](RowAggregator& rows, const RowKey& key, const pb::LoadSample& sample, double) {
    rows.add_latencies(key, sample);
  });
  pb::GetLoadReply reply;
  *reply.mutable_users() = users.build_rows();
  *reply.mutable_clients() = clients.build_rows();
  *reply.mutable_jobs() = jobs.build_rows();
  if (const auto rows = total.build_rows(); !rows.empty()) *reply.mutable_total() = rows[0];
  return reply;
}

pb::UserLimits LoadTable::compute_mount_limits(pb::UserLimits limits) const {
  if (limits.limits().empty()) return limits;
  absl::flat_hash_map<uint32_t, absl::flat_hash_map<SessionId, UserDemand>> demands;
  for (const pb::UserLimit& limit : limits.limits()) demands.try_emplace(limit.uid());
  pb::ReportLoadRequest parsed_report;
  for (const auto& [session, mount] : mounts_) {
    if (mount.reports.empty()) continue;
    const Report& report = mount.reports.back();
    CHECK(parsed_report.ParseFromString(report.samples));
    for (const pb::LoadSample& sample : parsed_report.samples()) {
      const auto user = demands.find(sample.uid());
      if (!sample.has_uid() || user == demands.end()) continue;
      UserDemand& demand = user->second[session];
      demand.operations.rate += static_cast<double>(sample.operations()) / report.duration_seconds;
      demand.operations.is_throttled |= sample.exceeds_operation_limit();
      demand.bytes.rate += static_cast<double>(sample.read_bytes() + sample.written_bytes()) /
                           report.duration_seconds;
      demand.bytes.is_throttled |= sample.exceeds_byte_limit();
    }
  }
  for (pb::UserLimit& limit : *limits.mutable_limits()) {
    const auto compute_share = [&](double rate, Demand UserDemand::* resource) {
      std::vector<Demand> mount_demands;
      for (const auto& [session, demand] : demands[limit.uid()])
        mount_demands.push_back(demand.*resource);
      return compute_fair_share(rate, std::move(mount_demands));
    };
    limit.set_operations_per_second(
        compute_share(limit.operations_per_second(), &UserDemand::operations));
    limit.set_bytes_per_second(compute_share(limit.bytes_per_second(), &UserDemand::bytes));
  }
  return limits;
}

}  // namespace exnode::meta
