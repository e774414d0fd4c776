# K26: recursive commands can miss entries that move

**Found by:** a model-run review of the project's own documents.

**How it shows:** `policy unset --recursive` misses an entry that evades all of its up to 32 passes. A recursive
job may skip a directory that is moved in, and migrate what is moved out.

**Why no promise breaks:** A job promises to find what stays in its tree, and does. An entry that `unset` misses
keeps its explicit policy, and so its protection. An entry that keeps moving evades about one pass in three, so
all 32 with a chance of about 10^-15; it has not been seen. Nothing was changed.

**Tests:** `tests/integration/test_recursive_job.py`, `test_job_isolation.py`.
