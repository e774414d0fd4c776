#include "cli/local_cluster/manifest.h"

#include <nlohmann/json.hpp>

#include "common/file.h"

namespace exnode::cli {
namespace {

constexpr int kFormatVersion = 1;
constexpr const char* kFileName = "cluster.json";

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Process, name, role, tier, room, address, metrics_address,
                                   mount_point)

bool Manifest::exists(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / kFileName);
}

Result<Manifest> Manifest::load(const std::filesystem::path& directory) {
  const auto path = directory / kFileName;
  if (!exists(directory)) {
    return make_error(ErrorCode::kNotFound, "{} holds no cluster: it has no {}", directory.native(),
                      kFileName);
  }
  try {
    const auto document = nlohmann::json::parse(TRY(read_file(path)));
    if (const int version = document.at("format_version"); version != kFormatVersion) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "{} has format version {}; this program supports {}", path.native(),
                        version, kFormatVersion);
    }
    return Manifest{canonical(directory), document.at("processes"),
                    document.value("administration_granted", false)};
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorrupt, "cannot parse {}: {}", path.native(), error.what());
  }
}

Status Manifest::save() const {
  const nlohmann::json document{{"format_version", kFormatVersion},
                                {"administration_granted", is_administration_granted},
                                {"processes", processes}};
  return replace_file(directory / kFileName, document.dump(1), 0644);
}

std::vector<Process> Manifest::select_processes(
    std::initializer_list<std::string_view> roles) const {
  std::vector<Process> selected;
  for (const Process& process : processes) {
    if (std::ranges::count(roles, process.role) != 0) selected.push_back(process);
  }
  return selected;
}

}  // namespace exnode::cli
