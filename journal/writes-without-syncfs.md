# Buffered writes where `syncfs` sends no request

**Problem.** Before Linux 6.18, on a user's mount and without a loop device, the kernel answers `syncfs` by itself. Such a mount saves each
write before it returns ([K8](bugs/K08-syncfs.md)), which is up to 30 times slower.

The options for a safe default were only reasoned about, and none was built.

| Option | Verdict |
|---|---|
| Keep a mapped page dirty, and save everything before its WRITE is answered | `syncfs` does not wait for that reply; K8's attempt showed it |
| Keep an inode dirty, whose write-back is a synchronous SETATTR | Without the kernel's write-back cache, no call makes a FUSE inode dirty |
| Mount as `fuseblk`, on a loop device whose backing file the mount serves, and keep a block of it dirty | `syncfs` ends with a sync of the block device, so this might work for root. It needs a second FUSE connection and writes to a mounted device, which newer kernels can forbid. It does nothing for users' mounts |
| Save a file a few milliseconds after its last write | Shortens the exposure, but `syncfs` could still confirm unsaved bytes |

So `buffer_without_syncfs` is a setting, off by default. With it, `syncfs` and `sync` do not save files that are still open. `close` saves them, so
the usual `cp` followed by `sync` is still safe.

**Gain.** One thread on a mount without a loop device, in MB/s including `close`. These are three alternating runs on tmpfs, at a load average above 200.

| Call | Off | On |
|---|---|---|
| 4 KiB | 0.7; 0.8; 1.0 | 13.6; 21.0; 16.5 |
| 1 MiB | 67; 91; 72 | 300; 327; 271 |

**What remains.** The loop device, which would need tests on the older kernels.
