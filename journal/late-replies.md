# Replies that the caller applies late

## Problem

`KernelTimeouts` assumed that the kernel applies a reply within 25 ms. The kernel only copies the reply and wakes the caller, which
starts the timeouts when it runs next. A caller at nice 19 on a busy CPU thus revived a name after its invalidation
([PR7](bugs/PR07-late-lookup-reply.md)). The source of Linux 6.15 (`fs/fuse/dir.c`) gives three cases.

| Late reply | What defeats it |
|---|---|
| Attributes of an inode that the kernel holds | Any invalidation after the request began, through `attr_version` |
| A new entry or inode, from a first lookup, a listing or a create | A notification that has taken the directory's lock. Some newer kernels take it only if the entry exists |
| The revalidation of an entry | Only the removal of that dentry. The caller holds no lock |

## Options

All but the last were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| Remove the dentry at each revocation | An intent revokes before the change, which may fail. A removal breaks `getcwd` and detaches submounts |
| Delay the revocation until the caller has run | One user's starved process would delay every mount, and a lease ends that wait after 1.2 s anyway |
| Give timeouts only to the mount's own walks | Listings would cache nothing, and each name would cost two lookups |
| **Track each grant, and hold path walks at its directory** | Chosen. Only walks through that directory on that host wait, and only while an outdated value can return |

## Measurements

Linux 7.3, tmpfs, 20 shared cores at a load average of 60 to 160.

| Test | Before | After |
|---|--:|--:|
| Stale results in the 9 cases of `test_late_replies.py`, inside and outside the PID namespace | 6 and 6 | 0 and 0 |
| Stale results beside a poller at nice 19 | 24 of 1,237 (in an earlier run) | 0 of 522 |
| 1,500 competing renames (`test_old_name_is_absent_after_rename`), one run each | 52 s | 46 s |

## Mistakes

The first version expired an entry at once when it was revoked, and the revocation's own notification followed 25 ms later. In between,
a local rename repeated its lookup under the directory's lock, and waited for that revocation. Both stalled for 275 ms, and the competing
renames took over 200 s. Now one notification serves both purposes.

The first test found only 1 to 3 of its 6 cases, because a file gets no lease, and so no timeout, for 1 s after a change.
