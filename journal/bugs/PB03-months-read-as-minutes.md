# PB3: an age of "6M" meant six minutes

**Found by.** An independent model-run test.

**Cause.** `parse_duration` ignored case, whereas systemd reads `M` as months.

**Fix.** Every duration refuses `M` as ambiguous, and also `m` after years, as in `1y6m`. `1H30M` is still accepted.

**Tests.** `units_test.cpp`; `test_ages_with_restored_and_future_times`.
