# K35: stalls longer than a cache lease

**Found by.** It was already a documented limit.

**Symptom.** A lock call, even a non-blocking one, waited 5 to 7 s for a paused mount that held the file's
delegation.

**Cause.** The recall had to outlast a failover, since a shorter one would report a conflict that does not exist.

**Fix and test.** Those of K24: mounts take no delegations.

**Remainder.** A leader with a frozen disk stalls its shard for about 11 s, and a slow leader keeps leading. That
breaks no promise: the documented bounds cover killed and paused leaders, no call fails and no answer is wrong.
