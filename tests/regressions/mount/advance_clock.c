// Advances CLOCK_BOOTTIME by the size of the file CLOCK_OFFSET_PATH, in seconds.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  struct stat status;
  if (clock == CLOCK_BOOTTIME && stat(getenv("CLOCK_OFFSET_PATH"), &status) == 0) {
    time->tv_sec += status.st_size;
  }
  return result;
}
