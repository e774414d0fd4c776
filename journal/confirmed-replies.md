# Confirmation in the reply

**Problem.** After [claims](intent-claims.md), an uncontended change was still two requests: the command, and the question whether
every replica or a [witness](witnesses.md) has it.

| Option | Result |
|---|---|
| The leader asks the witnesses as soon as the entry commits | Rejected by reasoning: the last replica is usually a little behind then, so most changes would cost three depot syncs |
| Mark the reply only if the entry happens to be confirmed | By reasoning, the reply follows the second replica so closely that the third is often missing. Used while holding is suspended |
| Hold the reply for the last replica, for at most 1 ms | Chosen. After the timeout the mount asks, as before |
| Stop holding replies for a fixed time after a timeout | Rejected by reasoning: a short time delays many replies while a node is down, and a long one loses the gain on a noisy host. The time doubles and halves instead |

**Gain.** Operations a second of one thread, in three alternating runs of `python3 -m bench.posix --policies mirror --groups changes --seconds 1`.
The cluster ran on tmpfs and 12 cores of a machine with a load average above 200, so its syncs cost nothing and no thread polled.

| Row | Two requests | One request |
|---|---|---|
| Create | 573; 745; 771 | 930; 756; 941 |
| `chmod` | 741; 972; 995 | 1,010; 1,089; 1,176 |
| Rename | 732; 918; 858 | 876; 944; 1,006 |
| Unlink | 780; 1,010; 928 | 969; 955; 988 |

The medians rise by 4 to 25%.

**Checks.** The simulation of old disks runs the real leader and client, so it covers these replies.

On an idle machine with a real disk, this and the claims together gave 16 callers 12 to 33% more than 1fbb2f0, and one caller between 3% less and 14% more.

**What remains.** A commit of bytes asks separately unless its entry is confirmed when the leader replies; [call-regressions.md](call-regressions.md) has
the figures. The other shards of a transaction are asked one after the other.
