# Mounting on Debian 12's kernel

## Problem

The mount refused FUSE protocols before 7.39, so it did not start on Linux 6.1. That test was also too
lax. Between commits e78662e818f9 (Linux 6.6) and 9511176bbaee (6.9), `fuse_file_mmap` accepts a shared
mapping of a direct handle but does not call `fuse_link_write_file`. The kernel then has no handle for the
write-back, and `msync` gives EIO. Nobody saw either fault, because every test ran on a recent kernel.

## Options

| Option | Verdict |
|---|---|
| Cached handles on older kernels, which can be mapped | Rejected: the kernel's size and pages would decide reads and appends again (kernel-caching.md) |
| Enable mappings whenever `FUSE_DIRECT_IO_ALLOW_MMAP` is offered | Rejected: loses stores without 9511176bbaee |
| Try `msync` on a scratch mount at start | Rejected: the failure triggers a kernel warning, which is a panic with `panic_on_warn` |
| Also require `FUSE_HAS_RESEND`, from the same release as the fix | Safe, but takes working mappings from the 6.6 long-term series |
| That, or a stable release with the backport (6.6.24, 6.7.12, 6.8.3) | Chosen. No flag marks the backport, so this is the one use of the release string |

A vendor kernel that hides its patch level, such as `6.8.0-31`, gets ENODEV. The patches for 6.7.12 and 6.8.3
were read in the stable review of 1 April 2024; 6.6.24 is the third release of that review. No kernel between
6.6 and 6.8 was booted, so that decision has unit tests only.

Reading `fs/fuse` of 6.1.197 showed a second dependency. Without `FUSE_HAS_EXPIRE_ONLY`, which that release
has by a backport, an expiry runs `d_invalidate` and detaches paths that are in use. Such a kernel gets no
entry timeouts, and so needs no expiry.

## The guest

The guest's root is an overlay on the host's, through read-only 9p, so no image is built and the tests run
the host's binaries. Cluster data goes to an ext4 disk. A trivial command takes 12 s of guest time.

Wrong guess: that `/dev/kvm` means KVM works. In a nested virtual machine the kernel printed one line in
14 s with KVM, and reached its root mount in 2.4 s under emulation. So the runner boots once to decide.

Emulation with the host's clock failed even on 8 otherwise idle cores. A second cluster did not start beside
an idle one, the demo's copy ended with EIO after five minutes, and
`test_working_directory_follows_a_move_by_another_mount` failed. Their logs were not kept. `faketime` now makes
QEMU's clocks run ten times slower, so the guest sees a faster processor, and all three pass. That suggests
expired timeouts, but the demo's directory moved from the overlay to ext4 at the same time. The kernel needs
`no_timer_check` to boot like this. The demo then copies `/usr/include` in about 9 minutes, so an earlier
13 minutes without output, on a host with a load average above 100, are no sign of a hang.

A later run of the demo at the host's clock, on ext4 and 8 cores, kept its logs. The idle cluster took half of
the emulated processors, and while it started, Raft leaders lost their majorities and calls passed their 2 s
timeout. The copy then ran for six and a half minutes without a warning, and was stopped unfinished. So
timeouts do expire there, but the EIO was not reproduced and its cause is still unproven.

## What the guest found

**A cached entry outlived the error that contradicted it.** The history check's three recorders create the same
directories at once. One got EEXIST from `mkdir` and then ENOENT from `stat`. The mount invalidates an entry
that it is changing only after its own request, which holds the directory's lock. Linux 6.6 hid that window:
since commit 7d875e66859a the kernel drops the entry itself after EEXIST or ENOENT.

| Option | Verdict |
|---|---|
| Invalidate before the reply | Reasoned: the notification waits for the lock that the request holds |
| No timeout for absent entries | Reasoned: leaves the name that `stat` finds after `rmdir` gave ENOENT |
| Reply ESTALE, so that the kernel looks the name up again | Reasoned: the kernel repeats only once, so a second race shows ESTALE |
| No entry timeouts before 6.6 | Chosen. Each path component is a request there; that cost was not measured |

A plain race of 40 rounds did not reproduce the fault. With a second caller queued for the directory's lock,
both `mkdir` and `rmdir` failed in the first round, and they pass with the change.

The other findings came from a freshly booted Debian, not from its kernel's version:

- For two minutes after a boot, the device model took its zero `quota_time_` for a recent one, and two unit
  tests of the pacer failed. A time namespace reproduced that on Linux 7.3.
- Debian sets `fs.protected_regular`, under which `do_open` refuses a squashed root the file that it has just
  created in a sticky directory. The test failed on 7.3 too with that setting. The reply to CREATE
  now names root as the owner. The same open then fetches the true one, so only that setting tests it.
- The guest lacked systemd's hard limit of 524,288 descriptors, which `test_open_files.py` needs.

Wrong guess: that the fixes for truncation, dead mounts and appends, written against 7.3, would fail. They passed.

## Results under 6.1.197

| Run | Result |
|---|---|
| With entry timeouts: `coherence`, `posix`, `posix_model`, `kernel_features`, `kernel_state`, `write_back`, `directory_moves`, `open_files`, `users`, `user_mount`, `administration`, `sharing`, `namespace`, `quota`, `leases`, `limits`, `migration`, `cli`, `invalid_input`, `operator_errors`, `formats`, `format_fixture`, `fault_harness`; the root squash test; the demo | Passed. Five cases skip, for `RWF_NOAPPEND` and a shared mapping |
| Without them, as today: `kernel_features`, `kernel_state`, `posix`, `directory_moves`, `history`, and parts of `coherence` and `users` | Passed |
| The other fault tests, and most unit tests | Not run |
