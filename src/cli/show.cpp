#include <absl/container/btree_map.h>
#include <sys/stat.h>

#include "cli/command.h"
#include "cli/mount_access.h"
#include "cli/output.h"
#include "client/operations/layout.h"
#include "common/text.h"
#include "common/units.h"
#include "exnode/policy.h"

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
  std::vector<pb::Extent> extents;
  absl::btree_map<SegmentId, pb::Segment> segments;
  std::shared_ptr<const ClusterView> cluster;

  bool is_compliant() const {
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
  while (request.offset() != UINT64_MAX) {
    request.set_length(UINT64_MAX - request.offset());
    auto page = TRY(client.call(op::kGetLayout, get_shard(request.inode()), request));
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
  return exnode;
}

Json convert_segment(const Exnode& exnode, const pb::Segment& segment) {
  Json fragments = Json::array();
  for (const pb::Fragment& fragment : segment.fragments()) {
    const pb::DepotInfo& depot = exnode.get_depot(fragment);
    fragments.push_back({{"depot", depot.name()},
                         {"tier", depot.tier()},
                         {"room", depot.room()},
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
  print_json({{"inode", exnode.inode.id()},
              {"size", exnode.inode.size()},
              {"policy", get_policy_name(*exnode.cluster, exnode.inode.policy())},
              {"explicit", exnode.inode.is_policy_explicit()},
              {"compliant", exnode.is_compliant()},
              {"extents", std::move(extents)},
              {"segments", std::move(segments)}});
}

char get_symbol(const Exnode& exnode, const pb::Segment& segment) {
  if (segment.policy() != exnode.inode.policy()) return '!';
  return segment.is_staged() ? 's' : '#';
}

/// Draws the file as a bar in which each column shows the least settled bytes that it covers.
std::string draw_layout(const Exnode& exnode) {
  constexpr std::string_view kPrecedence = ".#s!";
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
    for (const pb::Fragment& fragment : segment.fragments()) {
      const pb::DepotInfo& depot = exnode.get_depot(fragment);
      depots += fmt::format("{}({}) ", depot.name(), depot.room());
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
  print_table({{"path", escape_text(options.path)},
               {"inode", fmt::format("{} (shard {})", inode.id(), get_shard(inode.id()))},
               {"size", format_byte_count(inode.size())},
               {"policy", get_policy_name(*exnode.cluster, inode.policy()) +
                              (inode.is_policy_explicit() ? " (explicit)" : "")},
               {"compliant",
                exnode.is_compliant()
                    ? "yes"
                    : "no: migrating, or left by a cancelled job (`exnode migrate` finishes it)"}});
  if (exnode.extents.empty() || inode.size() == 0) return {};
  fmt::print("\n[{}]\n # in policy   s staged   ! to be migrated   . hole\n\n",
             draw_layout(exnode));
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
