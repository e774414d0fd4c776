# Rounds of revocations

**Problem.** A mount keeps a lease on each open file, because its kernel uses the size without a request. So N mounts that each append once caused up to N² revocations:
29, 35, 91 and 133 messages for each append with 25, 50, 100 and 200 mounts ([SC1](bugs/SC1-shared-append.md)).

| Option | Result |
|---|---|
| No lease for write-only handles | About 7 messages for each append at every size. It does not help `O_RDWR` handles or directories, and `RWF_APPEND` detection relies on the kernel's size |
| Hold commits back until the previous revocations end | Not built. Dropping pages can need the holder's own commit, so this could deadlock |
| Queue the revocation, but do not wake the heartbeat | Not built. Each acknowledgment replaces a heartbeat, whose reply must carry all queued revocations in order to renew |
| Apply at once, and defer the revocation to the next round | Chosen |

A deferred revocation is pending from the time of the change, so every reply that waited for it before still does. It only reaches its holder later, which is the same as a
slow network. The holder's queue never contains it before then, so a renewal still carries all queued revocations.

A round ends after 100 ms, plus 5 ms for each holder, without an acknowledgment, because its last holder may be waiting for its own commit, which waits for the next round. Records with fewer than 8
holders have no rounds, and neither has a single writer that waits for each commit. Large rounds are [followed by a pause](lateness-without-load.md#rounds-and-the-thread-that-sends-them).
