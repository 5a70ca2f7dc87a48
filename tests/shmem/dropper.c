/* A library that drops pages of the program that loads it. */
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int drop(void* start, size_t bytes, int by_syscall);

int drop(void* start, size_t bytes, int by_syscall) {
  return by_syscall ? (int)syscall(SYS_madvise, start, bytes, MADV_DONTNEED)
                    : madvise(start, bytes, MADV_DONTNEED);
}
