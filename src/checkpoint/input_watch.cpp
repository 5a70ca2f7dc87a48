#include "checkpoint/input_watch.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <poll.h>
#include <sodium.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <mutex>
#include <optional>

#include "base/fd.hpp"
#include "bootstrap/launcher_link.hpp"
#include "checkpoint/disk/format.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

/// Zeroes if it is closed.
auto input_status() {
  struct stat status {};
  ::fstat(STDIN_FILENO, &status);
  return status;
}

mode_t input_type() { return input_status().st_mode & S_IFMT; }

std::optional<std::string> launched_rank() {
  for (const char* variable : {kRankVariable, "PMI_RANK", "PMIX_RANK"}) {
    if (auto rank = environment_value(variable)) return rank;
  }
  return std::nullopt;
}

bool is_first_rank() { return launched_rank().value_or("0") == "0"; }

/// Only while the library is being loaded: dlopen shows its symbols to the program afterwards.
bool precedes_main() { return ::dlsym(::dlopen(nullptr, RTLD_LAZY), "lf_join") != nullptr; }

bool is_empty_and_ended() {
  pollfd input{STDIN_FILENO, POLLIN, 0};
  return ::poll(&input, 1, 0) == 1 && input.revents == POLLHUP;
}

std::optional<std::uint64_t> hash_file() {
  std::vector<std::byte> chunk(std::size_t{1} << 18);
  std::uint64_t hash = 0;
  for (off_t at = 0;;) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(STDIN_FILENO, chunk.data(), chunk.size(), at));
    if (count <= 0) return count == 0 || errno == EBADF ? std::optional(hash) : std::nullopt;
    hash = disk::checksum_of(std::span(chunk).first(count), hash);
    at += count;
  }
}

/// Nothing for a socket that holds any, since its later bytes would come unnoticed.
std::optional<std::uint64_t> hash_waiting_bytes() {
  int count = 0;
  if (::ioctl(STDIN_FILENO, FIONREAD, &count) < 0) return std::nullopt;
  if (count == 0) return 0;
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) < 0) return std::nullopt;
  const Fd out(ends[0]);
  const Fd in(ends[1]);
  ::fcntl(in.get(), F_SETPIPE_SZ, ::fcntl(STDIN_FILENO, F_GETPIPE_SZ));
  std::vector<std::byte> bytes(count);
  if (::tee(STDIN_FILENO, in.get(), count, SPLICE_F_NONBLOCK) != count ||
      ::read(out.get(), bytes.data(), count) != count)
    return std::nullopt;
  return disk::checksum_of(bytes);
}

/// Remembers whether the input has ever held a byte, even one that was read at once.
class ArrivalLatch {
 public:
  void arm() {
    // The kernel refuses this for a pipe that is open both ways. A socket cannot be opened anew.
    const Fd reader(::open("/proc/self/fd/0", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    iocb request{};
    request.aio_lio_opcode = IOCB_CMD_POLL;
    request.aio_fildes = reader ? reader.get() : STDIN_FILENO;
    request.aio_buf = POLLIN;
    iocb* requests = &request;
    is_silent_ = ::syscall(SYS_io_setup, 1, &context_) == 0 &&
                 ::syscall(SYS_io_submit, context_, 1L, &requests) == 1;
  }

  bool is_silent() {
    io_event event{};
    timespec no_wait{};
    is_silent_ = is_silent_ &&
                 ::syscall(SYS_io_getevents, context_, 0L, 1L, &event, &no_wait) >= 0 &&
                 (event.res & POLLIN) == 0;
    return is_silent_;
  }

 private:
  aio_context_t context_ = 0;
  bool is_silent_ = false;
};

/// Follows a pipe or socket from before the program can read it.
class StreamWatch {
 public:
  StreamWatch() noexcept : type_(input_type()) {
    is_stream_ = (type_ == S_IFIFO || type_ == S_IFSOCK) && is_first_rank();
    // Also without LANDFALL_CHECKPOINT_DIR, which the program may yet set itself.
    if (!is_stream_ || environment_value("LANDFALL_JOB") || !precedes_main()) return;
    is_stream_ = !is_empty_and_ended();
    if (!is_stream_) return;
    events_ = ::inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
    watch_ = ::inotify_add_watch(events_, "/proc/self/fd/0", kEvents);
    if (watch_ < 0) arrivals_.arm();  // An editor may have all of the user's inotify instances.
  }

  bool is_stream() const { return is_stream_; }
  std::uint64_t pipe() const { return type_ == S_IFIFO ? inode_ : 0; }

  bool has_been_read() {
    const std::scoped_lock lock(mutex_);
    seen_ |= take_events();
    return (seen_ & IN_ACCESS) != 0;
  }

  std::optional<std::uint64_t> hash() {
    const std::scoped_lock lock(mutex_);
    seen_ |= take_events();
    if (!std::exchange(has_looked_, true)) {
      const auto waiting = hash_waiting_bytes();
      hash_ = waiting.value_or(0);
      is_all_ = waiting && type_ == S_IFIFO && (seen_ & IN_ACCESS) == 0;
      // The look itself counts as a read.
      seen_ = (seen_ & IN_ACCESS) | (take_events() & IN_MODIFY);
    }
    const bool is_known = (seen_ & IN_ACCESS) == 0 || (is_all_ && (seen_ & IN_MODIFY) == 0);
    return is_known ? std::optional(hash_) : std::nullopt;
  }

 private:
  static constexpr std::uint32_t kEvents = IN_ACCESS | IN_MODIFY;

  std::uint32_t take_events() {
    if (arrivals_.is_silent()) return 0;
    // The program may have closed the descriptor, and given its number to a file of its own.
    if (watch_ < 0 || (::inotify_add_watch(events_, "", kEvents) < 0 && errno != ENOENT))
      return kEvents;
    std::uint32_t all = 0;
    for (inotify_event event{}; ::read(events_, &event, sizeof event) > 0;) all |= event.mask;
    return all;
  }

  mode_t type_;
  std::uint64_t inode_ = input_status().st_ino;
  bool is_stream_ = false;
  int events_ = -1;  ///< Never closed, since a static Job may outlive this.
  int watch_ = -1;
  ArrivalLatch arrivals_;
  std::mutex mutex_;
  bool has_looked_ = false;
  bool is_all_ = false;  ///< The look saw all that had come until then.
  std::uint32_t seen_ = 0;
  std::uint64_t hash_ = 0;
};

StreamWatch stream;

}  // namespace

std::uint64_t hash_standard_input() {
  std::optional<std::uint64_t> hash = stream.is_stream() ? stream.hash() : 0;
  // A program may have put a file in the stream's place.
  if (hash == 0 && input_type() == S_IFREG && is_first_rank()) hash = hash_file();
  if (!hash) ::randombytes_buf(&hash.emplace(), sizeof *hash);
  return *hash;
}

bool has_read_unknown_input() { return stream.is_stream() && !stream.hash(); }

bool has_read_stream() { return stream.is_stream() && stream.has_been_read(); }

std::uint64_t input_pipe() { return stream.pipe(); }

}  // namespace landfall
