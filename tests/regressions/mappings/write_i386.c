// A 32-bit program without libc, whose system calls have other numbers than the mount's. It writes
// to its standard output until a write fails.
void _start(void) {
  enum { kExit = 1, kWrite = 4 };
  long result = 1;
  while (result == 1)
    __asm__ volatile("int $0x80" : "=a"(result) : "a"(kWrite), "b"(1), "c"("x"), "d"(1) : "memory");
  __asm__ volatile("int $0x80" : : "a"(kExit), "b"(-result));
}
