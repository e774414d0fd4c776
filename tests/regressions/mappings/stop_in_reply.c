// Stops the mount between its lease check and the write of a GETATTR reply that has a timeout, once
// the file EXNODE_STOP_TRIGGER exists.
#define _GNU_SOURCE
#include <linux/fuse.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int descriptor, const struct iovec* parts, int count) {
  if (count == 2 && parts[0].iov_len == sizeof(struct fuse_out_header) &&
      parts[1].iov_len == sizeof(struct fuse_attr_out) &&
      ((const struct fuse_attr_out*)parts[1].iov_base)->attr_valid_nsec != 0 &&
      unlink(getenv("EXNODE_STOP_TRIGGER")) == 0) {
    raise(SIGSTOP);
  }
  return syscall(SYS_writev, descriptor, parts, count);
}
