// Calls munmap through the system call table of 32-bit programs. Returns 0 or a negative errno.
int munmap_i386(void* address, int size) {
  enum { kI386Munmap = 91 };
  int result = kI386Munmap;
  __asm__ volatile("int $0x80" : "+a"(result) : "b"(address), "c"(size) : "memory");
  return result;
}
