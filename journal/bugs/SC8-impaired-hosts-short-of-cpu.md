# SC8: `status` warns of impaired depots on hosts that are short of CPU (open)

**Found by:** the [full-size runs](../full-size-run.md) with 2,000 mounts. It was not reproduced on one machine, and those runs did not record the warnings' causes.

**Analysis, by reading.** Each warning named the depots of one host. Every source of `impaired` that a lack of CPU can trigger needs a delay that jobs would feel too:

| Source | It needs |
|---|---|
| The depot's own probes | A thread or request that waits for 3 s |
| A client's report of silence | No answer for 4 s |
| A client's report of latency | Two rounds in a row in which 6 of 16 probes take 50 ms, four times as many as for a peer |

The detector is [meant](../slow-hosts.md) to find a process that lacks CPU time, so the warnings were probably true. Their advice was not: it named only the disk and the network. It now names CPU time too.

**Not changed.** One report among 2,000 mounts suffices for the warning, and two for all to avoid the depot. A threshold that grows with the mounts would hide a slow depot from a cluster in which
few of them are active, and nothing measured says that single reports were the cause. The next full-size run should keep the text of each warning, which names its source and client.
