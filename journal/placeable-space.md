# The fill of a tier whose free space cannot all be written

**Problem.** Watermarks and the backup's hold summed a tier's bytes. With a room down, or with unequal hosts, writes gave `ENOSPC` while that sum was at 80% or less (TG3, OP13).
The options were compared by reasoning, and the chosen one by the tests of those bugs.

| Option | Result |
|---|---|
| Count the free space of absent depots as 0 | A restart of a tier that is 10% full would evict it. Unequal hosts stay wrong |
| Start an eviction when a write is refused | Writers would wait at every cycle, and each shard would need to learn of the refusal |
| Take the least placeable space of all the tier's policies | Policies cannot be deleted. One unused wide coding and one full depot would empty the tier |
| Take that of the tier's first placeable policy and of the rules' targets | Chosen |

`get_placeable_space` compares that space with the bytes of the running depots, and the fill is the higher of this and the sum. A policy with too few running depots does not count,
since no eviction would help it. On equal, running depots both formulas agree.

**Cost.** The computation is a binary search over the tier's depots, so a leader repeats it for each new cluster map, and no longer at each tick.

## A wider policy that no rule names

It still got `ENOSPC` below `high` on unequal hosts. The second option above now covers it. A shard that refuses a writer computes the fill with that policy. If that reaches `high`, the writer
waits, and shard 0 lists the policy in the cluster map, from which every shard computes the same fill. The entry ends after 10 minutes, so a policy that is no longer written evicts nothing.

The cost is that such a policy's writers wait once in each 10 minutes in which they fill the tier, and that each refusal below `high` copies the cluster map.
