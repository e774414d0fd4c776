#pragma once

#include "meta/work/order_builder.h"

namespace exnode::meta {

/// Why bytes cannot be read, from the least permanent cause to the most.
enum class DataLoss : uint8_t {
  kNone,        ///< Another attempt may succeed.
  kLostDepots,  ///< They are readable again if depots that were declared lost return.
  kPermanent,
};

/// Returns the least permanent cause among the extents of `range` that are not in the layout of
/// `policy`, or kNone if there is no such extent. Requires that a read of `range` has just failed,
/// because a damaged fragment may still have intact blocks.
DataLoss assess_data_loss(const Reader& store, const ClusterView& cluster, const FileRange& range,
                          PolicyId policy);

}  // namespace exnode::meta
