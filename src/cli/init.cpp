#include "cli/bootstrap.h"
#include "meta/server/map_file.h"
#include "rpc/credentials.h"

namespace exnode::cli {
namespace {

struct InitOptions : BootstrapOptions {
  std::filesystem::path authority_directory;
  std::vector<std::string> config_paths;
};

Status initialize_cluster(const InitOptions& options) {
  const auto& directory = options.authority_directory;
  if (exists(directory) && !is_empty(directory)) {
    return make_error(ErrorCode::kConflict, "{} is not empty; it may hold another cluster's CA",
                      directory.native());
  }
  std::vector<MetaConfig> nodes;
  nodes.reserve(options.config_paths.size());
  for (const auto& path : options.config_paths) nodes.push_back(TRY(load_meta_config(path)));
  const pb::ClusterMap map = TRY(create_bootstrap_map(options, nodes));
  const rpc::KeyPair authority = TRY(rpc::create_authority());
  TRY(rpc::save_credentials(directory, authority, authority));
  const auto map_path = directory / "founding.map";
  TRY(meta::save_map_file(map_path, meta::kNoNode, map));
  fmt::print(
      "Created cluster {:016x}. On each founding node, run:\n"
      "  exnode meta --config FILE --format {}\n",
      map.cluster_id(), map_path.native());
  return {};
}

}  // namespace

void add_init_command(CLI::App& app) {
  auto options = std::make_shared<InitOptions>();
  auto& command = *app.add_subcommand("init", "Create the CA and founding map of a new cluster");
  command.group("Set-up")->footer(
      "Example:\n  exnode init /root/exnode-ca meta1.toml meta2.toml meta3.toml --meta-shards 12");
  command
      .add_option("AUTHORITY_DIR", options->authority_directory, "Receives the cluster's secrets")
      ->required();
  command.add_option("META_CONFIG", options->config_paths, "TOML files of the founding nodes")
      ->required()
      ->expected(3, 1024);
  options->lease_period = 2min;  // A host that reboots within 1.5 periods causes no rebuild.
  add_bootstrap_options(command, *options);
  set_action(command, [options] { return initialize_cluster(*options); });
}

}  // namespace exnode::cli
