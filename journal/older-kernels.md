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

Emulation on a host with a load average above 100 was too slow for the whole target. Under 6.1.197, the first
34 tests of `test_kernel_features.py` and `test_posix.py` passed, and the next reached its 300 s timeout.
The first four of `test_coherence.py` passed. The demo started its cluster in 110 s, and had not finished its
next step after 13 minutes. With five guests at once, the tests failed in their set-up; the cause was not recorded.
