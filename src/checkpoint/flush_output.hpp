#pragma once

#include <csignal>
#include <cstdio>
#include <functional>
#include <optional>
#include <string>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): glibc's names.
extern "C" {
// glibc exports its list of streams, but declares it in no header.
void _IO_list_lock();
void _IO_list_unlock();
FILE* _IO_iter_begin();
FILE* _IO_iter_next(FILE*);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace landfall {

/// Holds back the signals whose handlers would cut a write short. The C library would then drop its
/// buffer.
class UninterruptedWrites {
 public:
  UninterruptedWrites();
  UninterruptedWrites(const UninterruptedWrites&) = delete;
  UninterruptedWrites& operator=(const UninterruptedWrites&) = delete;
  ~UninterruptedWrites() { ::pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

/// As a job joins that may restart or resume. Begins to watch for output that is lost.
void prepare_output();

/// Hands the kernel what the program has buffered in C streams, Fortran units and C++'s standard
/// streams. A restart does not repeat the steps that wrote it. Says what failed, if output is lost.
/// Under --hosts it then waits until `landfall run` has written it, and calls `check` meanwhile.
std::optional<std::string> flush_output(const std::function<void()>& check);

}  // namespace landfall
