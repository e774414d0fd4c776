# SC5: `status` asked the shards one after the other

**Found by.** A run with 2,000 mounts, and an independent, model-run test on one machine.

**Symptom.** `exnode status` took 6 s with 24 shards under load, and warned that healthy nodes had not caught up.

**Cause.** It made five successive calls for each shard. The warning came from one sample of the leader's view, in which a burst of entries or one late reply
makes a replica lag (reasoned; no test reproduces it).

**Fix.** `ControlClient::call_shards` asks up to 32 shards at once, each through its own handle, so it works with released mounts too. A replica of a node that
is up counts as lagging only if it does in three samples, 200 ms apart. Raft's replies also have [their own threads](SC1-shared-append.md).

**Test.** `tests/regressions/scale/test_status_scale.py`.

**Cost.** `status` takes 0.4 s longer while a running node lags.
