# J11: root's or the owner's query let a denied user search a directory

**Found by.** Reasoning; an independent, model-run test reproduced it in 22 to 49 of 80 rounds.

**Cause.** While an ACL was replaced by mode 0700, root and the owner got `ENODATA`. The kernel cached that for all users, one of whom had already read the old mode.

**Fix.** While a wider former mode may be in use, the mount invalidates the inode before it answers, so the kernel caches no reply. Root and the owner keep the true answer.

**Rejected by reasoning.** Giving them the three-entry ACL too, which is a wrong answer to `getxattr`.

**What remains.** A check whose thread gets no CPU for 10 s between its two steps.

**Why the timeout stays.** `acl_permission_check` (`fs/namei.c`) copies the mode and then calls `fuse_get_acl`, without a lock that a notification or a walk could wait for. Since Linux 6.2, `getxattr` calls the same
function, so the two GETXATTR requests are equal. After any delay, `ENODATA` may therefore complete an old check, and the three-entry ACL may be a wrong answer to `getxattr`. Without the timeout, that wrong answer and the
cost below would last until the kernel forgets the inode, after each narrowing `chmod` of a file with extended attributes.

**Test.** `tests/regressions/names/test_access_beside_acl_removal.py`.

**Cost.** For those 10 s, each permission check of that inode sends two requests.
