# R7: handled signals failed or repeated calls

**Found by.** An independent model-run test of the client, and another of real programs.

**Symptom.** A handled SIGHUP failed `fdatasync` and `close` with `EINTR`, so PostgreSQL panicked. An
`O_DSYNC` append was stored twice, and a page fill gave `EFAULT`.

**Cause.** The mount cancelled a request 200 ms after SIGHUP, SIGINT, SIGQUIT or SIGTERM, handled or not,
and 10 s after any other signal.

**Fix.** Only a signal that ends the caller cancels: SIGKILL, or one with a fatal default action that is not
blocked, ignored, handled or subject to a tracer. A request that the mount's own stop cancels gives
`ENOTCONN`. A synchronous write no longer gives `EAGAIN` after its bytes are queued.

**Test.** `tests/regressions/mount/test_interrupted_calls.py`; `ThreadStatusTest`. In one run, PostgreSQL 15
under `pgbench` passed 290 reloads and 5 leader kills with no error and all 11,674 transactions. A later run passed 328
reloads and 7 kills of metadata nodes in turn. After a kill of the server and its mount, another mount recovered
all 30,552 transactions, with no bad checksum.

**Cost.** In an outage, a program that handles SIGINT, such as Python, needs another signal to end. For
callers outside the mount's PID namespace, see M6.
