#include "launcher/hosts/pipes.hpp"

#include <fcntl.h>
#include <sys/signalfd.h>

#include "launcher/keeper.hpp"

namespace landfall {
namespace {

Fd without_waiting(Fd fd) {
  checked(::fcntl(fd.get(), F_SETFL, O_NONBLOCK), "set up a pipe");
  return fd;
}

}  // namespace

ssize_t read_more(int fd, std::string& bytes) {
  constexpr std::size_t kPagesOfAPipe = 16;
  thread_local std::string buffer(kPagesOfAPipe * ::getpagesize(), '\0');
  const ssize_t count = TEMP_FAILURE_RETRY(::read(fd, buffer.data(), buffer.size()));
  if (count > 0) bytes.append(buffer, 0, count);
  return count;
}

PipeSource::PipeSource(Fd fd) : fd_(without_waiting(std::move(fd))) {}

std::string PipeSource::take() {
  std::string bytes;
  if (!fd_) return bytes;
  const ssize_t count = read_more(fd(), bytes);
  if (count == 0 || (count < 0 && errno != EAGAIN)) fd_ = Fd();
  return bytes;
}

std::vector<std::string> PipeSource::take_lines() {
  std::vector<std::string> lines;
  for (const char letter : take()) {
    if (letter == '\n') {
      lines.push_back(std::exchange(partial_line_, ""));
    } else if (letter != '\r') {
      partial_line_ += letter;
    }
  }
  if (!fd_ && !partial_line_.empty()) lines.push_back(std::exchange(partial_line_, ""));
  return lines;
}

Sink::Sink(Fd fd) : fd_(without_waiting(std::move(fd))) {}

void Sink::put(std::string_view bytes) {
  backlog_ += bytes;
  flush();
}

void Sink::flush() {
  if (backlog_.empty()) return;
  const ssize_t count = fd_ ? ::write(fd_.get(), backlog_.data(), backlog_.size()) : -1;
  if (count >= 0) {
    backlog_.erase(0, count);
  } else if (!fd_ || errno != EAGAIN) {
    *this = {};
  }
}

SignalSource::SignalSource(int one_more) {
  sigset_t signals = watched_signals();
  ::sigaddset(&signals, one_more);
  fd_ = Fd(checked(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "watch signals"));
  // These become errors of the call that would have raised them.
  for (const int number : {SIGPIPE, SIGXFSZ, SIGTTIN, SIGTTOU}) ::sigaddset(&signals, number);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
}

std::optional<int> SignalSource::next() const {
  signalfd_siginfo info{};
  if (::read(fd(), &info, sizeof info) != sizeof info) return std::nullopt;
  return static_cast<int>(info.ssi_signo);
}

}  // namespace landfall
