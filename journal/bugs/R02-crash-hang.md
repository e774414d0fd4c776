# R2: a crashed mount hung its callers

**Found by.** An independent model-run test of the mount.

**Symptom.** After SIGABRT, every call blocked although the watchdog ran.

**Cause.** A core dump waits for all threads, and a `self-client` thread waited uninterruptibly for its own
mount. So the forking thread never exited, and `PR_SET_PDEATHSIG` never fired.

**Fix.** The watchdog also reads the mount's `/proc/PID/status` every 100 ms, and acts on `CoreDumping` or a
pending SIGKILL. The latter covers a forking thread that is itself blocked on the mount. A handler of fatal
signals was rejected by reasoning: it needs a working stack and a list of signals.

**Test.** `tests/regressions/mount/test_mount_crash.py`.

**Cost.** Ten reads a second (reasoned).
