#include <fcntl.h>

#include "cli/command.h"
#include "cli/output.h"
#include "common/text.h"
#include "exnode/lock_list.h"
#include "mount/control/control_client.h"
#include "protocol/operations/load.h"

namespace exnode::cli {
namespace {

struct LocksOptions {
  std::string path;
  bool is_json = false;
};

Status list_locks(const LocksOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.path));
  pb::ListLocksRequest request;
  request.set_inode(TRY(client.resolve_inode(options.path)));
  const auto reply = TRY(client.call(op::kListLocks, get_shard(request.inode()), request));
  Json documents = Json::array();
  std::vector<Row> rows{{"CLIENT", "PID", "KIND", "MODE", "START", "END"}};
  for (const pb::ListLocksReply::Holder& holder : reply.holders()) {
    const pb::FileLock& lock = holder.lock();
    const std::string client_name = escape_text(holder.client_name());
    const char* kind = lock.is_flock() ? "flock" : "fcntl";
    const char* mode = lock.type() == F_WRLCK ? "write" : "read";
    const bool has_end = lock.end() < kMaxLockOffset;
    documents.push_back({{"client", client_name},
                         {"pid", lock.pid()},
                         {"kind", kind},
                         {"mode", mode},
                         {"start", lock.start()},
                         {"end", has_end ? Json(lock.end()) : Json()}});
    rows.push_back({client_name, std::to_string(lock.pid()), kind, mode,
                    std::to_string(lock.start()), has_end ? std::to_string(lock.end()) : "EOF"});
  }
  options.is_json ? print_json({{"locks", documents}}) : print_table(rows);
  return {};
}

}  // namespace

void add_locks_command(CLI::App& app) {
  auto options = std::make_shared<LocksOptions>();
  auto& command =
      *app.add_subcommand("locks", "List the holders of a file's locks (owner or root)");
  command.group("Files")->footer("Example:\n  exnode locks results.sqlite");
  command.add_option("PATH", options->path, "A file on a mount")->required();
  add_json_flag(command, options->is_json);
  set_action(command, [options] { return list_locks(*options); });
}

}  // namespace exnode::cli
