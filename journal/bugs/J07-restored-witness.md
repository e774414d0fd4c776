# J7: the witness rule does not cover a restored witness or a restored majority

**Found by:** the project's own review, which listed it as a limit. No test of real processes has shown it beyond issue K5.

**Cause:** One witness suffices to confirm an entry. If that witness and a node return to old disks together, while a second node
lags and the third is down, nothing that answers knows of the entry.

**Not fixed.** These options were considered, and none was built:

| Option | Why not |
|---|---|
| Two witnesses confirm each entry | A change of the set must be confirmed by the old set, so two lost depots and one absent node would stop a shard for good |
| Two witnesses, or one after a timeout | The leader already writes to all at once. The gap exists only while the others are unreachable, which is when the timeout would apply |
| Detecting a restored memory image | The process has no state that the image does not take back. Its peers' terms and sync counts already reveal it once they answer |

The leader avoids witnesses on the hosts of its shard's nodes, so the restore of one host matters only in a cluster without other hosts.
