# PR7: a name is stale after another mount's rename (fixed inside the mount's PID namespace)

**Found by.** An independent model-run check of the promises.

**Symptom.** While a process at nice 19 polled a name on a busy CPU, another process found the old file 100 ms after another mount's
`rename` had returned (24 of 1,237). Unlinks, creates and `chmod` had the same fault.

**Cause.** The kernel starts a timeout when the caller runs, which can be after the invalidation.

**Fix.** The mount [tracks each grant](../late-replies.md) until its caller has applied it. Its own changes also count a late timeout in the
deadline for which other mounts wait. Reasoned, and covered only by a unit test: that gap explains one failure of
`test_renaming_mount_lacks_old_name_once_another_has_new_name` under load.

**Second fix.** Callers outside the PID namespace have no thread ID, and only their last 256 grants were tracked. The mount now tracks 4,096, and gives a further reply no timeout instead of forgetting an earlier one.
Such callers so get at most about 3,000 cached replies a second; the effect on their speed was not measured. `PendingGrantsTest` covers it. The expected failure passed in its one run, but depends on the time limit below.

**What remains.** Those grants are tracked for 1.2 s. A longer time was not tried: it would lower that rate in proportion, and only move the limit. Reasoned, not
reproduced: a walk stops waiting after 10 s, a grant is dropped after 60 s, and a paused mount cannot invalidate late attributes. A reply
that is still unapplied when a lookup moves its directory's dentry gives the new name a timeout that is not tracked.

**Test.** `tests/regressions/names/test_late_replies.py`, with an expected failure for the remainder.
