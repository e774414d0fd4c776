# TQ2: an overwritten file stayed charged to its former tier

**Found by:** an independent, model-run test of the fix of [TQ1](TQ1-tier-quota-after-cancelled-job.md).

**How it showed:** A job was cancelled, and the file was then overwritten in place. The former tier's quota counted it until the next `migrate`.

**Cause:** Only a finished task, a truncation or a deletion lowered the retained charge.

**Fix:** From version 5, a commit subtracts the bytes that it replaces in segments of the charged policy. It loads those segments anyway, so only a commit that replaces bytes of
another policy reads the charge.

**Limit:** A charge that stands for bytes of several policies on one tier falls only by those of its own policy. It errs toward the higher charge.

**Test:** `tests/regressions/data/test_tier_quota_after_overwrite.py`.
