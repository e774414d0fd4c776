# M9: a killed container's mount process never exited

**Found by.** A model's check of the processes that test runs had left.

**Symptom.** 14 killed mount and watchdog processes stayed in `fuse_conn_destroy`, and kept their loop
devices. The tests that left them had passed.

**Cause.** It came with K8's fix. The last process of a mount namespace queues the close of `/dev/fuse` and
then the unmount, and the kernel runs them in reverse order. A `fuseblk` unmount waits for the reply to
DESTROY.

**Fix.** Both processes keep a descriptor of their mount namespace. Its close ends the namespace, so the
unmount is queued after all their closes, which abort the connection.

**Test.** `tests/regressions/mount/test_killed_container.py`.

**Cost.** One descriptor for each process.
