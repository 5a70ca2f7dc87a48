#include "checkpoint/flush_output.hpp"

#include <fmt/format.h>
#include <stdio_ext.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <iostream>

#include "base/scope_exit.hpp"
#include "checkpoint/flush_fortran.hpp"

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
namespace {

namespace fs = std::filesystem;

/// Keeps the first flush that failed.
class Losses {
 public:
  /// `error` is an errno, or 0.
  void note(int error, std::string_view target) {
    // A program that was started with its output closed has nowhere to lose it.
    if (error == 0 || error == EBADF) return;
    note(fmt::format("cannot flush {}: {}", target, std::generic_category().message(error)));
  }
  void note(const std::string& loss) { first_ = first_.value_or(loss); }
  void note_file(int error, const fs::path& link) {
    std::error_code unnamed;
    const fs::path name = error == 0 ? fs::path() : fs::read_symlink(link, unnamed);
    note(error, unnamed ? "a stream" : name.native());
  }
  const std::optional<std::string>& first() const { return first_; }

 private:
  std::optional<std::string> first_;
};

/// Those whose handlers would cut a write short. The C library then drops its buffer.
sigset_t interrupting_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (int number = 1; number <= SIGRTMAX; ++number) {
    struct sigaction action {};
    if (::sigaction(number, nullptr, &action) == 0 && action.sa_handler != SIG_DFL &&
        action.sa_handler != SIG_IGN && (action.sa_flags & SA_RESTART) == 0) {
      ::sigaddset(&signals, number);
    }
  }
  return signals;
}

/// Leaves the stream's state alone, whose change may throw.
template <class Stream>
void flush_stream(Stream& stream, const char* name, Losses& losses) {
  errno = 0;
  if (stream.good() && stream.rdbuf()->pubsync() < 0) losses.note(errno != 0 ? errno : EIO, name);
}

void flush_c_streams(Losses& losses) {
  // fflush(nullptr) locks input streams too, and so waits for a thread that is blocked in fgets.
  _IO_list_lock();
  const ScopeExit unlocks(_IO_list_unlock);
  for (FILE* stream = _IO_iter_begin(); stream != nullptr; stream = _IO_iter_next(stream)) {
    errno = 0;
    if (::__fpending(stream) == 0 || std::fflush(stream) == 0) continue;
    const int error = errno != 0 ? errno : EIO;
    losses.note_file(error, fmt::format("/proc/thread-self/fd/{}", ::fileno(stream)));
  }
}

}  // namespace

std::optional<std::string> flush_output() {
  const sigset_t interrupting = interrupting_signals();
  sigset_t before;
  ::pthread_sigmask(SIG_BLOCK, &interrupting, &before);
  const ScopeExit unblocks([&] { ::pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  Losses losses;
  flush_stream(std::cout, "standard output", losses);
  flush_stream(std::wcout, "standard output", losses);
  flush_stream(std::clog, "standard error", losses);
  flush_stream(std::wclog, "standard error", losses);
  if (const auto loss = flush_fortran()) losses.note(*loss);
  flush_c_streams(losses);
  return losses.first();
}

}  // namespace landfall
