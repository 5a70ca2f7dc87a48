#include "checkpoint/flush_output.hpp"

#include <fmt/format.h>
#include <stdio_ext.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <iostream>
#include <map>
#include <set>

#include "base/scope_exit.hpp"
#include "checkpoint/fortran_units.hpp"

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

/// To go by the files leaves alone a unit on which a thread waits for input, and finds those of
/// NEWUNIT. A flush drops what was read ahead from a pipe, so one counts only if this process
/// cannot read it, or has it as standard output.
void flush_fortran(Losses& losses) {
  const FortranUnits units;
  if (!units.can_flush() && !units.may_hide_buffers()) return;
  struct Uses {
    std::set<int> descriptors;  ///< The standard ones count as one.
    fs::path writer;
    bool may_be_input = false;
    bool is_standard_output = false;
  };
  std::map<std::pair<dev_t, ino_t>, Uses> files;
  std::error_code error;
  for (fs::directory_iterator each("/proc/thread-self/fd", error);
       !error && each != fs::directory_iterator(); each.increment(error)) {
    const fs::path& link = each->path();
    struct stat mode {};
    struct stat file {};
    if (::stat(link.c_str(), &file) != 0) continue;
    const bool is_pipe = S_ISFIFO(file.st_mode) && units.can_flush();
    if (!S_ISREG(file.st_mode) && !is_pipe) continue;
    if (file.st_nlink == 0 && !units.can_flush()) continue;  // The job's memory, for one.
    Uses& uses = files[{file.st_dev, file.st_ino}];
    uses.descriptors.insert(std::max(std::stoi(link.filename()), STDERR_FILENO));
    if (::lstat(link.c_str(), &mode) != 0) continue;
    const bool reads = is_pipe && (mode.st_mode & S_IRUSR) != 0;
    if ((mode.st_mode & S_IWUSR) != 0 && !reads) uses.writer = link;
    uses.may_be_input |= reads;
    uses.is_standard_output |= !reads && std::stoi(link.filename()) <= STDERR_FILENO;
  }
  // A unit on /dev/stdout may be open for both directions.
  std::erase_if(files, [](const auto& each) {
    return each.second.may_be_input && !each.second.is_standard_output;
  });
  losses.note(error.value(), "the Fortran units");
  bool units_may_share_a_file = false;
  for (const auto& [file, uses] : files) {
    if (uses.writer.empty()) continue;
    if (!units.can_flush()) {
      return losses.note(
          "cannot flush the units of a static libgfortran: link with "
          "-Wl,-u,_gfortran_st_inquire,-u,_gfortran_st_flush, or set GFORTRAN_UNBUFFERED_ALL=y");
    }
    const auto unit = units.unit_of(uses.writer);
    if (!unit) continue;
    losses.note_file(units.flush(*unit), uses.writer);
    units_may_share_a_file |= uses.descriptors.size() > 1;
  }
  if (!units.can_flush()) return;
  const auto is_output = [&](int descriptor) {
    struct stat file {};
    return ::fstat(descriptor, &file) == 0 && !files[{file.st_dev, file.st_ino}].writer.empty();
  };
  losses.note(units_may_share_a_file ? units.flush_all(is_output) : units.flush_standard(),
              "a Fortran unit");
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
  flush_fortran(losses);
  flush_c_streams(losses);
  return losses.first();
}

}  // namespace landfall
