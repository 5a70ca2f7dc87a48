#include "launcher/restart/standard_input.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <climits>

#include "base/clock.hpp"
#include "base/hash.hpp"
#include "base/waiting.hpp"

namespace landfall {
namespace {

constexpr std::size_t kDigestedBytes = std::size_t{1} << 20;
constexpr std::size_t kRecordedMebibytes = 256;
constexpr std::size_t kChunkBytes = PIPE_BUF;
/// A launcher's input has been waiting since it started. A longer wait would count as silence.
constexpr Duration kLongestWait = std::chrono::seconds(1);

std::array<Fd, 2> open_pipe() {
  std::array<int, 2> ends{};
  checked(::pipe2(ends.data(), O_CLOEXEC), "open a pipe");
  return {Fd(ends[0]), Fd(ends[1])};
}

/// As read(), but leaves the bytes in the pipe.
ssize_t peek_pipe(int pipe, const std::array<Fd, 2>& scratch, std::string& into) {
  const ssize_t count = ::tee(pipe, scratch[1].get(), into.size(), 0);
  return count > 0 ? ::read(scratch[0].get(), into.data(), count) : count;
}

}  // namespace

StandardInput::StandardInput() {
  struct stat status {};
  checked(::fstat(STDIN_FILENO, &status), "examine the standard input");
  if (S_ISFIFO(status.st_mode)) kind_ = Kind::pipe;
  if (kind_ == Kind::pipe) scratch_ = open_pipe();
  if (S_ISSOCK(status.st_mode)) kind_ = Kind::socket;
  if (!S_ISREG(status.st_mode)) return;
  kind_ = Kind::file;
  start_ = ::lseek(STDIN_FILENO, 0, SEEK_CUR);
}

int StandardInput::begin_attempt(const InputDigest& earlier) {
  const std::string first = beginning(earlier.bytes);
  if (has_overflowed_) {
    throw Error(Code::startup, fmt::format("cannot repeat the standard input, a stream of more "
                                           "than {} MiB; redirect it from a file",
                                           kRecordedMebibytes));
  }
  if (first.size() != earlier.bytes || hash_text(first) != earlier.hash) {
    throw Error(Code::startup,
                "the standard input of the launcher that now runs node 0 is not the one that rank "
                "0 had before; give every launcher the same");
  }
  if (kind_ == Kind::file) {
    if (digest().bytes == 0) add_to_digest(beginning(kDigestedBytes));
    checked(::lseek(STDIN_FILENO, start_, SEEK_SET), "rewind the standard input");
  }
  if (kind_ == Kind::file || kind_ == Kind::device) return STDIN_FILENO;

  auto [out, in] = open_pipe();
  // A pipe of one page is writable only when it is empty, which shows that rank 0 has read it.
  checked(::fcntl(in.get(), F_SETPIPE_SZ, kChunkBytes), "size a pipe");
  ranks_end_ = std::move(out);
  stop_ = Fd(checked(::eventfd(0, EFD_CLOEXEC), "open an eventfd"));
  feeder_ = std::thread(&StandardInput::feed, this, std::move(in));
  return ranks_end_.get();
}

void StandardInput::end_attempt() {
  if (!feeder_.joinable()) return;
  ::eventfd_write(stop_.get(), 1);
  feeder_.join();
  stop_ = Fd();
  ranks_end_ = Fd();
}

InputDigest StandardInput::digest() const {
  const std::scoped_lock lock(digest_mutex_);
  return digest_;
}

void StandardInput::add_to_digest(std::string_view bytes) {
  const std::scoped_lock lock(digest_mutex_);
  bytes = bytes.substr(0, kDigestedBytes - digest_.bytes);
  digest_ = {digest_.bytes + bytes.size(), hash_text(bytes, digest_.hash)};
}

std::string StandardInput::beginning(std::size_t bytes) {
  if (kind_ == Kind::device) return "";
  if (kind_ == Kind::file) {
    std::string text(std::min(bytes, kDigestedBytes), '\0');
    text.resize(std::max<ssize_t>(::pread(STDIN_FILENO, text.data(), text.size(), start_), 0));
    return text;
  }
  const Time deadline = clock_now() + kLongestWait;
  while (!has_overflowed_ && record_.size() < bytes && !record_more(deadline).empty()) continue;
  return record_.substr(0, bytes);
}

std::string StandardInput::record_more(Time deadline) {
  std::string chunk(kChunkBytes, '\0');
  if (peeked_ > 0 && ::read(STDIN_FILENO, chunk.data(), std::exchange(peeked_, 0)) < 0) return "";
  if (!wait_any_readable({STDIN_FILENO, stop_.get()}, deadline) ||
      !wait_any_readable({STDIN_FILENO}, clock_now())) {
    return "";
  }
  const ssize_t count = kind_ == Kind::pipe
                            ? peek_pipe(STDIN_FILENO, scratch_, chunk)
                            : ::recv(STDIN_FILENO, chunk.data(), chunk.size(), MSG_PEEK);
  peeked_ = std::max<ssize_t>(count, 0);
  chunk.resize(peeked_);
  add_to_digest(chunk);
  has_overflowed_ |= record_.size() + chunk.size() > kRecordedMebibytes << 20;
  record_ += chunk;
  if (has_overflowed_) std::string().swap(record_);
  return chunk;
}

void StandardInput::feed(Fd pipe) {
  if (!deliver(record_, pipe)) return;
  for (std::string chunk = record_more(kNever); !chunk.empty() && deliver(chunk, pipe);) {
    chunk = record_more(kNever);
  }
}

bool StandardInput::deliver(std::string_view bytes, const Fd& pipe) const {
  while (!bytes.empty()) {
    const ssize_t count = ::write(pipe.get(), bytes.data(), std::min(bytes.size(), kChunkBytes));
    if (count < 0) return false;
    bytes.remove_prefix(count);
    std::array<pollfd, 2> watched{{{pipe.get(), POLLOUT, 0}, {stop_.get(), POLLIN, 0}}};
    TEMP_FAILURE_RETRY(::poll(watched.data(), watched.size(), -1));
    if (watched[1].revents != 0) return false;
  }
  return true;
}

}  // namespace landfall
