# R14: a revocation completed with the kernel's old size

**Found by.** An independent model-run test of the mount.

**Symptom.** After another mount's extension, `msync` dropped stores and copies ended early.

**Cause.** The kernel ignores replies during `fallocate`, and applies LINK's over later ones. A walk that
timed out, without shard 0 or behind 128 lock waits, counted as a success.

**Fix.** `FUSE_NOTIFY_STORE` of one byte from an unreadable address raises the size in all these cases. That
order of steps is undocumented; the source of 6.12 has it, and the tests pass on 7.3. LINK and CREATE are
tracked like SETATTR, and lock waits have their own threads.

**Remaining.** Without shard 0, each such change still waits 1 s for its walk, and the kernel's owner is not
updated. A caller that gets no processor for 2 s after a LINK or SETATTR reply (250 ms if untraceable) can
still lower the size until the next check (reasoned).

**Test.** `tests/regressions/mappings/test_mapping_after_extension.py`, `test_size_without_root_shard.py`,
`test_self_client_pool.py`.

**Cost.** One notification for each extension of an open file (reasoned).
