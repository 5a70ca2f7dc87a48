#include "launcher/restart/standard_input.hpp"

#include <fmt/format.h>
#include <isa-l/crc64.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <climits>
#include <utility>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "base/waiting.hpp"

namespace landfall {
namespace {

constexpr std::size_t kChunkBytes = PIPE_BUF;
constexpr std::size_t kFileChunkBytes = std::size_t{1} << 18;

void extend(InputDigest& digest, std::string_view bytes) {
  digest.bytes += bytes.size();
  digest.hash = crc64_ecma_refl(digest.hash, reinterpret_cast<const unsigned char*>(bytes.data()),
                                bytes.size());
}

/// By a chunk of at most `most` bytes. Returns false at the end of the input.
bool extend_from_file(InputDigest& digest, off_t start, std::size_t most) {
  std::string chunk(std::min(most, kFileChunkBytes), '\0');
  const ssize_t count =
      ::pread(STDIN_FILENO, chunk.data(), chunk.size(), start + static_cast<off_t>(digest.bytes));
  if (count > 0) extend(digest, std::string_view(chunk).substr(0, count));
  return count > 0;
}

/// As read(), but leaves the bytes in the pipe.
ssize_t peek_pipe(int pipe, const Pipe& scratch, std::string& into) {
  const ssize_t count = ::tee(pipe, scratch.in.get(), into.size(), 0);
  return count > 0 ? ::read(scratch.out.get(), into.data(), count) : count;
}

Duration modification_time() {
  struct stat status {};
  if (::fstat(STDIN_FILENO, &status) != 0) return {};
  return std::chrono::seconds(status.st_mtim.tv_sec) +
         std::chrono::nanoseconds(status.st_mtim.tv_nsec);
}

}  // namespace

StandardInput::StandardInput(Duration patience, Duration shutdown_spread)
    : patience_(patience), shutdown_spread_(shutdown_spread) {
  struct stat status {};
  checked(::fstat(STDIN_FILENO, &status), "examine the standard input");
  if (S_ISFIFO(status.st_mode)) kind_ = Kind::pipe;
  if (kind_ == Kind::pipe) scratch_.emplace();
  if (S_ISSOCK(status.st_mode)) kind_ = Kind::socket;
  const bool is_dev_null = S_ISCHR(status.st_mode) && status.st_rdev == makedev(1, 3);
  if (!S_ISREG(status.st_mode) && !is_dev_null) return;
  kind_ = Kind::file;
  start_ = ::lseek(STDIN_FILENO, 0, SEEK_CUR);
}

int StandardInput::begin_attempt(const InputDigest& earlier) {
  if (kind_ == Kind::file && start_ >= 0) {
    checked(::lseek(STDIN_FILENO, start_, SEEK_SET), "rewind the standard input");
  } else if (kind_ == Kind::pipe || kind_ == Kind::socket) {
    auto [out, in] = Pipe();
    // A pipe of one page is writable only when it is empty, which shows that rank 0 has read it.
    checked(::fcntl(in.get(), F_SETPIPE_SZ, kChunkBytes), "size a pipe");
    ranks_end_ = std::move(out);
    feeders_end_ = std::move(in);
  } else if (kind_ == Kind::device && earlier.has_ended) {
    ranks_end_ = Pipe().out;  // Rank 0 had an empty input, which a terminal is not.
  }
  if (pollfd ended{STDIN_FILENO, POLLRDHUP, 0}; ::poll(&ended, 1, 0) > 0) shutdown_spread_ = {};
  modified_at_ = modification_time();
  publish({});
  fed_ = 0;
  stop_ = Fd(checked(::eventfd(0, EFD_CLOEXEC), "open an eventfd"));
  server_ = std::thread(&StandardInput::serve, this, earlier);
  return ranks_end_.get() >= 0 ? ranks_end_.get() : STDIN_FILENO;
}

void StandardInput::end_attempt() {
  if (!server_.joinable()) return;
  ::eventfd_write(stop_.get(), 1);
  server_.join();
  stop_ = Fd();
  consume_what_was_read();
  ranks_end_ = Fd();
  feeders_end_ = Fd();
}

/// The next program must not find it in the stream again.
void StandardInput::consume_what_was_read() {
  int unread = 0;
  if (peeked_ == 0 || ::ioctl(ranks_end_.get(), FIONREAD, &unread) < 0) return;
  const std::uint64_t consumed = seen_.bytes - peeked_;
  std::string part(std::max(fed_ - unread, consumed) - consumed, '\0');
  if (part.empty()) return;
  peeked_ -= std::max<ssize_t>(::read(STDIN_FILENO, part.data(), part.size()), 0);
}

StandardInput::State StandardInput::state() {
  const std::scoped_lock lock(state_mutex_);
  if (kind_ == Kind::file && state_.is_checked) follow_growth(state_.digest);
  state_.is_repeatable = kind_ == Kind::file
                             ? state_.digest.bytes == 0 || modification_time() == modified_at_
                             : kind_ != Kind::device && state_.digest.bytes <= kRecordedBytes;
  return state_;
}

/// Rank 0 shares the file's offset, and may read what was added after the check.
void StandardInput::follow_growth(InputDigest& digest) const {
  const off_t reached = ::lseek(STDIN_FILENO, 0, SEEK_CUR) - start_;
  while (std::cmp_less(digest.bytes, reached)) {
    if (!extend_from_file(digest, start_, reached - digest.bytes)) return;
    digest.has_ended = false;
  }
}

void StandardInput::publish(State state) {
  const std::scoped_lock lock(state_mutex_);
  state_ = std::move(state);
}

bool StandardInput::is_stopped() const { return wait_readable(stop_, clock_now()); }

bool StandardInput::is_true_end() const {
  if (wait_readable(stop_, clock_now() + shutdown_spread_)) return !is_shut_down_;
  return !is_shut_down_ || !wait_readable(stop_, kNever);
}

void StandardInput::serve(const InputDigest& earlier) {
  const bool is_stream = feeders_end_.get() >= 0;
  if (is_stream && std::max(earlier.bytes, seen_.bytes) > kRecordedBytes) {
    return publish({.trouble = fmt::format("cannot repeat the standard input, a stream of more "
                                           "than {} MiB; redirect it from a file",
                                           kRecordedBytes >> 20)});
  }
  const bool is_same = is_stream ? check_stream(earlier)
                                 : (kind_ == Kind::file ? check_file(earlier) : earlier.bytes == 0);
  if (!is_same) return publish({.trouble = describe_trouble(earlier, is_stream)});
  publish({true, seen_});
  if (!feeders_end_) return;
  if (!feed(earlier, feeders_end_)) return publish({.trouble = describe_trouble(earlier, true)});
  if (!is_stopped()) feeders_end_ = Fd();
}

std::string StandardInput::describe_trouble(const InputDigest& earlier, bool is_stream) const {
  if (read_error_ != 0)
    return "cannot read the standard input: " + std::generic_category().message(read_error_);
  const bool has_stalled = is_stream && !seen_.has_ended && seen_.bytes < earlier.bytes;
  return fmt::format(
      "the standard input of the launcher that now runs node 0 is not the one that rank "
      "0 had before{}; give every launcher the same",
      has_stalled ? fmt::format(": after {} of its {} bytes, no more came within {} "
                                "(--startup-timeout)",
                                seen_.bytes, earlier.bytes, format_duration(patience_))
                  : "");
}

bool StandardInput::check_file(const InputDigest& earlier) {
  for (seen_ = {}; !seen_.has_ended;) {
    if (is_stopped() || (seen_.bytes == earlier.bytes && seen_.hash != earlier.hash)) return false;
    const std::size_t most = seen_.bytes < earlier.bytes ? earlier.bytes - seen_.bytes : SIZE_MAX;
    seen_.has_ended = !extend_from_file(seen_, start_, most);
  }
  // The very same file may have grown, but another machine's longer one is another input.
  const bool may_go_on = !earlier.has_ended || earlier == accepted_file_;
  if (may_go_on ? seen_.bytes < earlier.bytes : seen_ != earlier) return false;
  accepted_file_ = seen_;
  return true;
}

bool StandardInput::check_stream(const InputDigest& earlier) {
  while (seen_.bytes < earlier.bytes) {
    if (record_more(clock_now() + patience_).empty()) return false;
  }
  InputDigest beginning;
  extend(beginning, std::string_view(record_).substr(0, earlier.bytes));
  return beginning.hash == earlier.hash && (!earlier.has_ended || seen_.bytes == earlier.bytes);
}

std::string StandardInput::record_more(Time deadline) {
  std::string chunk(kChunkBytes, '\0');
  if (peeked_ > 0 && ::read(STDIN_FILENO, chunk.data(), std::exchange(peeked_, 0)) < 0) return "";
  if (seen_.has_ended || read_error_ != 0 ||
      !wait_any_readable({STDIN_FILENO, stop_.get()}, deadline) || is_stopped())
    return "";
  const ssize_t count =
      TEMP_FAILURE_RETRY(scratch_ ? peek_pipe(STDIN_FILENO, *scratch_, chunk)
                                  : ::recv(STDIN_FILENO, chunk.data(), chunk.size(), MSG_PEEK));
  if (count < 0) {
    read_error_ = errno;
    return "";
  }
  if (count == 0 && !is_true_end()) return "";
  peeked_ = count;
  chunk.resize(peeked_);
  seen_.has_ended = chunk.empty();
  extend(seen_, chunk);
  record_ += chunk;
  if (seen_.bytes > kRecordedBytes) std::string().swap(record_);
  return chunk;
}

bool StandardInput::feed(const InputDigest& earlier, const Fd& pipe) {
  if (!deliver(record_, pipe)) return true;
  for (;;) {
    // Where the input has ended before, it ends again, though this machine's pipe may stay open.
    const std::string chunk = record_more(earlier.has_ended ? clock_now() : kNever);
    if (earlier.has_ended ? !chunk.empty() : read_error_ != 0) return false;
    publish({true, seen_});
    if (chunk.empty() || !deliver(chunk, pipe)) return true;
  }
}

bool StandardInput::deliver(std::string_view bytes, const Fd& pipe) {
  for (;;) {
    std::array<pollfd, 2> watched{{{pipe.get(), POLLOUT, 0}, {stop_.get(), POLLIN, 0}}};
    TEMP_FAILURE_RETRY(::poll(watched.data(), watched.size(), -1));
    if (watched[1].revents != 0) return false;
    if (bytes.empty()) return true;
    const ssize_t count = ::write(pipe.get(), bytes.data(), std::min(bytes.size(), kChunkBytes));
    if (count < 0) return false;
    bytes.remove_prefix(count);
    fed_ += count;
  }
}

}  // namespace landfall
