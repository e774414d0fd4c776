# AS6 and AS7: one idle connection stopped the metrics, and an IPv6 `metrics_address` the daemon

**Found by:** an independent, model-run test.

**How it showed:** A scrape timed out after 10 s. A daemon with `[::1]:PORT` exited with 1.

**Cause:** CivetWeb gives each connection a thread for 30 s, and Debian builds it without IPv6.

**Fix:** A small asynchronous server replaces it, with one thread in place of two. More threads and a shorter timeout would have left AS7. It does not
compress, and the `exposer_*` series are gone.

**Test:** `tests/regressions/installation/test_metrics.py`.
