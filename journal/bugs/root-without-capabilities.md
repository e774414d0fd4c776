# Root without capabilities passed the checks of control requests

**Symptom.** User 0 without `CAP_DAC_OVERRIDE` could `show` another user's file of mode 0600. By the code, the same held for `prefetch`, the files of a snapshot and the target of `trash restore`. No release has the fault.

**Cause.** `PermissionCheck` exempted user 0, because it usually repeats a check that the kernel has made. The kernel checks nothing for a control request.

**Fix.** Where the kernel has checked nothing, root skips the check of mode bits only with that capability, or if its capabilities cannot be read.

**Test.** `test_root_without_capabilities_manages_only_its_own_files`, for `show`. The other three requests share the check, and have no such test.

**Remains.** The checks of ownership and of the sticky bit still exempt user 0.
