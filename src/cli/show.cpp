#include <absl/container/btree_map.h>
#include <sys/stat.h>

#include "cli/command.h"
#include "cli/copies.h"
#include "cli/mount_access.h"
#include "cli/output.h"
#include "common/text.h"
#include "common/units.h"
#include "exnode/intact_range.h"
#include "exnode/policy.h"
#include "exnode/segment_health.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/work.h"

namespace exnode::cli {
namespace {

constexpr size_t kListedRowLimit = 20;

struct ShowOptions {
  std::string path;
  bool is_json = false;
};

/// A file's whole exnode. A large one is fetched in pages, which are not one snapshot.
struct Exnode {
  pb::Inode inode;
  std::optional<pb::FileWork> work;  ///< Empty if a daemon is too old to tell.
  pb::CopyStatus copy;
  std::vector<pb::Extent> extents;
  absl::btree_map<SegmentId, pb::Segment> segments;
  std::shared_ptr<const ClusterView> cluster;
  absl::btree_map<SegmentId, SegmentHealth> health;

  bool has_segment(bool SegmentHealth::* flag) const {
    return std::ranges::any_of(health, [&](const auto& entry) { return entry.second.*flag; });
  }
  bool is_readable(const pb::Extent& extent) const {
    const SegmentHealth& segment_health = health.at(extent.segment());
    return segment_health.is_readable ||
           is_range_intact(segments.at(extent.segment()), extent.segment_offset(), extent.length(),
                           get_absent_mask(segment_health));
  }
  bool is_readable() const {
    return std::ranges::all_of(extents, [&](const auto& extent) { return is_readable(extent); });
  }
  bool is_compliant() const { return is_migrated() && !has_segment(&SegmentHealth::is_misplaced); }
  bool is_migrated() const {
    return std::ranges::all_of(
        segments, [&](const auto& entry) { return entry.second.policy() == inode.policy(); });
  }
  const pb::DepotInfo& get_depot(const pb::Fragment& fragment) const {
    const pb::DepotInfo* depot = cluster->find_depot(fragment.depot());
    return depot != nullptr ? *depot : pb::DepotInfo::default_instance();
  }
};

Result<Exnode> fetch_exnode(const std::string& path) {
  auto client = TRY(mount::ControlClient::connect(path));
  pb::GetLayoutRequest request;
  request.set_inode(TRY(client.resolve_inode(path)));
  Exnode exnode;
  // Before the layout, so that a task that ends in between does not look like a dropped one.
  pb::GetFileWorkRequest work_request;
  work_request.set_inode(request.inode());
  if (auto work = client.call(op::kGetFileWork, get_shard(request.inode()), work_request, 5s))
    exnode.work = std::move(*work);
  const auto entry = resolve_entry(client, path);
  // This fails in a cluster that is too old to have copies, and for a file that cannot be read.
  if (entry) exnode.copy = fetch_copy_status(client, *entry).value_or(pb::CopyStatus());
  while (request.offset() != UINT64_MAX) {
    request.set_length(UINT64_MAX - request.offset());
    auto reply = client.call(op::kGetLayout, get_shard(request.inode()), request);
    if (!reply && reply.error().code == ErrorCode::kPermissionDenied && entry) {
      if (auto readable = fetch_readable_layout(client, *entry, request))
        reply = std::move(readable);
    }
    auto page = TRY(std::move(reply));
    exnode.inode = page.inode();
    for (pb::Extent& extent : *page.mutable_extents()) {
      const uint64_t start = std::max(extent.offset(), request.offset());
      const uint64_t end = std::min(extent.offset() + extent.length(), page.end_offset());
      if (start >= end) continue;
      extent.set_segment_offset(extent.segment_offset() + start - extent.offset());
      extent.set_offset(start);
      extent.set_length(end - start);
      exnode.extents.push_back(std::move(extent));
    }
    for (const pb::Segment& segment : page.segments()) exnode.segments[segment.id()] = segment;
    request.set_offset(page.end_offset());
  }
  exnode.cluster = TRY(client.fetch_cluster());
  for (const auto& [id, segment] : exnode.segments) {
    exnode.health[id] =
        assess_segment(segment, *exnode.cluster, {.damaged_mask = segment.damaged_fragments()});
  }
  return exnode;
}

/// Returns the name of the file's health, and its explanation.
std::pair<std::string, std::string> describe_health(const Exnode& exnode) {
  if (!exnode.is_readable()) return {"unreadable", ": some bytes have too few fragments"};
  if (exnode.has_segment(&SegmentHealth::is_degraded)) {
    return {"degraded", ": some bytes lack a fragment"};
  }
  if (exnode.has_segment(&SegmentHealth::is_misplaced)) {
    return {"misplaced", ": a fragment breaks the policy's tier, host or room rule"};
  }
  if (std::ranges::any_of(exnode.segments, [&](const auto& entry) {
        return is_underprotected(entry.second, exnode.inode.policy(), *exnode.cluster);
      })) {
    return {"underprotected", ": some bytes have an earlier policy's weaker protection"};
  }
  return {"ok", ""};
}

/// Returns the losses that all segments survive, or nothing for a file without stored bytes.
std::optional<LossTolerance> compute_file_tolerance(const Exnode& exnode) {
  std::optional<LossTolerance> minimum;
  for (const auto& [id, segment] : exnode.segments) {
    const auto tolerance = compute_loss_tolerance(segment, exnode.health.at(id), *exnode.cluster);
    const LossTolerance previous = minimum.value_or(tolerance);
    minimum = {std::min(previous.depot_count, tolerance.depot_count),
               std::min(previous.host_count, tolerance.host_count),
               std::min(previous.room_count, tolerance.room_count)};
  }
  return minimum;
}

/// Returns the state of the file's migration, and an explanation.
std::pair<std::string, std::string> describe_migration(const Exnode& exnode) {
  if (exnode.is_migrated()) return {"complete", ""};
  if (!exnode.work) return {"unknown", "migrating, or left by a cancelled job"};
  const uint32_t job = exnode.work->job();
  switch (exnode.work->state()) {
    case pb::FileWork::STATE_QUEUED:
      return {"queued", job == 0 ? "migrating" : fmt::format("migrating in job {}", job)};
    case pb::FileWork::STATE_PAUSED:
      return {"paused", fmt::format("job {} is paused", job)};
    default:
      return {"cancelled", "left by a cancelled or failed job (`exnode migrate` finishes it)"};
  }
}

std::string describe_compliance(const Exnode& exnode) {
  if (exnode.is_compliant()) return "yes";
  if (exnode.is_migrated()) return "no: migrators move the misplaced fragments";
  return "no: " + describe_migration(exnode).second;
}

Duration get_remaining_duration(const pb::CachedFile& record) {
  return std::chrono::seconds(
      Duration(std::max<int64_t>(record.expiry_ns() - get_wall_time_ns(), 0)) / 1s);
}

std::vector<std::string> list_copy_depots(const Exnode& exnode) {
  std::vector<std::string> names;
  for (const DepotId id : exnode.copy.depots()) {
    if (const pb::DepotInfo* depot = exnode.cluster->find_depot(id)) names.push_back(depot->name());
  }
  return names;
}

Json convert_copy(const Exnode& exnode) {
  const pb::CopyStatus& copy = exnode.copy;
  if (!copy.has_record()) return nullptr;
  const std::string& failure = copy.record().failure();
  return {{"bytes", copy.cached_bytes()},
          {"complete", copy.cached_bytes() >= exnode.inode.mapped_bytes()},
          {"pending", copy.is_pending()},
          {"expires_in_seconds", get_remaining_duration(copy.record()) / 1s},
          {"depots", list_copy_depots(exnode)},
          {"failure", failure.empty() ? Json() : Json(escape_text(failure))}};
}

std::string describe_copy(const Exnode& exnode) {
  const pb::CopyStatus& copy = exnode.copy;
  std::string text =
      fmt::format("{} of {} on {} depot(s), for another {}", format_byte_count(copy.cached_bytes()),
                  format_byte_count(exnode.inode.mapped_bytes()), copy.depots_size(),
                  format_duration(get_remaining_duration(copy.record())));
  if (copy.is_pending()) return text + "; prefetching";
  if (!copy.record().failure().empty())
    text += "; the prefetch failed: " + escape_text(copy.record().failure());
  return text;
}

Json convert_segment(const Exnode& exnode, const pb::Segment& segment) {
  Json fragments = Json::array();
  const SegmentHealth& health = exnode.health.at(segment.id());
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const pb::Fragment& fragment = segment.fragments(index);
    const pb::DepotInfo& depot = exnode.get_depot(fragment);
    fragments.push_back({{"depot", depot.name()},
                         {"tier", depot.tier()},
                         {"room", depot.room()},
                         {"host", depot.host()},
                         {"state", get_state_name(health.fragments[index])},
                         {"depot_id", fragment.depot()},
                         {"allocation", fragment.allocation()}});
  }
  return {{"id", segment.id()},
          {"policy", get_policy_name(*exnode.cluster, segment.policy())},
          {"staged", segment.is_staged()},
          {"data_count", segment.data_count()},
          {"parity_count", segment.parity_count()},
          {"cell_size", segment.cell_size()},
          {"length", segment.length()},
          {"readable", health.is_readable},
          {"fragments", std::move(fragments)}};
}

void print_document(const Exnode& exnode) {
  Json extents = Json::array();
  for (const pb::Extent& extent : exnode.extents) {
    extents.push_back({{"offset", extent.offset()},
                       {"length", extent.length()},
                       {"segment", extent.segment()},
                       {"segment_offset", extent.segment_offset()}});
  }
  Json segments = Json::array();
  for (const auto& [id, segment] : exnode.segments) {
    segments.push_back(convert_segment(exnode, segment));
  }
  Json survives;
  if (const auto tolerance = compute_file_tolerance(exnode)) {
    survives = {{"depots", tolerance->depot_count},
                {"hosts", tolerance->host_count},
                {"rooms", tolerance->room_count}};
  }
  print_json(
      {{"inode", exnode.inode.id()},
       {"size", exnode.inode.size()},
       {"policy", get_policy_name(*exnode.cluster, exnode.inode.policy())},
       {"explicit", exnode.inode.is_policy_explicit()},
       {"compliant", exnode.is_compliant()},
       {"migration", describe_migration(exnode).first},
       {"health", describe_health(exnode).first},
       {"readable", exnode.is_readable()},
       {"survives", std::move(survives)},
       {"metadata_survives_room_loss", does_metadata_survive_room_loss(exnode.cluster->get_map())},
       {"cached_copy", convert_copy(exnode)},
       {"extents", std::move(extents)},
       {"segments", std::move(segments)}});
}

char get_symbol(const Exnode& exnode, const pb::Segment& segment) {
  if (!exnode.health.at(segment.id()).is_readable && !exnode.is_readable()) return 'X';
  if (segment.policy() != exnode.inode.policy()) return '!';
  return segment.is_staged() ? 's' : '#';
}

/// Draws the file as a bar in which each column shows the least migrated bytes that it covers.
std::string draw_layout(const Exnode& exnode) {
  constexpr std::string_view kPrecedence = ".#s!X";
  std::string bar(64, '.');
  const auto get_column = [&](uint64_t offset) {
    return std::min<size_t>(bar.size() - 1, 1.0L * offset * bar.size() / exnode.inode.size());
  };
  for (const pb::Extent& extent : exnode.extents) {
    const char symbol = get_symbol(exnode, exnode.segments.at(extent.segment()));
    const size_t last_column = get_column(extent.offset() + extent.length() - 1);
    for (size_t column = get_column(extent.offset()); column <= last_column; ++column) {
      if (kPrecedence.find(symbol) > kPrecedence.find(bar[column])) bar[column] = symbol;
    }
  }
  return bar;
}

void print_extents(const Exnode& exnode) {
  std::vector<Row> rows{{"", "OFFSET", "LENGTH", "POLICY", "CODING", "DEPOTS (ROOM)"}};
  for (const pb::Extent& extent : exnode.extents) {
    if (rows.size() > kListedRowLimit) break;
    const pb::Segment& segment = exnode.segments.at(extent.segment());
    pb::Policy coding;
    coding.set_data_count(segment.data_count());
    coding.set_parity_count(segment.parity_count());
    std::string depots;
    for (int index = 0; index < segment.fragments_size(); ++index) {
      const pb::DepotInfo& depot = exnode.get_depot(segment.fragments(index));
      const FragmentState state = exnode.health.at(segment.id()).fragments[index];
      const bool is_normal = state == FragmentState::kHealthy || state == FragmentState::kEmpty;
      depots += fmt::format("{}({}){} ", depot.name(), depot.room(),
                            is_normal ? "" : fmt::format(":{}", get_state_name(state)));
    }
    rows.push_back({{get_symbol(exnode, segment)},
                    std::to_string(extent.offset()),
                    std::to_string(extent.length()),
                    get_policy_name(*exnode.cluster, segment.policy()),
                    describe_coding(coding),
                    depots});
  }
  print_table(rows);
  if (exnode.extents.size() > kListedRowLimit) {
    fmt::print("... and {} more extents; --json lists all\n",
               exnode.extents.size() - kListedRowLimit);
  }
}

Status show_exnode(const ShowOptions& options) {
  const Exnode exnode = TRY(fetch_exnode(options.path));
  if (options.is_json) {
    print_document(exnode);
    return {};
  }
  const pb::Inode& inode = exnode.inode;
  const auto [health, explanation] = describe_health(exnode);
  std::vector<Row> rows{{"path", escape_text(options.path)},
                        {"inode", fmt::format("{} (shard {})", inode.id(), get_shard(inode.id()))},
                        {"size", format_byte_count(inode.size())},
                        {"policy", get_policy_name(*exnode.cluster, inode.policy()) +
                                       (inode.is_policy_explicit() ? " (explicit)" : "")},
                        {"compliant", describe_compliance(exnode)},
                        {"health", health + explanation}};
  if (const auto tolerance = compute_file_tolerance(exnode); tolerance && exnode.is_readable()) {
    std::string text =
        fmt::format("the loss of any {} depot(s), {} host(s) or {} room(s)", tolerance->depot_count,
                    tolerance->host_count, tolerance->room_count);
    if (tolerance->room_count > 0 && !does_metadata_survive_room_loss(exnode.cluster->get_map())) {
      text += "; the metadata does not survive that of a room";
    }
    rows.push_back({"data survives", std::move(text)});
  }
  if (exnode.copy.has_record()) rows.push_back({"cached copy", describe_copy(exnode)});
  print_table(rows);
  if (exnode.extents.empty() || inode.size() == 0) return {};
  fmt::print("\n[{}]\n # in policy   s staged   ! to be migrated   . hole{}\n\n",
             draw_layout(exnode), exnode.is_readable() ? "" : "   X unreadable");
  print_extents(exnode);
  return {};
}

}  // namespace

void add_show_command(CLI::App& app) {
  auto options = std::make_shared<ShowOptions>();
  auto& command = *app.add_subcommand("show", "Show a file's policy, extents and placement");
  command.group("Files")->footer("Example:\n  exnode show results/run7.h5 --json");
  command.add_option("PATH", options->path, "A file or directory on a mount")->required();
  add_json_flag(command, options->is_json);
  set_action(command, [options] { return show_exnode(*options); });
}

}  // namespace exnode::cli
