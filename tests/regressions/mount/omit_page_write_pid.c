// Preloaded into a mount, this clears the PID of each page's WRITE, as newer kernels do.
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <unistd.h>

struct write_request {
  struct fuse_in_header header;
  struct fuse_write_in body;
};

ssize_t read(int descriptor, void* buffer, size_t size) {
  const ssize_t length = syscall(SYS_read, descriptor, buffer, size);
  struct write_request* request = buffer;
  if (length > (ssize_t)sizeof *request && request->header.len == length &&
      request->header.opcode == FUSE_WRITE && (request->body.write_flags & FUSE_WRITE_CACHE)) {
    request->header.pid = 0;
  }
  return length;
}
