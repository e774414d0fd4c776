# J23: a change waits without a timeout for a mount that cannot drop its pages

**Found by:** reading. Its only reproduction was the deadlock of [J24](J24-unlocks-at-thread-limit.md), which is fixed.

**Attempt to reproduce:** With all depots paused, one mount's page fault kept a page locked. Another mount's truncation of that file returned after 1.3 s. Dirty pages without depots delay a change for about 26 s (G4).
No case without a bound is known, so there is no test. One would need a page that the kernel keeps locked for ever, or a new deadlock in the mount.

**No timeout is safe.** A mapping reads its page without any request, for as long as the kernel holds that page.

| At the timeout | Result |
|---|---|
| The change succeeds, as if the mount's heartbeats had stopped | The mapping shows old bytes after the call has returned |
| The change fails | It is committed before its revocation starts, so the error would be false |
| The stuck mount aborts its connection | Every job on that host fails, and the abort does not release a page that another subsystem has locked |

So the change waits. Nothing was built.
