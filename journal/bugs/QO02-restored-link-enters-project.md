# QO2: `trash restore --to` carried a hard link into a project without a charge

**Found by:** an independent, model-run test. Release cba6541 passes it.

**How it showed:** A user restored a removed tree into a project. A hard-linked file in it kept its old project, and grew to 21 MiB under a quota of 2 MiB.

**Cause:** The fix of RT11 let a link return to its former directory in any project, but that directory had just been restored elsewhere.

**Fix:** That holds only for a directory outside all projects, or for one that was not removed after the link, if the file belongs to a project. Other restores across a boundary give `EXDEV`, as in cba6541.
The second condition also refuses a name that was in the trash while its directory became a project.

**Test:** `tests/regressions/retention/test_restore_of_link_into_project.py`.
