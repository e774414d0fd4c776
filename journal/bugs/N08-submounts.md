# N8: another mount's rename detaches submounts (open)

**Found by.** An independent model-run test of the client.

**Symptom.** A container's volume was unmounted, and its next file went to the covered directory.

**Cause.** The kernel runs `d_invalidate` on a dentry that is removed or fails revalidation, which
detaches every mount below it.

**Tried.** Nothing was built. The mount could move the dentry by walking the new name before it admits
that the old one is gone. That walk needs locks that the lookup of the old name may hold.

**Test.** `tests/regressions/names/test_stale_kernel_state.py`, expected to fail.
