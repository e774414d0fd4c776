# Root without capabilities passed the checks of control requests

**Symptom.** User 0 without `CAP_DAC_OVERRIDE` could `show` another user's file of mode 0600. A first fix covered only the mode bits. Without `CAP_FOWNER`, root could then still
disable the trash of another user's directory, and restore entries into it. Its `trash purge` also discarded a directory above another user's entry. No release has these faults.

**Cause.** `PermissionCheck` exempted user 0, because it usually repeats a check that the kernel has made. The kernel checks nothing for a control request.
`trash purge` took user 0 for one who may purge every entry.

**Fix.** Where the kernel has checked nothing, each rule exempts root only with that rule's capability. Capabilities that cannot be read count as absent, as they
do for forwarded operations; the first fix counted them as present. `chattr` has the same check, which kernels before 5.13 lack. `trash purge` asks the cluster for its rights.
`CAP_DAC_READ_SEARCH` now also grants the search of a directory, as in Linux.

**Tests.** The three `test_root_*` tests of files and the trash in `tests/integration/test_administration.py`. The `chattr` case needs an older kernel, and has none. Nor has a caller in another PID namespace.
