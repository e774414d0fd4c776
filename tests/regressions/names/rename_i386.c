// Calls rename through the system call table of 32-bit programs, which takes 32-bit addresses.
#include <stdio.h>
#include <sys/mman.h>

enum { kI386Rename = 38, kPathSize = 256 };

// Returns 0 or a negative errno.
int rename_i386(const char* source, const char* target) {
  char* paths = mmap(NULL, 2 * kPathSize, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  snprintf(paths, kPathSize, "%s", source);
  snprintf(paths + kPathSize, kPathSize, "%s", target);
  int result = kI386Rename;
  __asm__ volatile("int $0x80" : "+a"(result) : "b"(paths), "c"(paths + kPathSize) : "memory");
  munmap(paths, 2 * kPathSize);
  return result;
}
