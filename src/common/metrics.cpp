#include "common/metrics.h"

namespace exnode {

const std::shared_ptr<prometheus::Registry>& get_metrics_registry() {
  // Never destroyed: threads may update metrics while the process exits.
  static const auto* registry = new std::shared_ptr(std::make_shared<prometheus::Registry>());
  return *registry;
}

prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels) {
  auto& registry = *get_metrics_registry();
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry).Add(labels);
}

prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels) {
  auto& registry = *get_metrics_registry();
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add(labels);
}

prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             const prometheus::Labels& labels) {
  prometheus::Histogram::BucketBoundaries boundaries;
  for (int exponent = 0; exponent <= 18; ++exponent) boundaries.push_back(50e-6 * (1 << exponent));
  auto& registry = *get_metrics_registry();
  return prometheus::BuildHistogram().Name(name).Help(help).Register(registry).Add(labels,
                                                                                   boundaries);
}

}  // namespace exnode
