#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>
#include <prometheus/registry.h>

#include <memory>
#include <string>

namespace exnode {

/// Returns the process-wide registry that the daemon serves at /metrics.
const std::shared_ptr<prometheus::Registry>& get_metrics_registry();

// These look a metric up by name, so callers keep the reference, which is valid forever.
prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels = {});
prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels = {});
/// The buckets cover 50 microseconds to 13 seconds.
prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             const prometheus::Labels& labels = {});

}  // namespace exnode
