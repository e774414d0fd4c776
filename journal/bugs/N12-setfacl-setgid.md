# N12: `setfacl` clears a setgid bit outside the mount's PID namespace

**Found by.** An independent model-run test of the client.

**Symptom.** A project directory lost its setgid bit, and a group member got `EACCES` in a race to
create a file.

**Cause.** The mount cannot read such a caller's groups, and took that for no membership.

**Fix.** The mount negotiates `FUSE_SETXATTR_EXT`, and uses the kernel's decision. If it cannot decide
an `O_CREAT` of an existing file, the kernel repeats the open. A write by such a caller still clears a
setgid bit without group execution.

**Test.** `tests/regressions/mount/test_pid_namespace.py`.

**Cost.** Reasoned: each SETXATTR request is moved by 8 bytes for libfuse.
