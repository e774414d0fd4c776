# UM3: a stopping mount saved a failed job's writes over its rerun

**Found by.** An independent model-run test of the client.

**Symptom.** After SIGTERM to a mount, `dd` failed at once. Its rerun on another mount synced 10 bytes, and the file then grew to hundreds of MB.

**Cause.** The mount first failed its callers, and then saved its dirty bytes.

**Fix.** It blocks new writes, saves for up to `write_timeout`, starts no further commit, and only then fails its callers.

**Limit.** A commit that is already in transit at that timeout is as that of a killed mount ([YC1](YC01-write-of-dead-job.md)).

**Test.** `test_terminated_job_exits_after_its_write` in `tests/regressions/mount/test_killed_writer.py`.

**Cost.** Writers get their error, and the mount point is free, only after that save.
