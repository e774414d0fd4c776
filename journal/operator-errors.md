# Set-up mistakes: refuse them or make them harmless

## Problem

The package had only been unpacked, and the manuals followed only on `exnode cluster up`, where root
owns everything and the program writes every configuration file. So the package was installed into a
debootstrap root booted by `systemd-nspawn` (Debian 12, systemd 252), with 3 metadata nodes and 30
depots under the shipped units, and the manuals were followed there: install, live migration, upgrade,
rolling restart, rotation, failed disk, lost room, replaced metadata node, reboot, remove, purge and
reinstall. All "hosts" were loopback addresses of that one container.

## Findings

| Fault | How it was found | Choice |
|---|---|---|
| At shutdown, systemd stopped the servers before it unmounted | Reboot | The helper records `_netdev` in the mount table |
| `mount` reported success on a dead mount and left it dead | `kill -9` | The helper checks that the mount answers |
| `exnode migrate DIR` without `--recursive` succeeded and moved nothing | As a user | Refused, as by `cp` |
| `exnode job watch` showed success although files were skipped | Reading | It fails, as `migrate --wait` does |
| RocksDB's files, with all names and the capability key, were world-readable | Listing modes | `data_dir` is 0700, logs 0640 |
| A key rotated by root was unreadable for the daemon, which the documented revocation then locks out | Reading | Files take their directory's owner |
| All certificates expired on one day, after ten years, with no alert | Reading | No expiry |
| A copied depot file replaced the running original; swapped metadata disks were accepted | Reading | Refused |
| Rooms `b` and `B`, or `b `, counted as two failure domains | An empty `name` was accepted, which led to the other labels | One spelling |
| `fsck` listed 256 files of a lost segment and 1,000 in all, silently | Reading, for the runbook's "restore from elsewhere" | Pages; 100,000 files, and it says when there are more |
| A misspelt `client revoke` succeeded and revoked nobody | The manual's own caveat | Refused without `--offline` |
| A rule's `directory` written with the mount point matched nothing, with at most a warning | Reading | Refused |
| No metric showed degraded or unreadable data, so nothing could alert on it | Reading the alert rules | Gauges on each shard's leader |

## Options

- **Shutdown order.** The first guess was that `Before=remote-fs-pre.target` on the servers would do.
  It changed nothing: mount(8) records `_netdev` under the fstab source, the kernel shows the source
  `exnode`, and the mount was not ordered as a network one. With both changes, the unmount comes first
  and a write that was unsaved at the reboot is there afterwards.
- **Expiry.** A metric and an alert would leave the outage to whoever ignores them, and ten years
  limit no thief. Revocation and replacing the CA already end a certificate.
- **Newer formats.** Each part checked its version when it was opened, but RocksDB had by then been
  opened for writing. The store is now checked read-only, and `cluster_map`, which is read first,
  versions the whole directory. A separate version file would have done the same with more code.

Not tried: `x-systemd.automount`, as the kernel had no autofs.
