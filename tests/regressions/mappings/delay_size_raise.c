// Preloaded into a mount, this delays each FUSE_NOTIFY_STORE as a busy scheduler could. It appends
// one byte to the file RAISE_LOCK_PATH, and waits until that file has no exclusive lock.
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int descriptor, const struct iovec* parts, int count) {
  if (count == 3 && parts[0].iov_len == sizeof(struct fuse_out_header)) {
    const struct fuse_out_header* header = parts[0].iov_base;
    if (header->unique == 0 && header->error == FUSE_NOTIFY_STORE) {
      const int lock_file = open(getenv("RAISE_LOCK_PATH"), O_WRONLY | O_APPEND);
      if (write(lock_file, "x", 1) != 1 || flock(lock_file, LOCK_SH) != 0) abort();
      close(lock_file);
    }
  }
  return syscall(SYS_writev, descriptor, parts, count);
}
