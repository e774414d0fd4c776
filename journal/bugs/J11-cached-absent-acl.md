# J11: root's or the owner's query let a denied user search a directory

**Found by.** Reasoning; an independent, model-run test reproduced it in 22 to 49 of 80 rounds.

**Cause.** While an ACL was replaced by mode 0700, root and the owner got `ENODATA`. The kernel cached that for all users, one of whom had already read the old mode.

**Fix.** While a wider former mode may be in use, the mount invalidates the inode before it answers, so the kernel caches no reply. Root and the owner keep the true answer.

**Rejected by reasoning.** Giving them the three-entry ACL too, which is a wrong answer to `getxattr`.

**What remains.** A check whose thread gets no CPU for 10 s between its two steps.

**Test.** `tests/regressions/names/test_access_beside_acl_removal.py`.

**Cost.** For those 10 s, each permission check of that inode sends two requests.
