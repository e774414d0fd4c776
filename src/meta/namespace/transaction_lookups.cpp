#include "meta/namespace/transaction_lookups.h"

#include "exnode/inode_flags.h"
#include "meta/namespace/project_boundary.h"
#include "meta/namespace/transaction_stages.h"
#include "meta/namespace/trash_table.h"
#include "protocol/operations/namespace.h"
#include "rpc/error_conversion.h"

namespace exnode::meta {
namespace {

using Record = pb::NamespaceTransaction;

struct Lookups {
  std::vector<InodeId> moved_inodes;  ///< Whose shards the transaction has not visited.
  InodeId directory = 0;              ///< At which the search for the period continues, if any.
  size_t depth = 0;

  bool is_empty() const { return moved_inodes.empty() && directory == 0; }
};

Lookups list_lookups(const Reader& store, const Record& record) {
  Lookups lookups;
  const auto* removed = find_removed_entry(record);
  if (removed != nullptr && is_trash_in_use(store)) lookups.directory = removed->directory();
  if (record.kind() != Record::KIND_RENAME) return lookups;
  const pb::TransactionEntry& source = record.source();
  const ShardId target_shard = get_shard(record.target().directory());
  if (get_shard(source.inode()) != get_shard(source.directory()) &&
      get_shard(source.inode()) != target_shard)
    lookups.moved_inodes.push_back(source.inode());
  if (is_exchange(record) && get_shard(record.target().inode()) != target_shard)
    lookups.moved_inodes.push_back(record.target().inode());
  return lookups;
}

/// Applies the reply for the next inode of `lookups`. After kConflict, the client repeats its call.
Status apply_reply(Record& record, Lookups& lookups, const Result<pb::GetInodesReply>& reply) {
  // Waiting would keep the names, and perhaps the rename lock, locked.
  if (!reply) return make_error(ErrorCode::kConflict, "a lookup has failed: {}", reply.error());
  if (!lookups.moved_inodes.empty()) {
    lookups.moved_inodes.pop_back();
    // A dangling entry stays movable.
    return reply->inodes().empty() ? Status() : check_inode_flags(reply->inodes(0));
  }
  if (reply->inodes().empty())
    return make_error(ErrorCode::kConflict, "ancestor {} was deleted", lookups.directory);
  if (++lookups.depth > kMaxDirectoryDepth) return make_posix_error(ELOOP);
  const pb::Inode& directory = reply->inodes(0);
  const bool is_found = directory.has_trash_period_ms() || directory.id() == kRootInode;
  lookups.directory = is_found ? 0 : directory.parent();
  record.set_found_trash_period_ms(directory.trash_period_ms());
  return {};
}

void continue_lookups(LeaderContext& context, Record& record, Lookups lookups,
                      std::function<void()> done) {
  if (lookups.is_empty() || record.has_lookup_error()) {
    record.clear_needs_lookups();
    return done();
  }
  pb::GetInodesRequest request;
  request.add_inodes(lookups.moved_inodes.empty() ? lookups.directory
                                                  : lookups.moved_inodes.back());
  context.call_shard(op::kGetInodes, get_shard(request.inodes(0)), request,
                     [&context, &record, lookups = std::move(lookups),
                      done = std::move(done)](const Result<pb::GetInodesReply>& reply) mutable {
                       if (const Status status = apply_reply(record, lookups, reply); !status)
                         *record.mutable_lookup_error() = rpc::encode_error(status.error());
                       continue_lookups(context, record, std::move(lookups), std::move(done));
                     });
}

bool spans_projects(const Record& record) {
  return record.kind() == Record::KIND_RENAME &&
         record.source().project() != record.target().project();
}

/// Refuses a rename whose directories had different projects: with EXDEV if they still have those
/// between two states of shard 0 without a scan of either, and else so that the client repeats it.
class BoundaryCheck : public std::enable_shared_from_this<BoundaryCheck> {
 public:
  BoundaryCheck(LeaderContext& context, Record& record, std::function<void()> done)
      : context_(context), record_(record), done_(std::move(done)) {}

  void read_state() {
    context_.call_shard(op::kGetProjectState, kRootShard, {},
                        [self = shared_from_this()](const Result<pb::ProjectState>& state) {
                          self->handle_state(state);
                        });
  }

 private:
  void handle_state(const Result<pb::ProjectState>& state) {
    const ProjectId source = record_.source().project();
    const ProjectId target = record_.target().project();
    if (!state || (is_being_assigned(*state, source) && is_being_assigned(*state, target)))
      return request_repetition();
    const uint64_t number = state->assignment().number();
    if (!assignment_number_) {
      assignment_number_ = number;
      return read_directory(record_.source());
    }
    if (number != *assignment_number_) return request_repetition();
    refuse(check_same_project(source, target).error());
  }

  void read_directory(const pb::TransactionEntry& entry) {
    pb::GetInodesRequest request;
    request.add_inodes(entry.directory());
    context_.call_shard(
        op::kGetInodes, get_shard(entry.directory()), request,
        [self = shared_from_this(), &entry](const Result<pb::GetInodesReply>& reply) {
          if (!reply || reply->inodes().empty() || reply->inodes(0).project() != entry.project())
            return self->request_repetition();
          if (&entry == &self->record_.target()) return self->read_state();
          self->read_directory(self->record_.target());
        });
  }

  void request_repetition() {
    refuse({ErrorCode::kConflict, "a project's scan may be in progress"});
  }

  void refuse(const Error& error) {
    *record_.mutable_lookup_error() = rpc::encode_error(error);
    record_.clear_needs_lookups();
    done_();
  }

  LeaderContext& context_;
  Record& record_;
  std::function<void()> done_;
  std::optional<uint64_t> assignment_number_;
};

}  // namespace

bool has_lookups(const Reader& store, const Record& transaction) {
  return spans_projects(transaction) || !list_lookups(store, transaction).is_empty();
}

void run_lookups(LeaderContext& context, Record& transaction, std::function<void()> done) {
  if (spans_projects(transaction))
    return std::make_shared<BoundaryCheck>(context, transaction, std::move(done))->read_state();
  continue_lookups(context, transaction, list_lookups(*context.get_snapshot(), transaction),
                   std::move(done));
}

}  // namespace exnode::meta
