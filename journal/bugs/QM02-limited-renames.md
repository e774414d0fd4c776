# QM2: a limited user's `mv` blocks every rename between directories on its mount

**Found by:** an independent, model-run retest of NL3's fix. Release cba6541 has it too.

**How it showed:** Beside 16 `mv` processes at 2 operations a second, root's rename between two unrelated directories took 6 to 32 s.

**Cause, by reading:** Its lookups and its RENAME wait under the kernel's `s_vfs_rename_mutex`. The 8 exempt requests of [NL3's fix](PM4-limited-lock-holders.md) do not cover both paths, and a target directory gets no search checks.

**Not attempted.** Exempting every request of a `rename` call would free a new process for each file from the limit. The delay would have to move to the walk of the parents, which may send no request.

**Test:** `tests/regressions/mount/test_limited_renames.py`, an expected failure with the mark `scale`.
