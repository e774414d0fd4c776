"""A black-box check of the promises in docs/guarantees.md against a recorded history.

    python3 -m harness.history             recorders, faults and checker on a local cluster
    python3 -m harness.history.recorder    records through one or more mounts of any cluster
    python3 -m harness.history.checker     checks the logs that were collected in one directory

Only the standard library, POSIX calls and the `exnode` command are used.
"""

PROMISES = {
    "P1": "bytes saved by fsync or close are present in the final audit",
    "P2": "a read that starts after fsync or close sees those bytes or later ones, on any mount",
    "P3": "inode number, size, mode, owner and times change only through a client's mutation",
    "P4": "segments match their policy, and no write succeeds while its policy cannot be met",
    "P5": "no referenced allocation is missing, and orphans go within one lease period",
    "P7": "a tree comes back from the trash with the bytes that it had at its removal",
    "P8": "a snapshot has the bytes that were saved before its creation, and no later ones",
    "integrity": "a read returns only bytes that were written at that offset of that file",
    "append": "an O_APPEND write is contiguous, applied once, and ordered after saved ones",
    "local-order": "a mount applies its own writes in order and reads them before they are saved",
    "lost-write": "a handle that wrote or read unsaved bytes gets an error before older bytes",
    "namespace": "changes of names and attributes are atomic, durable and applied once",
    "lock": "locks exclude each other, hand over their data, and fence a holder that lost them",
    "policy": "a file keeps its last explicit policy on every mount, whatever rules and jobs do",
    "access": "permission checks follow the current ACL on every mount",
    "quota": "no file grows while its owner is over a quota, and the reported usage is true",
    "health": "status reports a failed disk, and its fragments are rebuilt",
    "space": "a full tier takes writes again after files are deleted",
    "availability": "no operation fails or hangs under a tolerated fault, and the cluster heals",
    "process": "no process exits by itself or grows without bound",
}
