# H10: writers that saturate the depots send segments twice

**Found by:** `bench.site`, whose four mounts [resent 126 to 647 segments](../seeks-before-reads.md#resent-segments) while they wrote a data set, without any fault.

**Cause:** A log of each verdict in `AppendWindow::check_for_stall`, for two data sets of 6,000 MiB on six busy cores:

| Condition | Segments of streams | Shared segments |
|---|--:|--:|
| The channel advances, but the append is pending 500 ms after its first peer's reply | 236 | 43 |
| The depot answers only probes | 0 | 4 |
| It answers no probe | 15 | 50 |

So 80% were on depots that kept answering. The guard against an overload asks whether the same batch's peers replied within 250 ms, and they did, often within 20 ms.
Saturating writers have closed windows, so they collect behind whichever depot has the longest queue, and its peers drain. The verdict excluded that depot, the resent
bytes joined the other queues, and the next depot lagged. All eight were blamed in turn within 5 s.

**Fix:** `OverloadDetector` remembers for 10 s the hosts on which an advancing channel has lagged. From the third host on, a lag moves no append. Hosts count rather than depots,
because a slow host has several. The rules for a depot that makes no progress are unchanged, so a paused process or a hung disk costs what it did. The error now names the condition.

| Rejected on paper | Why |
|---|---|
| Compare with the peers' recent peak latency | Among 600 depots, a client seldom has a recent sample of a peer |
| One peak for all depots, as for reply gaps | A slow depot would raise its own threshold |
| Compare the time for each byte | A depot that four clients use is four times slower for each than an idle peer |

**Measured:** `bench.site --profile cores` on six cores of a shared machine, one of them for the eight `ssd` hosts. Four mounts wrote 2,500 MiB to `mirror`, and every byte was verified.
The versions ran alternately: 78001b2f, and one with this fix and 40 minutes of other commits.

| | Resent segments | Bytes stored for each byte, over the three copies | Seconds |
|---|---|---|---|
| Before | 97; 91; 100 | 1.96; 1.83; 1.59 | 30.1; 30.6; 28.8 |
| After | 9; 12; 12 | 1.04; 1.02; 1.03 | 16.2; 20.0; 17.3 |

On 32 cores with stolen time, seven data sets of 15,000 MiB had 108 verdicts in all, and five of 12,000 MiB had 78.

**Tests:** `WriterWaitsInAnAdvancingQueueDuringAnOverload` in `tests/unit/client_data/segment_test.cpp`, and `overload_detector_test.cpp`. A cluster test with 32 writers on
eight throttled depots did not show the bug reliably in four variants, so none was added.

**Cost:** While three or more hosts are really slow but keep answering, a writer waits for them instead of moving its appends.

**What remains:** At the start of an overload, each mount still gives up the first two hosts that lag. A depot that gets no core for 250 ms cannot be told from a paused one.
