# D1: one or two slow depots were no longer avoided

**Found by.** An independent model-run test of the fixes.

**Symptom.** One depot behind 2 Mbit/s held requests for up to 28 s. Two slow copies of a mirror were
never abandoned (D2).

**Cause.** The fix of R37 took any byte in transit for progress, and required a majority of peers to have
replied.

**Fix.** Any read may take a hedge permit after 400 ms. An append gives up at most four slow depots, if
its peers are idle and replied within 250 ms.

**Failed attempts.** A ratio to the peers' latency alone also fired on the client's own saturated link:
writes of 63 s took up to 140 s. An exception for requests older than 30 s still gave 98 s.

**Test.** `tests/regressions/data/test_slow_depots.py`.

**Cost.** While the peers are slower than that, a writer waits for the slow depot (reasoned).
