# M15: a data race on a new connection

**Found by.** A model's run of the mount's integration tests under ThreadSanitizer.

**Symptom.** Nine reports in `Connection::sample_activity`. No wrong behavior was seen.

**Cause.** The event loop set `transport_` without the mutex, while stall detection read it from other threads.

**Fix.** It takes the mutex.

One further report was of `close` in a thread of `SelfClient`, which has a descriptor table of its own. ThreadSanitizer assumes one
table, so that file is now suppressed.

**Test.** `make integration-test PRESET=tsan`, in `test_coherence.py` among others.

**Cost.** None (reasoned).
