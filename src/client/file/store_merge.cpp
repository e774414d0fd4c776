#include "client/file/store_merge.h"

#include <algorithm>
#include <map>

#include "client/file/data_change_list.h"
#include "client/file/file_reader.h"
#include "protocol/operations/data_changes.h"
#include "protocol/operations/layout.h"

namespace exnode::client {
namespace {

using Evidence = StoreOrder::Evidence;

/// Returns whether one of the sorted `ranges` contains `offset`.
bool contains_offset(const google::protobuf::RepeatedPtrField<pb::ByteRange>& ranges,
                     uint64_t offset) {
  const auto range = std::partition_point(ranges.begin(), ranges.end(),
                                          [&](const auto& other) { return other.end() <= offset; });
  return range != ranges.end() && range->begin() <= offset;
}

void set_range(pb::ByteRange& target, FileRange range) {
  target.set_begin(range.begin);
  target.set_end(range.end);
}

/// The state of one call of find_overwritten_stores.
class StoreComparison {
 public:
  StoreComparison(FileContext& context, FileWriter& writer, FileRange range,
                  const std::stop_token& stop_token)
      : context_(context),
        writer_(writer),
        range_(range),
        options_{.stop_token = stop_token, .required_session = writer.get_session()},
        reader_(context, writer, streams_) {}

  /// Must be called for the pages in the order of their offsets.
  Status compare_page(const PageStores& page, OverwrittenStores& result) {
    const pb::ListDataChangesReply& changes = *TRY(list_changes(page.order.data_version));
    result.data_version = std::min(result.data_version, changes.data_version());
    std::string committed_bytes;
    for (const FileRange store : page.stores) {
      for (uint64_t offset = store.begin; offset < store.end; ++offset) {
        const bool is_exact = contains_offset(changes.exact_ranges(), offset);
        if (!is_exact) {
          if (changes.is_complete() && !contains_offset(changes.ranges(), offset)) continue;
          inexact_range_ = {std::min(inexact_range_.begin, offset), offset + 1};
          if (committed_bytes.empty()) committed_bytes = TRY(read_committed_bytes(page.range));
          const size_t index = offset - page.range.begin;
          if (committed_bytes[index] == page.base[index]) continue;
        }
        append_offset(result.ranges, offset);
        // Without a lease, `base` may lack a change that precedes the store.
        result.has_unknown_order |= is_exact ? page.order.evidence == Evidence::kNone
                                             : page.order.evidence != Evidence::kLease;
      }
    }
    return {};
  }

  /// Makes the shard refuse whole pages where compare_page has had to compare values.
  Status mark_shared_range() {
    if (inexact_range_.end == 0 ||
        context_.meta.get_cluster()->get_map().format_version() < op::kExactChangesFormatVersion) {
      return {};
    }
    pb::MarkSharedRangeRequest request;
    request.set_inode(writer_.get_inode());
    set_range(*request.mutable_range(), inexact_range_);
    TRY(context_.meta.call(op::kMarkSharedRange, get_shard(request.inode()), request, options_));
    return {};
  }

 private:
  Result<const pb::ListDataChangesReply*> list_changes(uint64_t data_version) {
    const auto [entry, is_new] = changes_.try_emplace(data_version);
    if (is_new) {
      pb::ListDataChangesRequest request;
      request.set_inode(writer_.get_inode());
      request.set_data_version(data_version);
      set_range(*request.mutable_range(), range_);
      entry->second = TRY(list_all_data_changes(context_.meta, request, options_));
    }
    return &entry->second;
  }

  /// Returns bytes that are at least as new as every reply of list_changes so far.
  Result<std::string> read_committed_bytes(FileRange range) {
    const auto reply =
        TRY(context_.call_shard(op::kGetLayout, make_record_request(writer_.get_inode()),
                                writer_.get_session(), options_.stop_token));
    return join_to_string(TRY(reader_.read_saved_range(reply.inode(), range, options_.stop_token)));
  }

  FileContext& context_;
  FileWriter& writer_;
  const FileRange range_;
  const CallOptions options_;
  ReadAheadRegistry streams_;
  FileReader reader_;
  std::map<uint64_t, pb::ListDataChangesReply> changes_;  ///< By the data version that they follow.
  FileRange inexact_range_{UINT64_MAX, 0};
};

}  // namespace

Result<OverwrittenStores> find_overwritten_stores(FileContext& context, FileWriter& writer,
                                                  const StoreMerge& merge,
                                                  const std::stop_token& stop_token) {
  StoreComparison comparison(
      context, writer, {merge.pages.front().range.begin, merge.pages.back().range.end}, stop_token);
  OverwrittenStores result{.data_version = UINT64_MAX};
  for (const PageStores& page : merge.pages) TRY(comparison.compare_page(page, result));
  if (merge.is_repeated) TRY(comparison.mark_shared_range());
  return result;
}

}  // namespace exnode::client
