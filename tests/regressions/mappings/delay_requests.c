// Preloaded into a mount, this delays three steps as a busy scheduler could: the handling of a long
// gathered append, the reply that gives a file the size 2000, and that to a write of 7 bytes. Each appends one byte to the file
// DELAY_LOCK_PATH, and waits until that file has no exclusive lock.
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static void wait_for_lock(void) {
  const int lock_file = open(getenv("DELAY_LOCK_PATH"), O_WRONLY | O_APPEND);
  if (write(lock_file, "x", 1) != 1 || flock(lock_file, LOCK_SH) != 0) abort();
  close(lock_file);
}

ssize_t process_vm_readv(pid_t thread, const struct iovec* targets, unsigned long target_count,
                         const struct iovec* sources, unsigned long source_count,
                         unsigned long flags) {
  wait_for_lock();
  return syscall(SYS_process_vm_readv, thread, targets, target_count, sources, source_count, flags);
}

ssize_t writev(int descriptor, const struct iovec* parts, int count) {
  if (count == 2 && parts[0].iov_len == sizeof(struct fuse_out_header) &&
      parts[1].iov_len == sizeof(struct fuse_attr_out) &&
      ((const struct fuse_attr_out*)parts[1].iov_base)->attr.size == 2000)
    wait_for_lock();
  if (count == 2 && parts[0].iov_len == sizeof(struct fuse_out_header) &&
      parts[1].iov_len == sizeof(struct fuse_write_out) &&
      ((const struct fuse_write_out*)parts[1].iov_base)->size == 7)
    wait_for_lock();
  return syscall(SYS_writev, descriptor, parts, count);
}
