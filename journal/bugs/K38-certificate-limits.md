# K38: a depot's certificate gives the capability key

**Found by:** the project's own earlier review, which listed it as a known limit.

**How it showed:** Any depot learns the key, certificates do not expire, and a cut-off process trusts a
revoked server.

**Cause:** Depots verify capabilities with one shared key, and revocations travel in the cluster map.

**Fix:** None, because it breaks no promise. Depots are trusted, and the manual promises revocation only for
processes that reach the cluster. A process that hears from nobody cannot learn of one.

**Attempts and cost:** Nothing was tried. Keys for single depots and expiry would be new features.
