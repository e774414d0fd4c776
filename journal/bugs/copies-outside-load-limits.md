# `cp` escaped the load counters and a user's bandwidth limit

**Found by.** An independent model-run test.

**Symptom.** Under a limit of 8 MB/s, `dd` copied 40 MiB in 10.4 s and `cp` in 0.15 s. `exnode top` showed no bytes for `cp`.

**Cause.** `cp` uses `copy_file_range`, which the mount serves in one request of up to 256 MiB. Only READ and WRITE requests had bytes.

**Fix.** A copied byte counts as read and as written. For a user with a bandwidth limit, a call copies at most 1 MiB, since the delay of one call is capped.

**Test.** `test_copies_are_counted_and_limited` in `tests/integration/test_load.py`.
