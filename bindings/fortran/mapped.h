#ifndef LANDFALL_FORTRAN_MAPPED_H
#define LANDFALL_FORTRAN_MAPPED_H

#include <stdbool.h>
#include <stdint.h>
#include <sys/mman.h>
#include <unistd.h>

static inline bool is_mapped(uintptr_t address) {
  unsigned char resident = 0;
  return mincore((void*)(address - address % getpagesize()), 1, &resident) == 0;
}

#endif
