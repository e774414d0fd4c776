// Preloaded into a mount, this refuses PROCMAP_QUERY as Linux before 6.11 does.
#include <errno.h>
#include <linux/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int ioctl(int descriptor, unsigned long request, void* argument) {
  if (_IOC_TYPE(request) != 'f' || _IOC_NR(request) != 17)
    return syscall(SYS_ioctl, descriptor, request, argument);
  errno = ENOTTY;
  return -1;
}
