# V5: a mount could revoke its own certificate

**Found by:** an independent model-run review, as a lead.

**How it showed:** `exnode certificate revoke` accepted the serial of the mount that it used. The cluster then refuses that
mount, which `--undo` needs.

**Cause:** Only `client revoke` checked for the caller.

**Fix:** The mount refuses the serial that is now in its `credentials_dir`. The metadata node cannot decide this, because a
rotation rightly revokes the older certificate of an open connection.

**Test:** `tests/regressions/recovery/test_revocation_of_own_certificate.py`.
