# N25: meta recover fenced a serving majority

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** On a node with a revoked certificate the command succeeded, and saved files later
disappeared.

**Cause:** Every error of a peer counted as a stopped peer.

**Fix:** Any error but an unavailable or silent peer refuses the recovery, in the command and at the start.

**Test:** `tests/regressions/recovery/test_recover_with_refused_certificate.py`.

**Attempts and cost:** Another program at a former node's address must be stopped first.
