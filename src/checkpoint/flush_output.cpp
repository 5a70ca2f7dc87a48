#include "checkpoint/flush_output.hpp"

#include <stdio_ext.h>

#include <cstdio>
#include <iostream>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): other libraries' names.
extern "C" {
// glibc exports its list of streams, but declares it in no header.
void _IO_list_lock();
void _IO_list_unlock();
FILE* _IO_iter_begin();
FILE* _IO_iter_next(FILE*);
// Null unless the program uses gfortran's run-time library.
[[gnu::weak]] void _gfortran_flush_i4(int* unit);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace landfall {

void flush_output() {
  std::cout.flush();
  std::clog.flush();
  if (_gfortran_flush_i4 != nullptr) _gfortran_flush_i4(nullptr);
  // fflush(nullptr) locks input streams too, and so waits for a thread that is blocked in fgets.
  _IO_list_lock();
  for (FILE* stream = _IO_iter_begin(); stream != nullptr; stream = _IO_iter_next(stream)) {
    if (::__fpending(stream) > 0) std::fflush(stream);
  }
  _IO_list_unlock();
}

}  // namespace landfall
