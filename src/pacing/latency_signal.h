#pragma once

#include <deque>
#include <optional>

namespace exnode::meta {

/// One percentile of one kind of jobs' requests to one tier, in consecutive windows. A window is
/// *loaded* if migration ran, and otherwise a *reference*. A *pair* compares the first loaded
/// windows after a reference with it, so that slower drift cancels. Values are logarithms of
/// latencies, and a *slowdown* is the difference of two.
class LatencySignal {
 public:
  /// The loaded windows of a complete pair.
  static constexpr int kPairWindowCount = 2;

  struct Estimate {
    double slowdown = 0;
    double standard_error = 0;
    double pair_count = 0;

    /// Returns by how many standard errors the slowdown exceeds `threshold`.
    double get_z_score(double threshold) const { return (slowdown - threshold) / standard_error; }
  };

  /// `index` counts the windows since the migration's rate was last switched.
  void add_window(double value, bool is_loaded, int index);
  /// Records a window with too few samples.
  void skip_window(bool is_loaded);
  /// Forgets the pairs after a change of the rate. The next windows pair with the last reference.
  void clear_pairs(bool keeps_last_pair);

  /// Returns whether loaded windows have no reference, or are far faster than it.
  bool needs_reference() const;
  /// Compares the last windows with references of any age, so it may be drift.
  std::optional<Estimate> estimate_recent_slowdown() const;
  /// Returns the mean of the last two or more pairs that exceeds `threshold` most clearly.
  std::optional<Estimate> estimate_paired_slowdown(double threshold) const;
  /// Returns the slowdown of the pair to which the last window belongs, if any.
  std::optional<double> get_last_pair() const;

 private:
  double get_max_noise() const;

  std::optional<double> previous_value_;
  std::optional<double> last_reference_;
  std::optional<double> mean_reference_;
  std::optional<double> mean_loaded_;
  int loaded_count_ = 0;  // Since the last reference or clear_pairs.
  std::deque<double> pairs_;
  /// Of one window, from the differences of consecutive ones at one rate.
  double variance_ = 0.02;
  int variance_count_ = 1;
};

}  // namespace exnode::meta
