# K27: inexact reports

**Found by:** a model-run review of the project's own documents. Nothing was changed; none of these affects
stored bytes or their protection.

| Report | Why no promise breaks |
|---|---|
| `fsck` reads no data | It promises a comparison of metadata with the depots' listings. The scrub reads the data |
| Depots on one btrfs, ZFS or container pool count twice | The kernel gives them different devices. Writes still end with `ENOSPC` |
| Job counters omit a shard after a failover | Only until that shard answers. A job's outcome needs every shard |
| `df` said 156 MiB where 151 fitted | Placement was changed for that earlier (`full-tiers.md`) |
| `usage` misplaces bytes of jobs that were cancelled at format version 1 | Totals and quotas are right; another migration corrects the tier |
