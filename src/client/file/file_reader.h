#pragma once

#include <set>

#include "client/file/file_context.h"
#include "client/file/file_writer.h"
#include "client/file/read_ahead.h"

namespace exnode::client {

/// Fetches the layout of `range` into the cache, one page after another. A failure only ends that.
/// `writer` keeps `context` alive, and is held until the end.
/// Each request asks for at least `min_length` bytes.
void fetch_layout_pages(FileContext& context, std::shared_ptr<FileWriter> writer, FileRange range,
                        uint64_t min_length);

/// The reads of one handle: committed bytes, overlaid with those of `writer`. Thread-safe.
class FileReader {
 public:
  FileReader(FileContext& context, FileWriter& writer, ReadAheadRegistry& streams)
      : context_(context), writer_(writer), read_ahead_(context.depots, context.layouts, streams) {}

  /// See FileHandle.
  Result<BufferList> read(uint64_t offset, size_t length, const std::stop_token& stop_token,
                          const ReadOptions& read_options);
  Result<uint64_t> seek(uint64_t offset, int whence, const std::stop_token& stop_token);
  /// Makes one attempt to read the committed bytes of `range`, at least as new as `inode`. They are
  /// zeros beyond the end of the file. Waits for no commit.
  Result<BufferList> read_saved_range(const pb::Inode& inode, FileRange range,
                                      const std::stop_token& stop_token);

 private:
  struct Attempt {
    TransferOptions options;
    Transfer kind = Transfer::kRead;
    std::set<SegmentId> failed_segments;  ///< Those whose transfers have ended an attempt.
    bool has_old_size = false;            ///< The file has grown, so the read is repeated at once.
    bool has_failed_copy = false;         ///< The attempt has ended at a cached copy.
    bool avoids_copies = false;
  };

  Result<pb::Inode> get_current_inode(const std::stop_token& stop_token);
  /// Returns the layout of a nonempty prefix of `range`, at least as new as `inode`. See
  /// LayoutCache::find_slice for `needs_known_end`.
  Result<LayoutSlice> get_slice(const pb::Inode& inode, FileRange range,
                                const std::stop_token& stop_token, bool avoids_copies = false,
                                bool needs_known_end = false);
  /// Starts to fetch the layout of `range` into the cache, unless an earlier call still does.
  void prefetch_layout(FileRange range);
  Result<BufferList> try_read(FileRange range, Attempt& attempt, const ReadOptions& read_options);
  /// Fills the gaps of `bytes` within `range`. Returns the committed size, which is lower than that
  /// of `inode` if a truncation has intervened.
  Result<uint64_t> read_committed(const pb::Inode& inode, FileRange range, Attempt& attempt,
                                  SegmentCache* cache, ByteMap& bytes);

  FileContext& context_;
  FileWriter& writer_;
  ReadAhead read_ahead_;
  std::weak_ptr<void> layout_prefetch_;  ///< Expires when the last one has finished.
  std::mutex layout_prefetch_mutex_;
};

}  // namespace exnode::client
