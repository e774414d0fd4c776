# Suspicions from a review of 78001b2f to 6fedf96f

An independent, model-run review read the changes of leases, caches, orders and the mount. It ran nothing, so it reproduced none of these.

| ID | Suspicion | Proposed fix |
|---|---|---|
| NP2 | All replicas of a shard restart on old disks, and the random jump of the term hits the one that a mount knows. The mount then skips `restart_leases` (`shard_client.cpp`), and a renewal revives leases that the new leader never granted. Before leases survived a lapse, that lapse ended them | Send the term's nonce in `SessionUpdate` |
| NP3 | `report_damage` marks nothing in an inherited open fragment of committed length 0, and the reservation now closes later. A live writer's commit can land in between (`meta/layout/repair.cpp`) | Mark it at length 0 too, and clear such marks in `close_reservation` |
| Part of NW3 | A process reuses the lock owner of one that has exited, so its write is attributed to that one and cancelled (`ring_detection.cpp`) | Erase the entry at an exit's FLUSH. Since [reproduced and fixed](bugs/NW3-cancelled-write-of-exited-thread.md) |
| | One merge query can load 262,144 records, up from 4,096 (`data_changes.cpp`) | Page it |
| | `has_open_descriptor` scans `/proc` under a mutex that every close of the handle needs (`ring_detection.cpp`) | Scan without the lock. Since done, without a reproduction |

[NP2](bugs/NP02-repeated-term.md) and [NP3](bugs/NP03-commit-to-damaged-fragment.md) have since been fixed. So has the merge query: from format version 5 the mount asks for
pages of up to 4,096 records (`list_data_change_page`), and the old query has its old limit again. A merge may take up to 64 round trips.

It did not read the link pacer's change, most of the change to `fsck`, or the end of `trash_restore.cpp`.
