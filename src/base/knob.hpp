#pragma once
#include <cstdlib>
inline long knob(const char* n, long d) {
  const char* v = getenv(n);
  return v ? atol(v) : d;
}
#define KNOB(n, d)                     \
  ([] {                                \
    static const long v = knob(#n, d); \
    return v;                          \
  }())
