# Reporting lost writes

## Problem

A loss was recorded only for the handles that were open. With a mapping that outlived its descriptor,
every call succeeded, also `fsync` on a new handle, and 0 of 1 MiB was stored. Reads never checked for
losses, so a handle read new bytes and then old ones.

## When a loss counts as reported

| Option | Outcome |
|---|---|
| At any failed flush | The kernel also flushes at exit and at the end of a mapping, where nobody receives the result |
| Only at `fsync` | Rejected by reasoning: a program that was told by `close` and writes again would get a second error for bytes that are saved, and repeat an append |
| At `fsync`, and at `close` unless the caller is exiting | Built first. The integration test failed: each child process that it started closed the inherited descriptor, and took the report |
| As before, and only in the process that opened the handle | Built second. `echo text >> file && sync file` still succeeded: a shell closes the file with `dup2` |
| As before, and not in `dup2`, `close_range` or `execve` | Chosen. `/proc` is read only when there is a loss to report |

The first versions read the exit flag from `/proc/TID/stat`. Older kernels close files in `execve` under
`exec_update_lock`, which that read takes, so it would deadlock (found by reading). `statm` takes no lock.

A caller that cannot be traced may still ignore a result. The handle's own next `fsync`
therefore fails even after its `close` of a duplicate has.

## Which reads fail

Failing all reads of an open handle would let one user's quota end every reader of a large file. Failing
one read is not enough, because the kernel ignores errors of read-ahead. So reads fail for good, but only
in the lost range. No read returns an uncommitted append, so its loss fails only handles that have
written, and `tail -f` continues.

A mapped page was also refused if the handle that the kernel picked for it had an earlier loss, which
lost that page too. Pages now bypass the check.

That was believed to be all, but the history check then saw `sendfile` return the old end of file on the
writing handle: the kernel had learned the smaller size and sent no request. Keeping the unsaved size
and failing page faults until the exposed handles have failed fixes that. But the next run then saw
`sendfile` fail on a new handle, and `stat` showed the larger size, while such a handle was idle.

| Option | Outcome |
|---|---|
| A new kernel inode for later handles, by a new generation | Reasoned: the kernel marks the old inode as bad, which ends every reader and running program |
| A second node ID for the file | Reasoned: exact, but sizes, pages and invalidations would have to be tracked for each node |
| **Hide the kernel's size from `stat`, and give it up when a later handle needs pages or `SEEK_END`** | Chosen. After an invalidation during GETATTR, `stat` gave the reply's 100 bytes while the kernel kept 9,000 |
