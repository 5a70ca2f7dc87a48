#include "checkpoint/flush_output.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <stdio_ext.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <cstdio>
#include <cstring>
#include <filesystem>
#include <iostream>

#include "base/scope_exit.hpp"
#include "bootstrap/output_receipt.hpp"
#include "checkpoint/flush_fortran.hpp"
#include "checkpoint/output_note.hpp"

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
  const std::optional<std::string>& first() const { return first_; }

 private:
  std::optional<std::string> first_;
};

/// Leaves the stream's state alone, whose change may throw. That state shows no loss, since
/// programs set it to mute a stream.
template <class Stream>
void flush_stream(Stream& stream, const char* name, Losses& losses) try {
  errno = 0;
  if (stream.rdbuf() == nullptr || stream.rdbuf()->pubsync() == 0) return;
  if (!stream.good() && errno == EPIPE) return;  // The program has gone on without its reader.
  losses.note(errno != 0 ? errno : EIO, name);
} catch (const std::ios::failure&) {
  // A wide stream has failed on a character that it cannot convert, and would at every flush.
  if (stream.good()) throw;
}

std::string name_of(FILE* stream) {
  std::error_code unnamed;
  const fs::path name =
      fs::read_symlink(fmt::format("/proc/thread-self/fd/{}", ::fileno(stream)), unnamed);
  return unnamed ? "a stream" : name.native();
}

/// The C library drops its buffer when a write fails. A program may look for that only as it ends,
/// and a restart would have cleared the error by then. A terminal keeps nothing anyway, and
/// standard error has no results.
bool has_lost_output(FILE* stream) {
  if (stream == stderr || ::ferror_unlocked(stream) == 0 || ::__fwritable(stream) == 0)
    return false;
  const int descriptor = ::fileno(stream);
  struct stat file {};
  if (::fstat(descriptor, &file) != 0 || (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY)
    return false;
  // The error of a socket that was last read may be a mere timeout.
  return S_ISREG(file.st_mode) ||
         ((S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode)) && ::__fwriting(stream) != 0);
}

/// The stream does not keep its errno.
std::string hint_at_full_disk(FILE* stream) {
  struct statvfs disk {};
  const bool is_full =
      ::fstatvfs(::fileno(stream), &disk) == 0 && disk.f_blocks != 0 && disk.f_bavail == 0;
  return is_full ? fmt::format(" ({})", std::generic_category().message(ENOSPC)) : "";
}

/// What glibc keeps behind the FILE of a stream that has no descriptor.
struct CookieStream {
  const void* methods;
  const void* cookie;
  cookie_io_functions_t functions;
};

template <class Part>
Part read_behind(const FILE* stream) {
  Part part{};
  std::memcpy(static_cast<void*>(&part), reinterpret_cast<const char*>(stream) + sizeof(FILE),
              sizeof part);
  return part;
}

CookieStream sample_memory_stream() {
  FILE* const stream = ::fmemopen(nullptr, 1, "w+");
  if (stream == nullptr) return {};
  const ScopeExit closes([&] { std::fclose(stream); });
  return read_behind<CookieStream>(stream);
}

void flush_c_streams(Losses& losses) {
  // One from fmemopen may be too short on purpose. No call tells it from one
  // from fopencookie, whose failure is a loss.
  static const CookieStream in_memory = sample_memory_stream();
  // fflush(nullptr) locks input streams too, and so waits for a thread that is blocked in fgets.
  _IO_list_lock();
  const ScopeExit unlocks(_IO_list_unlock);
  for (FILE* stream = _IO_iter_begin(); stream != nullptr; stream = _IO_iter_next(stream)) {
    if (read_behind<const void*>(stream) == in_memory.methods &&
        read_behind<CookieStream>(stream).functions.write == in_memory.functions.write) {
      if (::__fpending(stream) != 0) std::fflush(stream);
      continue;
    }
    errno = 0;
    if (::__fpending(stream) != 0 && std::fflush(stream) != 0) {
      const int error = errno != 0 ? errno : EIO;
      losses.note(error, name_of(stream));
    } else if (has_lost_output(stream)) {
      losses.note(
          fmt::format("cannot flush {}: an earlier write has failed{}. If the program has dealt "
                      "with that, let it call clearerr",
                      name_of(stream), hint_at_full_disk(stream)));
    }
  }
}

std::optional<std::string> flush_buffers() {
  const UninterruptedWrites guard;
  Losses losses;
  flush_stream(std::cout, "standard output", losses);
  flush_stream(std::wcout, "standard output", losses);
  flush_stream(std::clog, "standard error", losses);
  flush_stream(std::wclog, "standard error", losses);
  flush_fortran_log();
  flush_c_streams(losses);
  return losses.first();
}

}  // namespace

UninterruptedWrites::UninterruptedWrites() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (int number = 1; number <= SIGRTMAX; ++number) {
    struct sigaction action {};
    if (::sigaction(number, nullptr, &action) == 0 && action.sa_handler != SIG_DFL &&
        action.sa_handler != SIG_IGN && (action.sa_flags & SA_RESTART) == 0) {
      ::sigaddset(&signals, number);
    }
  }
  ::sigdelset(&signals, SIGSEGV);  // Blocked, it would kill without running any handler.
  ::pthread_sigmask(SIG_BLOCK, &signals, &before_);
}

void prepare_output() {
  // A full buffer ends within a line, to which the next attempt's first would be glued.
  const bool is_unbuffered = ::__fbufsize(stdout) == 1;
  if (!is_unbuffered) ::setlinebuf(stdout);
  await_file_tick();
}

std::optional<std::string> flush_output(const std::function<void()>& check) {
  if (auto loss = flush_buffers()) return loss;
  if (OutputReceipt().await(check)) return std::nullopt;
  return "cannot flush its output through to `landfall run`";
}

}  // namespace landfall
