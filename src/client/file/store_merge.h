// Finds the mapped stores that another client has overwritten before they were committed.
#pragma once

#include "client/file/file_writer.h"

namespace exnode::client {

/// Compares the stores of `merge` with the changes that the shard has recorded since their
/// StoreOrder. Where it has recorded only whole pages, or nothing, reads the committed bytes from
/// the depots, and counts those that differ from the stores' base as overwritten.
Result<OverwrittenStores> find_overwritten_stores(FileContext& context, FileWriter& writer,
                                                  const StoreMerge& merge,
                                                  const std::stop_token& stop_token);

}  // namespace exnode::client
