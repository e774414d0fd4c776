# R1: a handled signal aborted the mount

**Found by.** An independent model-run test of the mount.

**Symptom.** Under a 1 ms timer signal, `O_APPEND` writes gave `ECONNABORTED` within 0.1 s; the log said
`bad optional access`.

**Cause.** libfuse answers a queued INTERRUPT on the thread of the next request. `write_message` took any
reply for that request's own, and ended its position among the appends and page writes, and its reply
deadline.

**Fix.** It compares the reply's ID with the request's.

**Test.** `tests/regressions/mount/test_timer_signal.py`;
`FuseChannelTest.ReplyToAnotherRequestLeavesTheDeadline`.

**Cost.** One comparison for each reply (reasoned).
