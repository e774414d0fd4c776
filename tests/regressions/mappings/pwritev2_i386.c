// A 32-bit program without libc. Writes TEXT to its standard output COUNT times, by pwritev2 with
// OFFSET and FLAGS, and exits with the errno of a failure. The compiler's options define all four.
static const struct {
  const char* base;
  unsigned length;
} kBuffer = {TEXT, sizeof TEXT - 1};

void _start(void) {
  enum { kExit = 1, kPwritev2 = 379 };
  const unsigned long long offset = OFFSET;
  long result = 0;
  for (int index = 0; index < COUNT && result >= 0; ++index) {
    __asm__ volatile("push %%ebp; mov %7, %%ebp; int $0x80; pop %%ebp"
                     : "=a"(result)
                     : "a"(kPwritev2), "b"(1), "c"(&kBuffer), "d"(1), "S"((unsigned)offset),
                       "D"((unsigned)(offset >> 32)), "i"(FLAGS)
                     : "memory");
  }
  __asm__ volatile("int $0x80" : : "a"(kExit), "b"(result < 0 ? -result : 0));
}
