// Preloaded into a mount, this delays each FUSE_NOTIFY_STORE as a busy scheduler could. It appends
// one byte to the file RAISE_LOCK_PATH, and waits until that file has no exclusive lock.
// Likewise it delays the reply to each WRITE of 4096 bytes, with the file WRITE_LOCK_PATH.
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static void wait_for_lock(const char* variable) {
  const int lock_file = open(getenv(variable), O_WRONLY | O_APPEND);
  if (write(lock_file, "x", 1) != 1 || flock(lock_file, LOCK_SH) != 0) abort();
  close(lock_file);
}

ssize_t writev(int descriptor, const struct iovec* parts, int count) {
  if (count >= 2 && parts[0].iov_len == sizeof(struct fuse_out_header)) {
    const struct fuse_out_header* header = parts[0].iov_base;
    if (header->unique == 0 && header->error == FUSE_NOTIFY_STORE) wait_for_lock("RAISE_LOCK_PATH");
    if (header->unique != 0 && parts[1].iov_len == sizeof(struct fuse_write_out) &&
        ((const struct fuse_write_out*)parts[1].iov_base)->size == 4096)
      wait_for_lock("WRITE_LOCK_PATH");
  }
  return syscall(SYS_writev, descriptor, parts, count);
}
